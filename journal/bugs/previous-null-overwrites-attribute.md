# `previous: null` overwrote an unseen attribute

- **Found by:** an independent tester of the core (a model).
- **Symptom:** A client that saw no condition replaced a colleague's, with no conflict.
- **Cause:** The parser read null as an omitted field.
- **Fix:** Null means that the attribute was absent.
- **Test:** `EditApiTest.previousIsNullForAnAttributeThatTheClientDidNotSee`.
