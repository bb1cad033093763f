# A Word SYMBOL field fused a range

- **Found by:** an independent tester of imports and exports (a model).
- **How it showed:** "5–10 bar" read "510 bar", with no warning.
- **Cause:** The code of the field was read as Unicode, where 128 to 159 are control characters. In a text font it is an ANSI code.
- **Fix:** Such a code is decoded as windows-1252. One that gives no visible character is marked as not imported, with a warning. Text in more symbol fonts is reported instead of being read as letters.
  The first fix also replaced the digits of the tolerance font GDT, which another tester (a model) found; only its lower-case letters count now. No copy of that font was at hand.
- **Test:** `WordConstructsTest.symbolFieldIsVisibleOrReportedForEachAnsiCode`.
