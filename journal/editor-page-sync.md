# How the page stays in step with its peer

## Problem

The browser must show unacknowledged typing on top of others' edits, keep the caret with its text through splits and
moves, and send that typing exactly once after a restart of the peer or the tab. It may not hold merge rules.

## Options

Only the last was built; the others were rejected on paper.

| option | why not, or why |
| --- | --- |
| ProseMirror steps, rebased over the event stream | A split arrives as a removal and a new node with the same text, so the caret cannot follow it. After a reset or restart there is no stream to rebase over. |
| Identities made up in the browser, carried across reads by a text diff | It guesses. A wrong match would move typing into another paragraph of a maintenance manual. |
| The peer's own character identities | Chosen. They already exist for merging, survive restarts and undo, and cost one short run list a node. |

## The design

- A change is an *intent* that names characters and nodes by identity. It becomes offsets and a revision only when it is sent, so
  a stale revision needs no special recovery: read again, and convert the same intent again.
- Events are only a signal to read the page again. Resets, reconnects and ordinary edits share one path, and table layout and
  conflicts stay in Java. The price is a read of the whole page for each save, which is why a page is bounded.
- One loop alternates between sending and reading. No read overlaps an edit of unknown outcome, so no change is shown twice.
- The request is stored with its idempotency key before it is sent. A Web Lock on each tab's queue lets one other tab take it over.
- During a composition the loop pauses. Anchors make that safe for any length of time.
- The ProseMirror document is only a rendering. Markup that the page does not know is never in a position to be lost by it.

## Wrong guesses

- We assumed that an edit's id names its first counter and that a run's numbers always rise with the counter. The id is the last
  counter, and a run typed before one's own text is numbered backwards. Hence `editStart` and its two cases.
- Bold and italic are both `emphasis`, and the peer removes marks by type. Removing one has to add the other again.
- A test expected a deleted column to vanish for everyone. It stays for whoever has the caret in it, by the same rule as a
  deleted paragraph, and that is right.

## What the randomized tests found

Every character that a test user types is unique, so a lost or doubled one can be named. One test holds the edits back and
checks that saving changes nothing on the page; the other runs three users through a partition and a crash.

- Text without a key event, as from an emoji picker, was dropped if it replaced a selection across blocks.
- A new table had no grid until it was saved, so Tab left it.
- Deleted content stayed on the page after the caret had left it, until the next edit arrived.
- Undo lost text after an undone split: see [editor-undo.md](editor-undo.md).

A screenshot found one more. Going to another section by Back, with the caret in the text, returned to the old section: the
page adopted the browser's selection again and followed it.
