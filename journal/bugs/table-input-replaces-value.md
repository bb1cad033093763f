# Input in a table replaced another cell's value

- **Found by:** independent testers of the editor (models).
- **Symptom:** Shift+Enter selected the cell below. With Keel stopped, "Insert row below", Enter and a value overwrote the next row. A composition
  directly after "Insert column right" and Tab overwrote the old neighbour. A paste dropped spans silently.
- **Cause:** Shift+Enter was bound as Enter. Deferred input ran on the old grid after a stall, a timeout or the start of a composition.
- **Fix:** Shift+Enter starts a line. A key that changes the cell waits for a table command with no timeout, and so does all later input; a notice says so.
  A composition behind it changes only the view, and its result is typed afterwards. The paste has a notice.
- **Rejected on paper:** A preview of table commands, which would repeat the planner in the editor.
- **Cost:** Waiting input is not stored, so the browser asks before the tab closes. Clicks in the text are ignored meanwhile.
- **Test:** `cell-input.spec.ts`. `selection.spec.ts` now makes its unsaved row with a paste.
