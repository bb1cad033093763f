# Order keys

## Problem

One immutable key type orders children and characters, without tombstones. Two authors' runs must
not interleave, also across restarts, and keys should stay short. The goals pull apart: a run stays
whole by nesting inside its author's block, and keys stay short by leaving it.

## Schemes

`keel.benchmarks.core.OrderKeyBenchmark` prints the mean / maximum number of segments of the keys in
the final list. It is seeded and counts no time, so one run gives the figures. Edits are sequential.

- **product**: `KeyFactory`. Unbounded digits with a step of 32; the shortest key, except beside a
  recent key of the same device.
- **bisection**: the first prototype's rule. Extend an own run, else bisect 14-bit digits.
- **paths**: Fugue-style paths without tombstones, with a counter for runs.

All three use the product's segment order, so only the allocation rule differs.

| pattern | product | bisection | paths |
| --- | --- | --- | --- |
| 300,000 moves among 500 children, 20 sites | 3.1 / 10 | 2.8 / 7 | 929.7 / 1034 |
| the same, 1 site | 8.5 / 21 | 298.0 / 317 | 298.0 / 317 |
| 300,000 moves among 10 children, 1 site | 2.9 / 4 | over 2000 | over 2000 |
| 5,000 appends, each by a new site | 1.0 / 1 | 179.1 / 358 | over 2000 |
| 5,000 inserts at one index, 20 sites | 2.0 / 2 | 170.4 / 340 | over 2000 |
| the same, 1 site | 2.0 / 2 | 2.0 / 2 | 2.0 / 2 |
| 2,000 inserts between the last two, 20 sites | 155.1 / 311 | 92.9 / 185 | 944.4 / 1896 |
| the same, 1 site | 499.0 / 1001 | 499.0 / 1001 | 499.0 / 1001 |
| 10,000 bursts in a paragraph, 1 site | 28.0 / 41 | 34.8 / 45 | 34.8 / 45 |
| 100,000 bursts, 1 site | 183.1 / 243 | 303.1 / 338 | 303.1 / 338 |
| 100,000 bursts, 20 sites | 173.0 / 221 | 178.0 / 222 | 313.1 / 344 |
| 100,000 keystrokes at 20 cursors | 22.7 / 31 | 23.9 / 31 | 28.6 / 36 |

## When to stay in the block

`InterleavingPropertiesTest` has three peers insert six elements each at one index, with random
restarts, after a random history. The first rule held for forward, backward and middle insertion.
It failed when the author alternated between the two ends of the run (297 of 300 seeds), or inserted
anywhere in it (187 of 300): adding a first step above steps just written split the run.

| rule for staying beside an own key | failing seeds: alternating, anywhere | moves among 500, 1 site | moves among 10, 1 site | 100,000 bursts, 1 site |
| --- | --- | --- | --- | --- |
| first rule: the newest key, or a same-direction extension that is no longer | 297, 187 of 300 | 8.4 | 1.3 | 170 |
| also any extension, and any key that is no longer | 0, 0 of 300 | 338.8 | not run | 319 |
| the newest key, or any key that is no longer | 21, 12 of 2,000 | 8.5 | 1.2 | 183 |
| **also one of the 16 newest, at up to 3 more segments (chosen)** | 0, 0 of 2,000 | 8.5 | 2.9 | 183 |

The second rule was the obvious fix, and the guess that an extension is free because it is no longer
than its neighbour was wrong: a lone author then never takes a shorter key, and keys only grow.
With the 8 newest keys, allowances of 1 and 8 segments also had no failures, and gave 1.9 and 4.7
segments in the list of 10. The chosen values leave slack for longer runs.

## The key of a split-off node

This section describes format 1. [split-families.md](split-families.md) has the derived keys that replaced it.

Concurrent splits of one node must sort as their boundaries do. So the key of the new sibling is the node's
key, a separator, and the whole boundary, which is a key of another list.

**A wrong order.** If that key did not fit before the next sibling, the split took the shortest key, and two such
keys sort by device. That happened after any insert between the halves of an earlier split, or by the same device
behind them: `bcd` merged to `b`, `d`, `c`, without a conflict. No test had split a node again after such an insert.
`SplitKeyPropertiesTest`, written for the next change, found it at its 29th seed. These splits now share a prefix
directly before the next sibling, and 5,000 seeds pass. Two authors who see different next siblings can still
get different prefixes.

**Lengths that add up.** A boundary extends the key on its left. If that is a split-off node's key, the next
sibling key contains it, so lengths pass from list to list. The sibling key of a child split now ends with an odd
offset, which no key extends on its right. The boundary after it then needs only the part that tells it from its
right neighbour. Text splits keep their extensions, so that a paragraph and those added behind it stay one run.

One writer made 2,500,000 edits of a 10,000-node manual, which split-off sections grew to 17,000
(`HistoryGenerator` at `0378aac`, then `LiveStateBenchmark`). One run each; repeats at 1,000,000 edits differed by 1% in size.

