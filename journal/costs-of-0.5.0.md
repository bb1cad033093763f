# What the fixes of 0.5.0 cost, and what they left

By the models that made the fixes. A cost without a figure was not measured, and the figures are from a heavily loaded machine.

## Links

Costs:

- An idle ship costs 8.3 MB a day in simulation instead of 4.1, without TCP's acknowledgements. The "9 MB" of real peers in known-issues.md and performance.md is from 0.4.0, and was not measured again.
- A simulated heal of 50 + 50 peers took 2.9 s instead of 2.3 (one seed). Live bytes are unchanged.
- The protocol has one more message (`REACHABLE`), and the file `peers` is version 4, which 0.4.0 ignores with a warning.
- A far joiner whose disk was full may resume up to about a minute after space is freed.

Left:

- The new message changes every simulator seed's schedule. The pinned seeds of `SimulationTest` (420007562, 420019317, 430013503, 430043586) pass with it even without the storage fixes, so they no longer guard anything.
- `BlobExchangeTest.newBlobsSlowAHealOnSharedWifiByLessThanATenth[crew]` has about as much noise as margin; it failed on an intermediate version (3112 against 3088).
- The Windows and macOS variants of the lock probe, `setsid` and `uninstall` have never run there.

## Storage

Costs:

- Each sync of received edits, about one a second, also syncs and renames the mirror: two more `fsync` calls. A disk with room for only one copy refuses the edit until there is space. Not benchmarked.
- Format 5: an optional second id in `manifest`; a step for each skipped node in an undo; the empty files `backup-N` and `device-ID.retired` or `.original`; a picture count in the report of an exchange file.
- A release behind a history gap is replayed in the peer's process. A gap without a composition that lasts a minute keeps one more copy of the live tables.

Left:

- Transfer a stored release to a peer that cannot rebuild it.
- Correct one flipped bit in a log record, as in a table, for a mirror whose log was overwritten.
- A backup that lacks all its `access` files verifies and restores without the revocation (not tried).

## Copies and salvage

Costs:

- A directory that loses its `device.key` also loses its idempotency keys and undo if it has run as a copy, was moved to another disk, or its host was renamed.
- A retry whose key was lost is not listed as `repeated_request` if a descendant of its first insert has changed since.
- An exchange import waits for a burst of typing in a node that it changes.

Left:

- A copy that has never run counts as a renamed directory if its host has the original's name and lacks the original's path.
- The first side of a `repeated_request` for a lost key has `action: "edit"` with a node id as its `entry`.

## Typing

Costs:

- The last word reaches colleagues about 5.5 s late. People who share a sentence with a digit get about twice as many conflicts (the prototype's figure), and Enter no longer moves a line that two people type before one paragraph.
- An API client's edit waits behind an unfinished word on its peer, and a deferred edit delays all later remote edits on that peer (by up to 6.5 s and one word; the peer's own limit is 60 s).
- On a page with a colleague, the first key after a caret movement waits for one request and one read, at most 2 s; for another tab's word, at most 27 s.
- A typing editor sends 4 small requests a second. No format or protocol changed. New routes: `PUT` and `DELETE /bursts/{id}`.

Left:

- A catch-up that arrives as a composition, and an API client on the same peer, are merged inside a word. The keys then continue their own version by their cursor; Enter or undo in such a hidden word is untested.
- Titles are in no burst.
- The simulator and the fault runs have no bursts; `TypingBurstApiTest` covers relaying, serving and the leak to a joiner on real peers.
- The hidden side's shorter word is in `SideRanges.updateSide` (core; not traced further). The editor no longer sends the edit that triggered it.
- Two tabs of one peer that start to type before either has seen the other's caret or edit do not take turns in that first burst. To try: `isContended` for any overlapping burst in `TypingBursts.requestNodes`.

## Merge rules

Costs:

