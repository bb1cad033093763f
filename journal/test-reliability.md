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
| The tests' JVM did not exit within 30 s. | `Process.onExit` on a process that has already exited polls its id. The thread dump showed that poll, so the id had been reused. `keel cluster` had the same call. | Only a live process is waited for. |
