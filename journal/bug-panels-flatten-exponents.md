# History and the memory area quoted 10⁴ as 104

- **Found by:** a developer (a model), by reading; then reproduced in the browser.
- **Cause:** The items of `/nodes/{id}/history` and `/memory` had no marks.
- **Fix:** They have `marks`, cut to the excerpt, and the panels write raised and lowered characters.
- **Test:** `panels.spec.ts`, "… quotes an exponent as an exponent".
- **Remainder:** The lists of changes still flatten it, because a `Change` holds two strings. That case is expected to fail.
