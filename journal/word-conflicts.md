# Conflicts within one word

This was the rule up to `282496f`. [The text rule](text-rule.md) replaced it.

## Problem

Character-level merging turns "50 Nm", changed to 55 and to 60, into "65 Nm". All peers agree on a
torque that nobody wrote. The conflict must be a function of the state, and the text keeps no
tombstones from which concurrency could be read.

## Design

Each splice writes a `WordChange` entry (key range and resulting word) and removes the entries that
it saw on that word. Two entries on one word are therefore concurrent. They are a conflict unless
both name the word that is shown.

Two alternatives were rejected by reasoning and not built. A version vector on each run costs space
per site and misses pure deletions. A conflict per paragraph fires whenever two people type in one.

## What the tests found

`WordConflictPropertiesTest` runs 1,000 sequential histories of 25 splices and undos, and 4,000
concurrent pairs, typed at once or key by key. The first version passed both. Its faults were in
the scenarios around them, and each left a wrong number with no conflict:

1. **An edit against an old revision.** The client saw 50 and wrote 60, after its peer had merged
   55. The peer had seen the other entry, so it replaced it: "65", unlisted. Concurrency has to be
   judged from the client's view. A revision now remembers its word changes; those made since are
   kept, and the new word is read from the client's text, so the sides are 55 and 60. The cost: a
   client that sends two separate edits of one word against one revision conflicts with itself.
2. **Typing a word in front of the disputed number.** The first keystroke of "about " makes the word
   "a65", which counted as rewriting it and closed the conflict. Now only removing a disputed
   character resolves it. Other changes are recorded as one more side, so that they still collide
   with a concurrent resolution, and each keystroke replaces that side.

A property test of edits against old revisions then found that the new key was placed between the
current neighbours only. If those had changed, the listed side read "s7et" where the client wrote
"set7". The revision's neighbours now bound the key too.

The same scenarios found that undoing the winning side of a label conflict erased the other side's
label too, and that removing part of a mark that two peers had both added left doubled marks.

## Words in pieces

Two cases still gave a number that nobody wrote, with no conflict. `1 500`, changed to `2 500` and to `1 200`, became `2 200`.
And after Enter and Backspace inside `50`, its digits were in two key ranges, which were two words.

| Option | Verdict |
| --- | --- |
| One entry over both ranges | Keys of two families have no order, so it covers only a reverted split. The join would also have to write an entry, which collides with any concurrent edit of the two words beside it. |
| A space between digits is no separator | Whether it is one then depends on text that is being typed, in every function that finds a word. |
| **An edit also writes an unchanged entry on each other piece** | Chosen; the only one built. Concurrent changes then collide in a piece, by the existing rule. |

The pieces' conflicts are shown and dismissed as one. The three properties now also run after six reverted splits. That found a
word that was erased and retyped at the edge of a range: it landed in the other range, and a side read `set73` for `set7`. Typing
now returns to the range with the erased word. A splice in plain text took 25 to 40 µs before and 32 to 35 µs after (three runs each).

The pieces were first taken from the text before the edit only. Extending `50` to `50 000` then merged silently with a change to `60`.
They are now taken from both texts.

In 1 of 25,000 sequential histories, a redo made two splices around later typing, and their entries conflicted with each other. The
second splice judged the first one's entries against the old text. A collision within one edit no longer counts as a dispute;
100,000 histories then passed, with and without joins.

## Left as it is

Typing a new word in front of an undisputed one leaves an entry on both, so a concurrent change of
the second is listed. Avoiding that needs the word's earlier value in each entry. The error is on
the safe side.

## One very long paragraph

With 1,000 edits a second in one paragraph, save p99 was 427, 873, 1,432 and 8,364 ms in four successive
intervals of 15 s. Each splice ranked every word change of the paragraph by summing its runs. With the
run offsets computed once for each text, it was 65, 543, 603 and 1,620 ms (one run each, on a machine that
was less busy the second time). [paragraph-cost.md](paragraph-cost.md) describes the trees that then
made a splice logarithmic.
