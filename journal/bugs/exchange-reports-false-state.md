# Three false reports around exchange files

An independent tester (a model) found each by reading the code.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A refused file advanced its writer's *last seen*, by which a publisher decides that a laptop's work has arrived. | The sighting was recorded before the merge. | It follows the durable merge. | `ExchangeFileTest.refusedFileIsNoSightingOfItsWriter` |
| A writer with a history gap omitted the pictures of new edits, and warned only of history. | For a recipient with only a receipt, it found the pictures in the history that it wrote. | Such a writer sends every picture. | `ExchangeFileTest.writerWithoutTheHistorySendsThePicturesOfItsState` |
| After one file from a clock that was ahead, and a restore of that device, every file for it was refused until that date. | The report with the latest date counted. | A stored report's date is limited to that of its import, and a receipt from the future does not outrank it. | `PartStoreTest.reportOfAClockThatWasAheadYieldsToALaterOne` |

Each fix can only make a file larger. `ExchangeFileTest.writerWaitsForTheEndOfAWord` was added for a rule that had no test.
