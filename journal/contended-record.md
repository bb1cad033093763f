# The record of a contended paragraph

Each concurrent author stores the merge that they saw, so 120 authors with two rounds of 5 edits left a record of 2.6 MB. Each fork and snapshot encoded it.
Times are single runs on a shared machine with a load of 30 to 100 on 32 cores, and vary by a factor of 2. Bytes are exact.

## Options

| Option | Verdict |
| --- | --- |
| Entries whose ids derive from their content, as [first proposed](contended-paragraph-costs.md#the-record-is-still-quadratic) | Not built. A composition decides by an id's site and counter what its receiver holds. |
| A merge that only names its heads | Not built. Its receiver would have to repeat the merge on a past state, and a composition needs no state. |
| Archive the sides of over 8 heads at once | Not built. They would be listed as `[…]`. |
| References to whole sides and tombstones | Built earlier: 564 KB. |
| **References to the pieces of sides, and to tombstones, gaps and contexts** | Chosen. No entry changes, so no merge rule does. |

The earlier guess was right: an author's next keys extend all sides of their entry. `SharedEntryEncoder` therefore writes the pieces with which all sides
start or end once, and the rest is equal among authors. The form is inside the entry codec, so records, edits, compositions and joins all have it.
Entries with under 3 sides or 8 elements keep their bytes.

| History | Record before | After | All edits before | After |
| --- | --- | --- | --- | --- |
| 12 authors, 2 rounds of 5 tokens | 24 KB | 3.6 KB | 62 KB | 47 KB |
| 48 | 401 KB | 15 KB | 923 KB | 627 KB |
| 120 | 2,642 KB | 59 KB | 5,775 KB | 3,971 KB |
| 30 authors who lag by up to 30 of 2,000 edits | 306 KB | 165 KB | 6,875 KB | 5,529 KB |
| 100 who lag by up to 150 of 1,500 | 1,314 KB | 465 KB | 14,649 KB | 11,042 KB |

The last two use the fault checker's tokens, erasures and marks in one paragraph.

**The cost** is the encoder's hashing: the last record takes 30 to 40 ms, not 7. So a document now keeps its 32 largest changed paragraphs decoded
(`DecodedRecord`), shares them with its forks and snapshots, and encodes one only for a checkpoint or a scan of bytes. That gain was not timed by itself.

## Archived sides multiplied

In the lagging histories, over 40% of the bytes of the edits were archived sides, and the state had each 4 times. Entries of similar size were merged, so all concurrent
edits rewrote the same large entry, and their copies made the next merge come sooner. An edit now draws how much it rewrites, with a tail of 1 / x.

| 50 authors, lag up to 150, edits 2,001 to 4,000 | Archived sides in the edits | Copies in the state | Distinct |
| --- | --- | --- | --- |
| Merge entries of similar size | 14.3 MB | 53,743 | 21,731 |
| Draw the size | 3.2 MB | 35,220 | 22,208 |

Leaving that work to one site was not built: among 100 sites, small entries would pile up for about 600 edits. The change moves the moments of later pruning,
so a history with over 48 entries of sides in one range differs from that of the earlier build. Equal edits still give the same text.

## Merges and reads

The reads are of the paragraph with 2,695 sides that 150 peers wrote. CPU seconds include the compiler; "before" is the build with only the changes above it.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Index the marks of stored sides once for a merge (`HiddenMarks`), and a short path for a cell with one lifetime | The last 375 saves of 100 lagging authors | 38 ms each | 31 |
| Compare a branch's first numbers before all of them | Share of that paragraph's merges | 24% | 8% |
| A revert derives only its version, and those that its author has not seen | Revert to a version | about 90 s (earlier run) | 2.3 to 3.8 s |
| A page of edits shares the replay of their common prefix | `GET /edits?node=` | 17.6 s | 14.2 |
| and inserts the other entries in one pass | The same | 14.2 | 8.7 to 9.9 |
| Both | `GET /edits` after 1,000 splits and joins | 9.3 to 12.7 s | 3.5 to 3.8 |
| Skipped edits resolve their parts once, joins count as work, and a page ends at its budget | The history after 1,000 splits and joins | 14.7 s | 1.5, for a shorter page |
| The same | That paragraph's history page | 9.4 s for 26 versions | 7.6 for 15 |
| Superseding and ranking read one change of each set of viewers (`ChangeClasses`) | The same; its page of edits | 7.6; 10.6 s | 4.3; 7.6 |

Two builds gave the same texts, conflicts, sides, changes and versions for 60 seeded histories of all shapes, and the same bytes for that page of edits.

**Wrong guesses.** Under the fault checker's load on 8 peers, text merges were 5% of the CPU time, and the compiler 43%. Six peers with `hot_paragraphs` at
250 edits a second on four shared cores still had saves of 7.7 s: the compiler took 41%, merges 8%, and nothing else in `core` over 4%.
A history page estimated its cost from its latest versions, which were the cheap ones.

## What remains

- **The edits are still quadratic,** because each is complete in itself. Of the 3,971 KB, sides are 1,178, merged tombstones 1,138, the contexts of heads 627,
  removals of text 555, removals of entries 212, and gaps 188. The contexts alone rule out a constant size.
- A repeated gap takes 3 bytes, so 120 authors who all prune have 24 to 46 KB of them. Runs of entries would need a list in every caller of the codec.
- In memory, each stored merge has its own tombstones and sides, though they share their keys.
- Erasures of marks are never pruned: 4,000 edits with 2% marks left 3,900 to 7,300 tombstones of marks.
- A merge of 2,400 cells and 12 heads took about 150 ms before the last change, and counts as 40 ms of work, so the event loop keeps some merges of well over 100 ms.
  Its profile is flat. The sides of that conflict still take 2 s, or 4 to 5 in a new process: half of it replays the marks of each side with a number.
- A text that changes during three merges on a worker is still merged on the event loop. Deferring its remote edits meanwhile, as a burst of typing does,
  would end that, but adds lag, and so heads. [A later change](contended-merge-costs.md#a-text-that-keeps-changing) does so only for such a request.
