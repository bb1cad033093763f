# The upgrade from 0.1.0 under load blanked a word or added a space

- **Found by** a developer (a model) with `bin/keel-check run --peers 4 --nodes 10000 --rounds 2 --upgrade-from` 0.1.0, in 4 of the seeds 5 to 14.
- **Showed:** a heavily edited paragraph lacked its first word, or had an extra space.
- **Diagnosis:** a seed does not fix the timing, and seven new runs showed neither. A throwaway fuzzer that loads both releases' `core` and
  types the checker's tokens showed both, the blank word after it lowered the limit for tombstones.
- **Cause of the blank word:** one version lacked what 0.1.0 had removed, and the other what the upgraded peers had pruned. The unknown text
  included the space before the next word, so that word belonged to the conflict, and a conflict with no complete side showed nothing.
  Two upgraded peers that both pruned had the same result.
- **Fix:** a gap says whether its text ended with a separator, and `UnchangedWord` shows the word after such gaps. A range of format 1 always
  ends with a word. `GapWriter` stores the fact as a bound after the last key, so the encoding is the same. A number stays hidden, as the gap may hold its first groups.
- **Cause of the space:** format 1 records no white space, and a removed space shared the fate of its whole tombstone.
- **Fix:** `FormatOneRemovals` decides the words first, and then keeps one separator between two of them. That replaces four special cases.
- **Tests:** `unchangedWordStaysWhenNeitherFormatKnowsTheTextBeforeIt` and `wordThatBothFormatsReplaceLeavesNoSpace` in `FormatOneEditsTest`;
  `TextPruningTest.unchangedWordAfterPrunedWordsOfTwoAuthorsIsShown`.
- **Cost:** the last key of such a gap has one more segment. A gap of 0.2.0 lacks the fact.
- **Open:** a word that both authors changed before they pruned is still blank (`numberThatTwoPruningAuthorsChangedShowsOneOfTheirVersions`, expected to fail), as the state
  has neither version whole. With the limit lowered to 4 tombstones, the fuzzer still blanked the first word in 4 of 1,500 histories, against 167 of 300 before.
