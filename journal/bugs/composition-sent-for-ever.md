# A peer sent one composition for ever, and nothing after it

**Found by** the simulator, in 1 of 30,000 seeds.

**Cause.** A composition was matched to its gap by file name alone. One that lacked part of the gap, as a file of another copy of the directory can, never got the reader past it.

**Fix.** It must hold all edits of the gap. Otherwise it counts as lost, and the state is sent.

**Test.** `OnlyCopyTest.compositionOfAnotherCopyIsNotSentForAGap`.
