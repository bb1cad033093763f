# PDF volumes

## Problem

A browser prints about 1,000 sheets at most, gives the contents no page numbers, and cannot name a section's approval in the margin.
The full manual has over 10,000 sheets.

## Library

| Option | Verdict |
| --- | --- |
| openhtmltopdf on the HTML export | Not built. The style sheet uses `:has`, nesting, flexbox and `zoom`, so it would need a second one; and the library lays out a whole document in memory. |
| **Apache FOP 2.12** | Chosen. Keeps, change bars and running headers are part of XSL-FO, and it writes one page sequence at a time. It has no automatic table layout, so `TableLayout` measures the words with the fonts' metrics. |

The input is the element stream of the HTML export, so numbers, conflict notes and filters cannot differ between the two.

## A child process

A class loader, as for [POI](word-import.md), would avoid the cost at start but not the heap: a peer exits on `OutOfMemoryError`, and one
large picture could cause that. The module `pdf` therefore runs in a JVM of its own, from `lib/pdf`. It ends with the client's connection, or with
the peer. A started peer has none of its jars open. The fixed cost is about 2 s for each export.

The generated manual of 400,000 nodes, through a running peer; one run each, on a machine with more load than cores:

| Export | Sheets | Wall time | Peer's peak RSS |
| --- | --- | --- | --- |
| One small chapter | 29 | 3.6 s and 7.9 s | |
| Whole manual, 39 MB | 10,731 | 81 s and 150 s (109 s and 133 s of CPU) | 190 and 174 MB; after an HTML export it was 180 and 174 MB |

Change bars on every paragraph of two chapters took 23 s instead of 13 s.

## The renderer's memory

| Step | Result |
| --- | --- |
| A page sequence for each chapter, or each 150,000 characters | The guess was that this suffices. It failed with `-Xmx512m`, and a run with change bars held 4 GB before its end. |
| Two chapters, with and without the markers of the running header | 378 MB and 48 MB live at the end. Each page keeps its markers, and each marker its whole sequence. |
| Clear the markers after each sequence, by reflection | 50 MB live for two chapters. The full manual still had a peak RSS of 4.1 GB, with about 0.2 GB live: the serial collector had never collected the old generation. |
| A full collection after a sequence, once the garbage exceeds 250 MB and the live size | Peak RSS 577 MB for the full manual, with 131 s of CPU |

One table, or one step with its substeps, is never divided into sequences, so its memory is not bounded in this way.
A table of 10,000 rows and 5 columns took 14 s and 531 MB; one of 2,000 rows took 5.6 s and 220 MB.

## Decisions

- **Keeps have a finite strength.** With `always`, FOP lets a warning or row that is taller than the sheet overflow. Any overflow of more than 20 pt,
  missing glyph or picture error that FOP reports fails the export.
- **Fonts are bundled,** so that every machine prints the same sheets: DejaVu Sans Condensed and Mono, and Noto Sans SC as the fallback, 7.8 MB compressed.
  Any other character is printed as its code.
- **Supplementary characters are printed as codes, even if a font has them.** After "𝟘", FOP shifted the font's map from glyphs to text: the sheets looked
  right, but "Page 2" was extracted as "Page ." and a page number 2 as 7. A copied torque would have been wrong.
- **Each picture is first drawn in a document of its own.** FOP leaves a blank for one that fails, when it is too late for a notice.
- **No URL is opened.** FOP's resolver knows only the fonts and the pictures, and the process denies Batik every protocol. The first version also denied
  Batik its own default style sheet, so that every SVG failed, and the test of external resources passed for that reason. It now has a control picture.
- **The header names the first section of the sheet, with its approval.** One status for the whole volume would call a draft section approved.
- The files are not byte-identical, because FOP writes the time and a random id. `GET /export/digest` refuses the format.

## Checks

Nine documents of the corpus (DocBook 4 and 5, DITA and S1000D, one in Japanese; 886 sheets) export without an overflow. `pdftotext` finds every character of
their HTML exports at least as often, except soft hyphens, and the bullets after terms, which the style sheet hides too. That does not check order.

**Tests.** `PdfExportTest`, `pdf-export.spec.ts` and `distribution/smoke-test`. No test bounds the renderer's memory.
