# Valid DITA after any edit

## Problem

After ordinary edits, 17 of 35 DITA exports were valid. The editor has one set of block names, and
the outline can move any node under any other, also between a map and a topic.

## Decisions

- **Reusing the DocBook repair** was rejected on paper. It streams, so it cannot put a paragraph into
  the body that it has just closed, and it knows no files. The content automata are shared; the DITA
  repair holds one topic in memory, and reads a map lazily.
- **A section in a map** becomes a topic file. A `topichead` would lose its paragraphs.
- **Unknown elements stay.** They may be specializations or DITA 1.3, and manuals that were imported
  before the check existed carry no flag that says so.
- **A rename** relabels the topic. A label on the map entry, which earlier renames left, wins over
  the topic's, so those renames reach the export too.

## What failed

Random commands on small maps and on four real ones, checked with xmllint, found these in turn:

- Content that no child could take was passed up to the root and written there unrepaired. It now
  waits behind the topic's metadata, or gets the item or nested topic that it needs.
- A new section beside a key definition was a `keydef` without keys.
- Entries moved into `toc`, which must be empty (2 of 400 seeds).
- Entries moved into a topic that only content references reach were not written at all.
- Such a topic became a printed one after an export and import. A processing instruction now keeps
  the distinction.

## Counting words in `DitaValidityTest`

The test once required each stored word exactly once. Five of its seven cases then failed, because an export spells out a content
reference that DITA cannot express, and an entry whose topic was moved away reads "See" and its title. The manual prints both, so the
assertion was wrong for them. The test bounds each word by its count in print, then unlinks those two kinds of reference, and
requires the exact count again. That showed no further fault.
