# An undone column or merge command ended an approval

- **Found by:** an independent tester (a model).
- **Symptom:** "Insert column right" or "Merge down", and then Ctrl+Z, left an approved section "Changed since approval".
- **Cause:** The undo keeps the attributes that pin a span, and the section's hash omitted only those that pin a column.
- **Fix:** It omits all pins. The grid line of the table has their whole effect.
- **Not changed:** An approval of 0.4.0 hashed the pins that its table had, so a new pin still ends it.
- **Test:** `UndoneTableCommandTest`, which also checks that each change of the grid changes the hash.