- A change or undo of an attribute writes one more entry. An edit that positions a node under a hull mark writes one record; marking a subtree, or moving it under other marks, reads it once.
- In a marked chapter of 21,000 nodes, the listing of conflicts after a section move takes 45 ms instead of 20 ms (journal/conditions.md).
- More conflicts: inserts and moves under a concurrent hull mark, and changes on both sides of a common abbreviation that does end a sentence ("5 min. Open").

Left:

- The intention checker has not run 50,000 histories of each workload on these rules.

## Undo and delayed requests

Costs:

- Format 5 has one more kind of entry. An undo writes one for each target, delete marker or boundary that it removes; a node keeps 8.
- A delayed deletion whose subtree has an unseen change reads that subtree once more.
- More undos are skipped: a row move whose merged cell has changed in either row, and a break whose own deletion stays.

Left:

- The remaining differences between a delayed and an offline edit are in journal/withdrawals.md.

## Joins

Costs:

- A join of two nodes whose attributes differ stores one more entry for each such attribute. No new entry kind.

Left:

- Read, not run: a `restore` that copies a mark onto the separated text has no inverse for that copy, so its undo does not bring back the text's own mark.

## Clipboard

Costs:

- While the peer is stopped, a key that needs the row beyond the loaded window is refused.
- A selection that reaches beyond the loaded rows cannot be formatted, moved or deleted as rows; before, only a part of it was changed.
- A pasted HTML table whose first row is short in its source is also aligned to the right, with a notice.
- An element that only bold, italic or underline separates from its neighbour is now printed with the same space or separator as without that format.

Left:

- A cut step that is pasted into a list with another kind of item is still copied; a notice says that references stay with the original.
- The id of a cut cell stays if the cell is pasted on another page or over a cell with an id (with a notice), or outside a table (without one).
- Word's "3.2.1" list numbers become their last part. A heading in a partly loaded section does not take the text that follows it.
- Pasted HTML lines with an empty line between every two of them are read as adjacent rows.

## Contended paragraphs

Costs:

- No format or protocol change. Up to 6 more threads (`keel-read`, `keel-merge`), which end when idle.
- Heap: about 20 MB of shared merges at most, and the decoded entries of up to 8 records above 32 KB.
- A remote edit whose text merge exceeds about 100 ms makes open editors read their page again.
- The hash of the shown content is not computed during a catch-up, and waits ten times its own duration.

Left:

- Cost 2: a bulk merge still encodes a contended record twice, and copies its entries for each step.
- An update of the conflict index is not cancelled (it is shared), and no test counts the work of a history page.

## Warnings and hulls

Costs:

- The view of a section also reads what precedes it directly in its ancestors (not timed). In doubt, content is a warning, so "WARNING LAMP IS LIT" is kept with its mark and repeated before later sections.
- A removed hull is `keel-hull-NAME="removed"`. `GET /nodes/{id}/hulls` has the new field `startsStep`. A hull's DITA and S1000D have empty placeholders for omitted sections, tables and figures.

Left:

- Not tried: the editable page of a section does not repeat its chapter's warnings (the release and hull views do). `pdf.Element.isWarning` keeps only typed warnings and cautions on their step's sheet. JSON Lines of a part has no preceding warnings (documented).
- A reused cell's span is copied only for `conref`, on import. S1000D substeps read 1.a in a DocBook or DITA export. Change bars do not mark a repeated warning of an enclosing section.

## Approvals and people

Costs:

- Not measured. In a manual with hulls, a section with a reference is read once more for each hull when its status is computed.
- `GET /sections/{id}` with imported references rebuilds the index of targets after each edit (the status did already, in a manual with people).
- One more key lookup for each keyed edit in a manual without people. Format 5: a decision signs its title; comments, replies and a release with a slow clock store one more field.

Left:

- Read, not run: `new EditSubmissionResource(context)` in the revert and replacement handlers adds a replica listener for each request, and never removes it.

## Heal speed, and the later fixes

These supersede the items above on the listener, titles and tabs in bursts, the hidden side's shorter word, the copy that has never run, and the double encoding of a contended record.

Costs:

