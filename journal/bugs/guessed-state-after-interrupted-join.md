# An interrupted join corrupted every peer

**Found by** independent storage and history testers (models), on real peers, and by simulator seed 49514.

**How it showed.** A laptop left before its memory area arrived, and met a colleague who was behind. In four scripts, a saved "Torque 150 Nm" became
"Torque 10 Nm" everywhere, "75" became "7550", a deleted section vanished from its author's own peer, and two peers differed at one version.
In the seed, a joiner refused a paragraph join because it lacked a deleted node.

**Cause.** A joiner edited with only the live part. To deliver its edits it sent that part as if it were the whole state, and the receiver guessed
the rest. One version then had several states, and a guess could replace the truth. [The witness design](../join-witnesses.md) had rejected this on paper.

**Fix.** A join commits once, after the memory area. The guessing merge, the substitutes for lost nodes and the order of states by completeness
are deleted. A state is complete or it is not, only a directory of an earlier format can be incomplete, and it is never composed or served.
It is replaced by a complete checkpoint, or by the replay of its history if no peer is complete any more.

Rejected on paper: turning an incomplete directory into a second join. An offline laptop could not edit, and if all peers were
provisional, none would hold the manual. Also rejected: keeping the guessing merge to replay an old log. The start moves the edits behind
such a state to a salvage file instead.

**Tests.** `TransferTest.joinCountsOnlyOnceTheMemoryAreaIsDurable`, `CrashTest.joinsWholeManualOrNone`, and the two `incompleteState` tests of `CompositionTest`.
The simulator now requires every shown state to be complete and to equal the replay. Tests that asserted the guesses are deleted, and two
of `ScenarioTest` now require the memory area where they required its absence.
`InterruptedJoinUpgradeTest` and `ProvisionalLogTest` cover the directories of format 2. The directories that all four scripts corrupted
with the old build also healed under this one. Two scripts required a joiner without the memory area, and were rerun without that requirement.

**Cost.** The time from the start of a joiner to its first saved edit, after 10,000,000 edits (`benchmarks/scripts/history.sh`), with a memory area of 305 MB.
Three alternating runs, at a load average of 35 to 60 on 32 cores:

| Link | Before | After |
| --- | --- | --- |
| Loopback | 2.5, 2.8, 3.4 s | 5.1, 6.1, 6.8 s |
| 50 Mbit/s | 7.2, 8.7, 6.5 s | 61, 62, 61 s |

So a join grows with the memory area again, though not with the history. A joiner that is restarted also starts its download again.
