# The static site

## Problem

The HTML export of the 400,000-node manual is one file of 35 MB. It took 32 s to open, and has no search.
Mechanics need a copy that works from a USB stick, so from `file:` URLs, where `fetch` is refused. A page and a search should each take under 1 s.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Pages | One shell page, with the content in script files | Not built. Nothing could be read without JavaScript, and Back, find and print would need code. |
| | One file for each section | Not built: 25,000 files, which are slow to copy to a stick. |
| | One file for each subtree of up to 500 nodes | Chosen: 4,210 files. Content pages have no script. |
| Warnings | As the HTML export of a section, which has none of its chapter's | Rejected. On the one long page a reader passes them; a link to a small page skips them. Each page repeats them. |
| Search | Scan all text in the browser | Not built: about 20 MB for each query. |
| | A search library | Not tried. The index must be written by the JVM as a stream, and loaded by script elements. |
| | A sharded inverted index of token prefixes; the text of each candidate decides | Chosen. The index is flushed in segments of 8 MB, which bounds the heap. |
| Archive | DEFLATE | Rejected: its bytes depend on the zlib version, and peers must write the same. |
| SVG | As files, like other pictures | Rejected: a browser runs the scripts of an SVG file that is opened by itself. |

The site receives the editor's folding table and the token pattern as data, so the two languages cannot disagree about them.
An excerpt is a whole paragraph, with an exponent as `^(5)`, because a cut or flattened number would be wrong.

## Measurements

`web/tools/site-task.ts`: the generated manual and a table of 20,000 rows, in headless Chromium at 768 by 1,024 pixels, from a local disk.
Each cell is the median and the worst of 20 samples, or of 3 for the table, in ms, from one run. Other jobs kept the 32-core machine at a load average of 45 to 100,
and the first run was confined to 2 cores. So these are upper bounds, and only large differences between the columns mean anything. No tablet or USB stick was measured.

| | First version, CPU throttled 4× | Final, throttled 4× | Final, not throttled |
| --- | --- | --- | --- |
| Page | 374, 518 | 557, 815 | 206, 401 |
| Outline | 456, 595 | 690, 1,321 | 312, 700 |
| One word | 788, 1,049 | 579, 745 | 223, 299 |
| Two words | 804, 1,362 | 745, 1,211 | 349, 525 |
| Phrase | 1,370, 5,509 | 810, 1,606 | 330, 883 |
| Phrase with its words reversed | 1,146, 4,212 | 930, 1,924 | 508, 726 |
| Absent word | 348, 665 | 584, 844 | 280, 464 |
| One letter | 832, 1,653 | 1,094, 1,635 | 550, 837 |
| Number | 625, 944 | 1,085, 2,014 | 416, 814 |
| A row of the long table | over 30,000 | 4,722, 5,065 | 1,379, 1,418 |

Without the long table, the export has 87 MB, and takes 12 s and 20 s of CPU time, against 5 s and 9 s for HTML. It succeeds with a heap of 64 MB.

## Wrong guesses

- **Section numbers suffice as postings.** A phrase of common words then loaded the text of hundreds of sections that have both words.
  A posting now has the token's positions modulo 26, as letters that also replace the separator. The archive grew by about 1%.
- **A section always fits a page.** The long table did not. It is now divided into tables of about 1,000 elements with `content-visibility: auto`, each with the heading rows.
  It still misses the target, because the browser must parse all of it. Several files for one section would meet it, but would take rows away from the section's warnings and from find-in-page.

**Tests.** `SiteExportTest` and `site.spec.ts`.
