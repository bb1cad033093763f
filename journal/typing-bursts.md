# Bursts of typing

## Problem

Each key was an edit that was published and merged at once. If Ben pressed Backspace and Enter while Ann typed "1250 Nm", the manual said 125, 120 or 12
in 4 of 10 tries, and no side had her number. [A long series of caret rules](two-typists.md) had each fixed one seed, and each new series of seeds found another cause.
All had one root: a merge between two keys of a word, or of a text that had a colleague's unfinished word.

## Options

An earlier study ran the random typists on prototypes in the browser, and on a model of the editor over the real core.

| Option | Browser runs: silent, listed | Model runs: silent, listed | Runs with a conflict |
| --- | --- | --- | --- |
| Unchanged | 0 and 8 of 100 | | 24% |
| A: the editor alone defers colleagues' edits | 0 and 29 of 50 | 0 and 549 of 5,000 | 86% |
| **B: the peer defers them, and publishes only finished words** | 0 and 2 of 100 | 0 and 5 of 5,000 | 57% |
| C: B, and live insertions skip the sentence rule | 0 and 0 of 100 | 0 and 0 of 5,000 | 28% |

A fails because a request against an old revision stores a merge, which an offline edit does not. C silently merges two additions to "5 m".
B doubles the conflicts of people who share a sentence with a digit, and that cost was accepted.

## Why the prototype of B failed single users

It failed 4 of 25 such tests, and 5 in a second run. It made every first key and every caret key wait for a round trip, and replayed them afterwards.

- Waiting input did not count as unsaved, so the page said "Saved" without it.
- A change of the selection with no mouse event overtook it, so it ran at the new caret.

Both are fixed for all waiting input. Also, input now waits only on a *shared* page: one with a colleague's caret, or their edit in the last minute.
On any other, the first edit starts the burst with a header.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| A pause inside a word | The word stays unfinished for 5.5 s. | 1 s: with pauses of 3.4 s, 82 of 500 model runs failed. Deferral in the receiver (unbuilt) needs a flag in each edit, and a timeout on every peer. |
| Where remote edits wait | Behind replication, which relays them; `DeferredEdits` serves downloads of them. | In the link's inbox (unbuilt): after 400 ms that turns the stream into downloads, and delays every peer below. |
| The limit for a user who never pauses | The editor ends the burst before its next word once an edit is 6.5 s old. | The peer cannot end it, as keys are in flight. |
| Two tabs of one peer | They take turns by words. A tab that has only a caret yields at once. | One burst for each peer: a tab's click then published the other's half word. |
| A catch-up during a word | It is merged at once, and the keys continue their own version by their `cursor`. | Deferring it would slow a heal. |
| The `cursor` in a burst | A key whose revision is current is applied without that revision, so it stores the merge. | With it, a first key continued one side of a recent conflict: 15 of 1,000 model runs failed, 4 silently, against none. |
| The start of a hold | At a caret movement on a shared page | At the first key: words that arrive between End and Enter would go into the new paragraph. |

A checkpoint or a stored composition can give a neighbour a withheld edit. The peer then publishes it before it merges anything else, or a successor could overtake it.

One caret rule replaces `typing-run.ts` and `leading-line.ts`: for 3 s after a colleague has changed a character beside the caret, the next key forms no word with it.
Its first version lost that junction in an undo, which fused two words in 2 of the first 5 runs with corrections.

A Backspace that had waited was replayed by selecting its character, which ended the undo step. An undo then left half of a word, in 6 of the first 35 runs on one peer.
Two more of those runs fused words, because the 3 s had passed while a key waited for the other tab. They now count from the key.

## Measurements

The three reproduction scripts of ordinary keys pass, and so do the 59 older ones of the editor. `random-typists.spec.ts` ran its workload `corrections`
on an overloaded machine, and also checks the words of each side:

| Seeds from | State | Two peers | One peer |
| --- | --- | --- | --- |
| 3000 | First version | 0 of 52 fail | 10 of 53 |
| 3100 | With the replayed Backspace | 0 of 37 | 4 of 38; in the 3 that were traced, a wait timed out |
| 3200 | With the times of the junction and of the wait | 3 of 47 | 0 of 46 |
| 3300 | With the space as its own edit | 0 of 76 | 0 of 77 |

The second and third rows include 6 earlier failing seeds each, and the last 3. In those three, a hidden side had a word's first key. That key and its junction's space were one edit, which the peer
copies into the sides of an adjacent conflict, but not the later keys inside it. They are now two edits. The peer's fault remains, as an expected failure in `typing-in-conflict.spec.ts`.

So does an undo of the typing that revived a deleted empty paragraph: it deletes the paragraph again, with a colleague's concurrent word. Running that restore without an inverse was not tried.

## Later corrections

| Question | Choice | Rejected |
| --- | --- | --- |
| When the peer ends a burst | 7 s after the input that a renewal reports, [counted so that no delay lengthens it](bugs/burst-outlasts-its-input.md) | Only edits extend it: an open composition sends none, and tests with a fixed page clock would depend on the machine's speed. |
| Tabs that never pause together | [A common pause](bugs/two-tabs-starve-edits.md) once an edit is 6.5 s old | Publishing a prefix: no prefix is free of half words unless all tabs were between words at its end. |
| A release, join or stop inside a word | [It waits](bugs/unfinished-word-in-release.md). | Capturing the published version: a checkpoint and a snapshot hold only the present one. |
| A catch-up inside a word | Still merged at once. Backspace, Enter and undo in the hidden word are now tested; that it is hidden is an expected failure. | Waiting for the word would add up to 5.5 s to a heal for each typist on its path. |

Two faults above are fixed: [the hidden side's first key](bugs/hidden-side-keeps-word-prefix.md) and [the revived paragraph](bugs/undo-deletes-revived-paragraph.md).

The table of `typing-in-conflict.spec.ts` had a race: whether a colleague's first word arrived before the other's first key, or was deferred, depended on when the page
had learned of their caret. That explains its varying results, and the ["two values without a conflict"](bugs/junction-doubles-space.md). The fixture also sorted its peers by site id, although device ids order insertions at one point. `BurstSchedule` and `sortByDeviceId` now fix both orders, and every sequence asserts its exact result.

One is still wrong. A line that is typed before a sentence with a conflict is a part of that sentence until its Enter, so its first digit extends the hidden side to "Use Open the A and wait".
Starting the range at the digit would give the same text on a choice. The split would have to shrink the side again, which needs to know which of its words were copied.

An edit can still wait over 10 s for a typist who stops inside a word just before it is due: 6.5 s, the word, and the pause of 5.5 s.

## Costs

- Colleagues see a word when it is finished, and the last one 5.5 s after its last key. An API client's edit waits behind an unfinished word on its peer.
- A deferred edit delays all later ones on that peer, also those of other sections.
- On a shared page, the first key after a caret movement waits for the peer, for at most 2 s. It waits for another tab's word, which counts as finished after 15 s and 10 keys.
- An editor renews its burst four times a second.
- An API client that sends single keys without the headers is merged key by key, as before.
