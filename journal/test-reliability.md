# Tests on few or busy cores

## Problem

`bin/test` must pass on two cores, and a test that fails at random blocks every change.

## Results

One run each, on two cores of a shared machine.

| Competing busy loops | Tests | Result |
| --- | --- | --- |
| 0 | All, in 27 minutes | One browser test failed; see below. |
| 4 | The 298 Java tests of the peer, real processes and the benchmarks | All passed. |
| 14 | 232 of those, without the longest | Only `FaultRunTest` failed: four of seven heals took 10.0 to 12.2 s. |

`FaultRunTest` keeps the promised limit of 10 s, which includes the start of up to four JVMs. Its one round
without a restart took 1.6 s in that run.

## Faults found

| Symptom | Cause | Fix |
| --- | --- | --- |
| The random test with three users lost a pasted text. | An arrow key had selected a **Missing** line. The editor then had no caret, and ignored input. | Input goes to the preceding text. Ten further runs passed. |
| The random commands never ended (seed 207). | No command applies to a section that has only its title left. | The test then starts a new section. |
| They expected a block to be deleted that stayed (browser, seed 210). | A colleague had moved it to its own position, so the test could not see that the page lacked the move. The deletion rightly kept it. | A temporary paragraph shows when the page has the move. |
| The test with three users reported a lost character that was in a title (seed 153). | Its observer missed deferred keys that continue an undo step. | It observes each stored input. |
| The tests' JVM did not exit within 30 s. | `Process.onExit` on a process that has already exited polls its id. The thread dump showed that poll, so the id had been reused. `keel cluster` had the same call. | Only a live process is waited for. |
| The tests of a catch-up during a word waited in vain for its merge (2 of 10 runs). | A fast machine saved the 401 edits within 2 s. They then count as live edits, which a burst rightly defers. | The edits span at least 2.5 s. |
| After that catch-up, "125" and Enter had no conflict with "346". | The expectation held for one order of device ids, and the fixture now gives the other. There the paragraph break separates the two numbers. | Both orders run, and each case also asserts the shown text. |
| After that catch-up, "125" and Enter had a conflict in some runs only: in 1 of 6, and in 24 of 24 on a busier machine. | Authors merge as live typists if their edits are at most 10 s apart, and the set-up took about that long. | The edits span 10.5 s, and both orders of device ids expect the conflict. |
| The 500 random commands took up to 90 of their 180 s. | Playwright searches all earlier steps for each `expect`, which took 15 s of CPU time for 2,700 calls and their polls. The rest is 8,900 requests in sequence. | The waits and comparisons of the loop make no step unless they fail. |
