# The upgrade from 0.2.0 changed 60 Nm to 50 Nm and listed no conflict

- **Found by** an independent tester of the operator's tools (a model).
- **Showed:** concurrent edits of 0.1.0 and 0.2.0 that 0.2.0 had merged now conflict. The export had the conflict, but `GET /conflicts` did not.
- **Cause:** the list starts from index flags, which format 2 had computed under its own rules.
- **Fix:** `EarlierFormatRepair` computes them again when a checkpoint of an earlier format is opened.
- **Test:** `FormatOneEditsTest.conflictThatFormatTwoDidNotIndexIsListed`.
- **Cost:** each start decodes every record, until the first checkpoint of format 3; not timed.
