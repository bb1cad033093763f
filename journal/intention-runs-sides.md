# Intention checker: marks, exponents, resolutions and the hot paragraph

Seeds from 200000000, on the code before [archived sides](archived-sides.md).

| Workload | Live histories | Offline histories | Violations |
| --- | --- | --- | --- |
| `marks` | 50,000 | 50,000 | 0 |
| `exponents` | 50,000 | 50,000 | 0 |
| `resolutions` | 50,000 | 50,000 | 0 |
| `hot_paragraph` | 10,500 | 0 | 1 |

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
