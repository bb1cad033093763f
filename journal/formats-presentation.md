# One presentation of a node

## Problem

The page (TypeScript), the outline, search and the HTML export each interpreted imported markup. They
disagreed: "20 ±2 N.m" read "202" on the page, and one chapter was 5.1, 32 and 1. Opening a page, a
keystroke and a search must not get slower on 400,000 nodes.

## Decisions

Only the chosen options were built; the others were rejected on paper.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is shared | A value for each node: role, number, title, and additions at the offsets of the stored text | The export's HTML on the page: the editor needs one position for each stored character |
| Chapter numbers | Through the parts, as publishers print them | The editor's 5.1: cheaper, but it contradicts every printed copy of an imported book |
| Table and footnote numbers | Within the section, "Table 5.2-1" | Through the manual: a walk of everything for each page. Through the chapter: about 1,000 reads |
| How the page gets it | In the page's own reply | A second request, as before: marks and their presentations could be of different states |
| Unknown attributes | Shown, unless a schema or a list says that they are technical | A list of those to show: the next unit would be hidden again |
| Ids and keys | An index that may be stale, with each hit checked | Updating it at each edit: work for every receiver, although most never open a reference |
| Search | The record scan, a descent by number, and an index of generated words propose; the presentation decides | Presenting every node for each query: decoding them all took 200 ms ([search](editor-search.md)) |
| Conflicts in exports | A note in the text | A processing instruction, as before: pandoc and the import dropped it |

The browser reads the same table of roles, because a command may need the role of a node that is not
saved yet. It predicts no numbers: a new step shows a bullet until the peer has answered.

## Cost

Two peers on a generated manual of 400,000 nodes answered each request in turn; medians in ms of
three rounds. The load average was 80 on 32 cores for the first version, and 35 for the second, whose
build also had the new text rule. "Open" is the location and the page, and before also the request
for the numbers.

| Request | Before | First version | Before | Second version |
| --- | --- | --- | --- | --- |
| Open, 600 sections | 4.2 to 5.6 | 5.8 to 8.0 | 4.5 to 5.5 | 4.5 to 5.4 |
| The page alone | 1.5 to 1.7 | 2.9 to 3.3 | 1.6 to 1.9 | 2.1 to 2.7 |
| 300 rows of the outline | 5.6 to 6.0 | 12.6 to 14.1 | 5.9 to 6.2 | 6.3 to 6.6 |
| Search, one word | 27 to 39 | 25 to 32 | 30 | 27 to 36 |
| Search, an absent word | 45 to 48 | 44 to 47 | 44 to 46 | 41 to 45 |
| HTML export | 5,100 to 5,600 | 8,600 to 9,400 | 4,400 to 4,800 | 5,100 to 5,300 |
| JSON Lines export | 1,250 to 1,310 | 1,120 to 1,300 | 1,050 to 1,240 | 1,210 to 1,530 |

The guess that 400 reads of a chapter's type cost 0.15 ms did not hold: the page took twice as long.
The second version keeps those types between requests, since a type never changes; keeps the last 256
decoded nodes, since a view, its children and its conflicts each decoded the node again; and looks
only for conflicts over values. Its caches hold 2,048 entries instead of 30,000, and resident memory
after an HTML export fell from 278 to 152 MiB. These were not timed separately. JSON Lines now also
looks for conflicts.

In Chromium under 1,000 edits a second; medians in ms. Run
one after the other while the load average doubled, the new build's search took 91 against 67, and its
opening 538 against 384. So builds that differ only in this work were then run at
the same time, three times, at a load of 35 to 55.

| Figure | Before | After |
| --- | --- | --- |
| Search, one word | 79, 108, 92 | 78, 94, 92 |
| Search, an absent word | 86, 105, 82 | 89, 105, 94 |
| Open a section | 516, run failed, 678 | 528, 602, 711 |
| Open the 20,000-row table | 594, run failed, 867 | 595, 717, 867 |
| A keystroke, less its control without scripts; the one consecutive run | 3.9 | 4.3 |

## What failed

- Deciding by its presentation whether a child of a content reference is an empty placeholder
  recursed without end. It is now decided from the stored text.
- Text typed at the edge of a marked number falls outside the mark, and so after its unit. The editor
  now extends the marks over digits.
- The first comparison of 20 real manuals failed for four, each time in the independent extraction:
  it split Japanese at tags, and split words that the source itself joins to a keyed name.
- Screenshots showed what no comparison of text could: step number 1.1.2 overlapped its step.