| rule | segments of a move's key, mean / maximum | live part of a join |
| --- | --- | --- |
| before | 18.2 / 178 | 1,096 KB |
| with the shared prefix | 18.9 / 315 | 1,118 KB |
| **and no extension of a sibling key (chosen)** | 15.5 / 98 | 1,031 KB |
| chosen, and a move from another parent pays for staying only beside the newest own key | 12.9 / 69 | 972 KB |
| chosen, and a key stops being recent after 1,600 of its site's ids | 12.1 / 90 | 950 KB |

The last two would let more runs interleave, for 6 to 8% of a lone writer's bytes, and were dropped. Where
each split is merged back, a first version of the chosen rule changed the size by under 2%.

Two guesses were wrong, each tried at 1,000,000 edits, where the mean was 10.3:

- That the free extension of an own key uses up the digits. Without it the mean was 11.8.
- That the step of 32 is too small. With 1,024 as well it was 12.3.

## Interleaving at deep keys

The known issues said that steps can interleave at a position nested in 32 splits. The limit was really 32 key segments, above which
a text boundary opened no paragraph block. After a history of splits at a paragraph's end, two authors each added three paragraphs
concurrently, behind the newest one. Twenty history lengths from 1 to 100 were tried, with and without a following paragraph.

| paragraph that each earlier split was in | 1 author | 2 alternating authors |
| --- | --- | --- |
| the newest, typed or empty | no interleaving | no interleaving |
| the middle one, or a random one | no interleaving | no interleaving |
| always the first | no interleaving | **interleaves from 12 splits**: `X0 Y0 X1 Y1 X2 Y2`, no conflict |

So the guess that 32 Enters in a row reach the limit was wrong, but a newest-first list of two authors did. A boundary nests under
another device's next boundary, to follow what that device appends, and then opens its block: three segments for each change of author.

| option | result |
| --- | --- |
| limit of 32 segments | 11 splits pass, 12 fail |
| **the limit of child keys, 500 segments (chosen)** | 167 pass, 168 fail; the 600 rounds of `repeatedSplitsAtTheEndAreNotRefused` still pass |
| no limit | not repeated: it got the 501st split refused |
| no nesting under the next boundary | not built: typing would have to stop nesting there too, or appended text would move to the new step |

This moves the limit and leaves the growth. Keys at such a position get longer, and reach the depth limit sooner; neither cost was measured.

Inserts interleave inside 519 nested pairs (`x1 y1 x2 y2`, no conflict) if both authors resume a run after 20 inserts beside it.
With those 20 at the far end of the list, 400 to 600 pairs did not interleave: only nearby siblings count as newer keys.

## Blocks at every depth

Both cases had one cause: above 500 segments, a key gave up its block to postpone the refusal at 1,500. Now it never does.

- **Splits.** Above 500 segments, the owner of the next block no longer types under its first key. Another author's block opens directly before that block,
  for one segment instead of three. Elsewhere the block's segment replaces the last segment of the distant key.
- **Inserts.** A new child always stays in the block of its own neighbour.

The table gives the rounds before the first refusal, one run each. Splits were run to 1,600 rounds. Churn is one device that inserts at a random
index and deletes a random node (seed 1), run to 40,000.

| rule | splits, 2 authors | splits, 1 author | nested split pairs | churn among 3, 10, 100 nodes |
| --- | --- | --- | --- | --- |
| before: no block above 500 segments | 1,166 | none | 1,165 | none, none, none |
| shorter blocks; a deep insert extends its run in either direction | 1,166 | none | 666 | 15,643, 31,487, none |
| **shorter blocks; an insert always stays (chosen)** | 1,166 | none | 666 | 9,357, 20,906, none |

The second rule is refused later, but extension in both directions is what [interleaved two copies of a device](bugs/old-copy-interleaves-step-runs.md).
The chosen one replaces a silent result with a refusal in a short list that only one device rewrites. Keys in such a list grow up to that limit; their bytes were not measured.

**A wrong guess:** that only deep keys interleaved. `randomRunsDoNotInterleave`, written to check this change, still failed on all three seeds after it.
Before the change it also failed on all three after a history of only four splits. An author who split the same paragraph twice opened a second block
at a distant key, and a concurrent block could lie between the two.
Such a split now extends the author's block backwards, at any depth: it nests once, and then keeps its length.

Not built: a conflict from `SeenOrder`, as a paragraph is empty when it is split off and so is no anchor.

## Bounded depth for alternating authors

The wrong guess was that this needs a range of block digits, and so a change of format. Above 500 segments nobody types under the next block any more,
so all appended text leaves that block's key at the first segment in which it differs from the text's end. A new block can therefore open one segment
further down, with a lower digit there. Its key is short again, and the depth cycles between about 5 and 500 segments.

## What remains

- Keys in a paragraph grow by about half a segment each time it is rewritten in full (100,000 bursts
  are 350 rewrites). An insert inside a run has to nest, and no scheme here avoids that. A record
  stores shared prefixes once, but an edit carries at least one whole key. Only renumbering would
  reset the depth, and that needs agreement among peers.
- Inserting between the last two inserts, again and again, grows keys linearly in every scheme.
  With 20 sites, bisection's wider digits beat the product's step of 32.
