# `keel replace` stored other characters than were typed

- **Found by:** independent testers of the operator's tools and of the code (models).
- **Symptom:** Under a locale that is not installed, "±" became two U+FFFD, with exit status 0. On Windows, by reading, "≤"
  becomes "?".
- **Cause:** The launcher recognized the ASCII locale only by the names `C` and `POSIX`. `java.exe` converts its arguments to the
  ANSI code page.
- **Fix:** The launcher asks `locale charmap`. A text argument with U+FFFD is refused, except the text to find. On Windows the
  arguments are read again by `GetCommandLineW` if one does not fit the code page.
- **Test:** `ArgumentsTest.textIsStoredAsTypedOrIsRefused`, and `WindowsArgumentsTest` against stubs.
- **Cost and limits:** One more process at each launch. Windows has not been run; such a command line gets no wildcard expansion
  there.
