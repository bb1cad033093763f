# Word import

## Problem

The documented route was `pandoc --to docbook5`. It blanked merged torque cells, dropped a DANGER text box, accepted
tracked changes and split a procedure at a warning, each with status 0.

## Which layer of Apache POI

| Option | Result |
| --- | --- |
| All of `poi-ooxml` 6.0.1, for its XWPF model | 13 jars, 20 MB. Not built: the importer needs text boxes, fields, revisions and computed list numbers in document order, so it would walk the XML under that model anyway. |
| **The package layer (OPC), and Woodstox for the parts** | 7 jars, 8.4 MB. POI resolves parts and relationships; one small tree serves transitional and strict files. It runs on the modules of the packaged runtime (`--limit-modules`). |

Three of POI's defaults had to change. Its limits of 1,000 entries and an inflation ratio of 100 can refuse ordinary
manuals, so the expanded size is limited instead. It is given an open ZIP file, so that it cannot fall back to
reading the rest of a truncated one. And the checksums are verified first; the test changes "50 Nm" to "60 Nm" in the archive.

## No cost until it is used

The first build had POI on the class path, on the guess that unused classes are free. But the manifest listed its jars before Netty's, so
the JVM must open them to search for Netty's classes, and Netty prefers Log4j to the JDK's logging once it finds the API. That build was
dropped unmeasured. The jars are now in `lib/word`, behind `PoiClassLoader`. A started peer has 0 of them open and has loaded no class of theirs
(`/proc/PID/fd`, `-Xlog:class+load`). The first Word file opens 7 jars and loads about 530 classes; it took 0.86 s, and the next 0.15 s.

## Mapping decisions

- **Items with consecutive numbers are one list**, whatever stands between them. Two lists with a start number repeat numbers after a move.
  Only lists in different cells or sections use `continuation`.
- **A step holds only what Word indents under it**, without trailing warnings. The rest is a child of the list, between the steps.
  The first rule put everything but a trailing warning into the earlier step, on the guess that the parent affects only the indent.
  But a [hull condition](hulls.md) on that step then removed "the following steps need two people". The later step would be a guess too.
  DocBook allows nothing between steps, so the XML export writes such content at the start of the next one, outside its condition.
- **A table of one or two text cells that starts with a warning is wrapped in that warning.** With only the signal cell as the warning,
  the PDF could end a sheet between the table and its step. A larger table stays a table, since "Warning" may be a column heading.
- **Captions keep their number, headings do not.** Text often says "Table 4" without a field, and a fixed caption number cannot collide
  with Keel's "Table 2-1". A fixed heading number would be wrong after the first move, so a changed one is reported.
- **A caption between two tables stays a paragraph.** Both conventions exist, and a wrong title gives the wrong torque.
- **Only a reference to a number is live.** A `REF` to text may quote a value, and Keel would word it differently.
- **Raised text is an exponent** if it is one word and 2 points off the paragraph's first run. The first rule
  ignored that run, and would have made "120" in a raised line "1²⁰".
- **`danger`** is not in DocBook 5.0, and the XML export turned it into plain paragraphs. It now writes `<warning remap="danger">`.
- Rejected for now: tracked changes as conflicts, which needs a merge rule; and comments as Keel's comments, whose authors nobody has signed.

## The drop

`keel import` stages parsed nodes, so that no client can make a peer read a file. A drop sends the bytes instead, and the peer
converts them in a private temporary directory, which is the whole source tree. A browser sends only the dropped file, so a
map with its topics comes as a ZIP archive. Uploads in segments would lift the limit of 16 MiB, but need quotas and cleanup, and were not built.

## Checks on other people's files

The 236 Word files in the test suites of Apache POI (`test-data/document`) and Pandoc (`test/docx`); Word wrote many, but not all.

| Check | Result |
| --- | --- |
| Import | 215 import, none crashes. The 21 refusals are fuzzer output, encrypted or `.doc` files, a truncated one, an external entity, a duplicate part and tables nested over the limit. |
| Is each of 24,634 text runs in the HTML export or a warning, as a substring? | All but 4: 3 in generated lists, which are reported as a whole, and one symbol code. This does not check order or repetition. |
| 242 list and heading numbers against LibreOffice's text export | 235 equal; the other 7 are headings that the import reports as renumbered |
| XML export against DocBook 5.0, with Jing | all valid |

They found one fault: a header whose picture was missing refused the whole file.

Generated documents, `keel init --import`, one run each on a busy machine:

| Nodes | `document.xml` | Wall time | Peak RSS |
| --- | --- | --- | --- |
| 39,901 | 5.2 MB | 3.4 s | 224 MB |
| 399,001 | 52 MB | 8.8 s | 693 MB |

The larger one also imports at the limit of 1/16 of the heap (`-Xmx840m`), by command and into a running peer (8.3 s). A file with
far less markup for each node was not tried at that limit.
