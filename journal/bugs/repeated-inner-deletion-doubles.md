# Each outer deletion doubled the markers of a retained section

**Found** when `history.sh` had not made 2,000,000 edits after 13 minutes. All samples of an 8 s profile were in `keepLateEditsListed`.

**Cause.** The deletion of a chapter repeats each marker of a retained section inside it that has a late edit, the earlier repetitions included.
Ten rounds of deleting and restoring the chapter wrote 1, 2, 4 … 512 markers. Random histories of a dozen actions never reach that.

**Fix.** Markers with the same effect are repeated once, so each deletion adds as many as the first (`RetainedSectionTest`).