- A receiver at 1,000 edits a second uses 26% of a core instead of 21 ([runs](where-the-time-goes-0.5.0.md#old-against-new-on-one-machine)).
- The ahead-of-time cache has 72 MB instead of 57, and 2 to 12 MB more are resident. A new peer that is saturated with saves was 12% slower (one run).
- Composing takes 2 to 6% more CPU time for 60,000 edits, and 12 to 20% for 400. Each edit is composed about twice more in the background (0.5% of a core, calculated).
- In a heal, a Wi-Fi's queue may reach 150 ms instead of 50, and a change of source can lose 1.5 MB.
- Encoding a contended record takes up to 5 times as long, but only at a checkpoint. An incomplete side can list fewer words, so its conflict can get another id.
- The stored conflict index has 9.3 MB after 10,000,000 edits, and adds one `fsync` to a checkpoint. During a catch-up an editor shows the earlier count.
- A receipt has 256 more bytes in a manual with over 2,048 sites. The file `receipts` is version 3, and `copy-id` version 2.
- A release, check, exchange file, join or stop waits about 5.5 s after the last key on its peer.
- More conflicts: typing or a new row under a concurrent hull mark. More skipped undos: those of a merged cell's shape after any change of that cell.

Left:

- The intention checker ran about 750,000 histories while the rules changed, and 6,000 for each of nine workloads on nearly the final ones. It found about eight more seeds of an invented word or sentence in a listed side
  (91002991 `characters`, 91000089 `sentences`, 91001189 `traced_characters`), which are not diagnosed.
- `SimulationTest` required each rare branch within 600 seeds, which one that 16 of 4,200 seeds reach misses a tenth of the time. It now adds up to 1,800 seeds until all are reached, and each must pass.
- These replaced tests have had no second check: that one, `SymbolCoderTest` in place of `RangeCoderTest`, and the catch-up cases of `typing-bursts.spec.ts`.
  A second reader (a model) found the test of a revived paragraph weaker: it accepts that an undone word stays shown, with a conflict.

## The last fixes

These supersede the items above on a backup without `access` files, an idle ship's bytes, and change bars of a repeated warning.

Costs:

- Under hull marks, a save takes 160 µs instead of 153, the conflict list after a heal 1.5 s instead of 1.4, and marking a chapter of 20,000 nodes again 22 ms instead of 3. Moves out of a concurrently marked section are conflicts.
- A trimmed composition has 11 more bytes for each site. A release that lacks one of its edits waits for the history. History or a joiner sometimes waits for a merge of all live tables.
- In a group of over 20, a returning peer that cannot dial is probed about twice a second by the whole group, instead of once a second by each peer. For 3 s after a large change of the tree, fewer near members are probed, and a far link may wait 4.5 s instead of 1.5.
- An idle ship with real peers cost 13 to 18 MB a day, in five periods of 70 s.
- `keel verify` reads the archive twice. After a revocation, a peer without a link counts all its device's edits as unsent until its next link.
- A key in a table carries the page's version. A run of typing makes up to one more request for the approval status.
- Format 5: optional dependencies in a composition's header, a record for a reported gap in an exchange file, and up to two more entries in the undo of a restore.

Withdrawn, because a tester showed worse faults than the one that was fixed:

- [Merging a deferred edit during a deletion](bugs/deletion-defers-edits.md).
- [Saving again the edits that follow a lost one](bugs/salvage-stops-at-gap-of-own-site.md).

## Leads of independent testers

Independent testers (models) saw these once or read them from the code, and none has a test.

- Simulator seed 550000002 failed once, before the new rule for links: a joiner in another site had no manual after 10 s.
- A splice with neither `revision` nor `marks` is refused whenever another author has marked a part of its number, even directly after a read.
- `keel revoke` is not refused on an excluded device, and `keel stop` misses a join page whose `lock` was replaced.
- After "WARNING: …:", two labelled lists are one warning, but an exported section repeats only the first.
- A hull filter omits a list titled WARNING, a `literallayout` that starts with "WARNING:", and a `variablelist` that a warning introduces.
