# A waiting "Delete column" in a long table was dropped

- **Found by:** an independent tester (a model).
- **Symptom:** With keys waiting behind it, the column stayed, and the keys overwrote one of its cells.
- **Cause:** [To get its base](column-deletion-in-long-table-has-no-base.md), the command took the asynchronous path of a confirmation. Later input ran first and moved the caret, which cancels a confirmation.
- **Fix:** The command reads the announced version synchronously, and so runs in its turn.
- **Test:** `waiting-input.spec.ts`, "a waiting column deletion …".
- **Limit:** A deletion that must be measured or confirmed, such as "Delete table" on a long table, is still cancelled by a caret movement.
