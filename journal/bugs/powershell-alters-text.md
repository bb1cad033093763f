# From PowerShell, `keel replace 1000 10^3` would save 103

- **Found by:** an independent reviewer (a model), by reading. Windows has not been run.
- **Cause:** PowerShell quotes an argument only if it has a space. Windows runs `keel.cmd` through `cmd.exe /c`, which takes an unquoted
  `^`, `&`, `<` or `>` for its own syntax.
- **Fix:** The launcher passes on the interpreter's command line, and `replace` and `release` refuse if it has such a character unquoted.
- **Test:** `WindowsArgumentsTest.detectsTextThatTheCommandInterpreterAlters`. The launcher's part is untested.
- **Rejected:** a `keel.ps1`, which PowerShell would prefer and then, under the default execution policy, refuse to run.
