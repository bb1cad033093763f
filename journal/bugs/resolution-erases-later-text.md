# A resolution erased undisputed words

- **Found by** independent testers of merges and of the API (models).
- **Showed as** "Tighten to 60" without its unit, a lost sentence after the last word, and a choice of 70 that gave 95.
- **Cause.** A side's range is all between two keys, so it grew with later typing while its text did not. A conflict's id ignored the sides'
  values.
- **Fix.** `SideRanges` keeps added words outside the range, and gives the sides the words that a splice takes into it. The id includes the
  values. Closing the replaced entry, so that an undo could reopen it, lost a side in one of 4,000 histories; it is now removed.
- **Test.** `ColleagueTextTest.choiceKeepsUndisputedWords` and `changedConflictRefusesAnEarlierChoice`. The intention checker now also knows
  the word beside a space that an author erases with a key, which it had not recorded.
- **Later.** Three of 1,000 `hot_paragraph` histories failed, and are now in `IntentionTest`. In two, a merge showed a side's characters outside its new bounds, so the
  range now includes those. In one, storing the merge reordered the sides, so a choice now goes by the listed value.
