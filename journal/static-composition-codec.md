# Compositions with static tables and predicted ids

## Problem

45 laptops share 300 Mbit/s, so each megabyte of a laptop's backlog costs the heal 1.2 s. A heavy shift of keystrokes took 9.5 MB, against a target of 6.
Decoding was 43% of the merge's CPU time. [An earlier attempt](heavy-shift-bytes.md) had concluded that only fewer entries could shrink it.

## Method

The edits of `merge.sh shift` (1,293,000), composed by `a9d68c18` and by the new codec. A scratch encoder added up the cost of each field.
Times are the CPU time of one thread, with the peer's JVM options. **Other jobs kept the 32 cores at a load average of 35 to 110,** and a miss of the
second-level cache took 250 ns. Both codecs therefore ran in one process, alternating with each composition.

## Design

- **An edit's entries predict each other.** A keep marker, a crossing and a seen order of one move lie on different nodes, and each spelled out its id and
  the others' nodes. Now a node remembers the step that mentioned it, and an id the node that holds it. No merge rule changed, and the same entries are decoded.
- **Contexts are learned for each composition.** A tree for each field splits on up to two earlier symbols, if that pays for the tables. The encoder prefers
  the way to name an id that the field has used most. So a rule such as "the owner is the id minus one" costs almost nothing, and the codec still knows no kind of entry.
- **The symbols of a leaf are one run** of static rANS, which is decoded before the steps are read.
- **Timestamps are interpolated** between the nearest known ids of their site.
- **A word is spelled once,** where it first occurs, and later named by its frequency class and an index. Repeated passages are predicted from the two previous words.
  Strings of up to four characters are spelled among the steps, whose ids predict their length.
- **A checksum** covers the bytes, since a damaged raw bit would decode as another valid value.

## Result

| MB | Format 4 | Now |
| --- | --- | --- |
| Keystrokes, 16 compositions of desks and 44 of laptops | 9.55 | **7.22** |
| Keystrokes, 4 and 3 | 8.67 | **6.31** |
| Usual mix, 16 and 44 | 15.59 | 12.11 |
| Usual mix, 4 and 3 | 14.28 | 10.87 |
| 100,000 edits in compositions of 20,000: keystrokes; usual | 0.81; 1.29 | 0.63; 1.03 |
| The same in compositions of 400 | 1.66; 2.25 | 1.61; 2.18 |
| 20 compositions that a real peer had kept, of 774,000 keystrokes | 5.84 | 4.42 |

| Keystrokes in 60 compositions, MB | Format 4 | Now |
| --- | --- | --- |
| Text, with short strings and their lengths | 3.69 | about 2.9 |
| Timestamps | 0.45 | 0.36 |
| Ids, keys, counts and kinds | 5.38 | about 3.9 |

The text of other people's documents, in compositions of 400 and of 5,000 paragraphs or messages:

| KB | Plain | Format 4 | Now |
| --- | --- | --- | --- |
| English manuals | 1,339 | 438; 377 | 398; 327 |
| German program messages | 2,821 | 1,095; 902 | 992; 798 |
| Russian | 4,347 | 1,230; 994 | 972; 726 |
| Korean | 1,948 | 758; 583 | 630; 453 |
| Chinese | 1,884 | 882; 736 | 659; 535 |

| CPU ms, warm, three runs | Format 4 | Now |
| --- | --- | --- |
| Decoding the keystrokes | 1,184, 1,182, 1,225 | 881, 882, 944 |
| Decoding the usual mix | 1,827, 1,699, 2,180 | 1,505, 1,455, 1,753 |
| Decoding 250 compositions of 400 edits | 361, 271, 367 | 215, 171, 231 |
| Composing 300,000 keystrokes in 5 compositions | 957, 1,186, 1,129 | 998, 1,212, 1,196 |
| The same in 750 | 1,186, 1,135, 1,251 | 1,323, 1,300, 1,507 |

Earlier, on a busier machine and before the cursor held its next symbol (6%), decoding the keystrokes took as long as with format 4, and the usual mix 10% longer.

**Both targets are missed.** The bytes come within 5% of theirs only with large compositions, and decoding is at most a quarter faster. Composing takes 2 to 20% longer.

## What each part gains

Keystrokes in 60 compositions, each measured on the variant of its time. A third level of the trees would save about 0.02 MB.

| Without | Bytes added |
| --- | --- |
| Context trees | 1.15 MB |
| Their second level | 0.17 MB |
| Mentions for the whole composition, with a table of 128 nodes instead; with 4,096 (used) | 0.11 MB; 0.05 MB |
| A history of 65,536 ids, with 2,048 instead | 0.01 MB |
| Short strings of three and four characters | 0.02 MB |

## Wrong guesses

- **That static tables decode much faster.** One rANS state for all fields, with each table as an object, took 1.6 times as long as the range coder, and 1.45 times
  with all tables in one array. Decoding each leaf's run in a loop of its own brought that to 1. The entropy coder is now 5 to 10% of the time.
  But there are 19 million symbols instead of 10 million fields, and finding a symbol's run takes a third of the time. Without any tree, decoding is only 14% faster.
- **That cache or TLB misses explain it.** Huge pages and a young generation of 1 MB changed nothing, and the first compiler tier takes twice as long, so it is probably instructions and mispredicted branches.
  Three rewrites of the tree walk gained 3% at most.
- **That the tables, 5% of the bytes, shrink with a sorted alphabet for each field.** They grew by 17 KB.
- **That normalizing a node just before it is written saves time.** Alone it gained nothing. With 32 nodes fetched at a time, composing became 10% faster.

These variants were edits of the same files, and were not kept as patches.

## What remains

Of the 6.3 MB, 2.1 are text, of which 0.5 spell the vocabulary. About 0.8 are the first id of each edit, 0.3 timestamps, and 0.3 ids from before the composition, mostly in contexts.

- **Coding each edit's steps together** would save an estimated 0.4 MB, but the receiver would have to sort all steps by node before the first block.
- **A vocabulary or contexts that the receiver holds** would save at most 0.8 MB. A composition could then not be combined or validated without a document.
- **One symbol for the whole shape of an entry** might make decoding up to a third faster, by the profile. It was not built.
- A header has the latest eight requests of each site, an estimated 14 KB for 105 desks. These fixtures have none.
