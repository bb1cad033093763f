# Edits that follow a lost edit do not reach a complete peer

**Found by** an independent storage tester (a model), on real peers. **Open.**

**How it showed.** Under format 2, a join lost its source, with one unsent edit E, for good. Two peers became provisional, while a laptop was offline.
After the upgrade the laptop received none of their later edits. Format 2 had delivered them by making the laptop provisional too.

**Cause.** The group's version includes E, but no disk has E or all of its effects. Each later edit F was made in a state that included E.

**Why no fix keeps the rule that one version has one state.** A laptop that has applied F either counts E in its version or does not.

- If it does, it needs the effects of E. Two edits that differ only in what they did to a deleted node leave the same data on all surviving
  peers, but have different states. So the laptop would guess, or become incomplete.
- If it does not, F must be independent of E. Edits carry no dependency list, and F may name a node or a character that E created. For such an F there is no state to compute.
  Repeating its effect as a new edit would apply it twice on the peers that have F.

Declaring one provisional state to be the truth fails too: no peer can know that the source, or a backup of it, will never return.

Showing F without E also breaks P3. `IncompleteGroupTest.textThatTheLostSourceWroteAndDeletedIsOnNoSurvivingDisk` shows that the effects are gone:
E has 100,000 random bytes, and the whole surviving directory is smaller.

**What changed.** The note of an incomplete peer now names this consequence, and `docs/repair.md` gives the steps for the laptop.
The laptop's own status still gives no reason.

**Test,** expected to fail: `IncompleteGroupTest.completePeerIsOfferedTheEditsOfAnIncompletePeer`.

**Confirmed by a second reader (a model).** The interrupted join brought neither E nor the memory area, which holds what E did to deleted nodes, so no surviving disk can supply the state after E.
The later edits are not lost: the incomplete peers show and export them, and `StateRebuilder.addNote` reports there that they are not delivered.
