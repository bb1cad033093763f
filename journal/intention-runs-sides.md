# Intention checker: marks, exponents, resolutions and the hot paragraph

Seeds from 200000000, on the code before [archived sides](archived-sides.md).

| Workload | Live histories | Offline histories | Violations |
| --- | --- | --- | --- |
| `marks` | 50,000 | 50,000 | 0 |
| `exponents` | 50,000 | 50,000 | 0 |
| `resolutions` | 50,000 | 50,000 | 0 |
| `hot_paragraph` | 10,500 | 0 | 1 |

At `9e71220c`, with archived sides and the same first seed:

| Workload | Histories | Violations | Known seeds |
| --- | --- | --- | --- |
| `hot_paragraph`, live | 50,000 | 2 doubled tokens | 200035741, 200048356 |
| `hot_paragraph`, offline | 50,000 | 3 doubled tokens | 200009229, 200036177, 200048356 |

In 200036177 and 200048356, the conflict lists the doubled text as a side before someone chooses it. The checker printed only the lowest seed of each rule, and a run takes five core-hours. It now prints every failing seed at once.

## The cost of `hot_paragraph`

A history takes about 0.1 s of one core, so 100,000 take three core-hours. The guess that one function or the checker's rules dominate was wrong. In a profile of 60 histories,
text merges have 49%, spread over many functions, and the token rules 7%. Listing conflicts again from a snapshot has about 23%, merges included, and is itself a check.
Minimizing a failure took minutes, as it omitted one step in each run. It now omits chunks of halving size; that gain was not timed.

## Traces

| History | Cause | State |
| --- | --- | --- |
| `sentences` 40012212, offline | A concurrent edit removed the space at a side's bound, so its range covered the next word. | Fixed: the merge extends the side over that word. |
| `hot_paragraph` 200004133 | An author's stale splice hides their earlier text, and a colleague stores a copy of that side. Each then removes the copy that the other keeps. | Fixed: [rewritten sides](bugs/rewritten-side-is-lost.md). |
| `hot_paragraph` 90000529 | A word that is retyped key by key at a range's end leaves the range, though it lies before characters of a side. After two more choices a side has one word twice. | The conflict lists that side before it is chosen. |
| `traced_characters` 20002265, 16036065 | Competing splits make a merge copy a word across a break. A choice or a stale splice then restores the original too. | Both copies lie in a listed conflict. |
| `hot_paragraph` 200035741, live | B's choice restores `<b> <2> <3>` while A types over a word before `<b> <2>`. After the merge, A's side is listed as the shown `<b> <2> <gc> <gd> <3>` followed by A's whole text. | Reported, not fixed. |
| `hot_paragraph` 200009229, offline | B chooses a side that ends in `<j>`, and a stale splice inserts before that word. D has stored the same side, which is now listed with the shown `<ci> <j>` after it. | Reported, not fixed (`sideRepeatsNoWordThatIsShownBeyondItsBounds`). |

The last two were traced from their minimized histories alone; the keys were not inspected. A listed side is its stored text between the shown text outside its bounds,
so the likely cause of both is a word of the side that is shown again beyond those bounds. In both, no merge shows a word twice. The conflict lists the doubled text,
which contains the author's whole version, and the paragraph has it only after someone chooses that side.
