# An incomplete peer never started again after one flipped bit

**Found by** an independent storage tester (a model), on real peers. It was a regression of [removing the guessed states](guessed-state-after-interrupted-join.md).

**How it showed.** Under format 2, a join lost its source for good, and two peers became provisional. After the upgrade, a flipped bit in a table
made one of them set its manual aside and wait for a join, which the other did not serve.

**Cause.** The tables of an incomplete state cannot be replayed, because an edit exists nowhere, nor fetched, because such a state is never sent.

**Fix.** `BitErrorCorrector` locates one flipped bit in each block, header or footer from its CRC-32C, so the peer gets its own bytes back.
Wider damage of a 4 KB block has the syndrome of one bit with a probability of 2^15 / 2^32. The tree hash is checked afterwards, if the peer has a memory area.

**Still open: a table that is destroyed with [its spare](destroyed-table-hides-joiners-edits.md).** Its content then exists only as another peer's incomplete state. Format 2 guessed separately on each peer, so that
state may differ from the lost one at the same version. Sending it would break the rule that no peer sends or adopts a state that lacks effects of its edits,
so that design was rejected, and not built. The saved edits stay in `salvage-` files, and the repair's note says how to apply them to a backup of another peer.

**Tests.** `IncompleteGroupTest`: a flipped bit at every offset (failed before), two bits, the backup, and `lostTableIsFetchedFromAColleague`, which is expected to fail.

**A second reader (a model) could not confirm that the information is gone.** The colleague has the content, and no redesign was built: a join that is marked incomplete would do what the restored backup does.
That reader did confirm that the case is reported and recoverable: `Repair.repairManual` writes the note with the steps, the peer shows no manual rather than a wrong one, and `IncompleteGroupTest` follows those steps.
