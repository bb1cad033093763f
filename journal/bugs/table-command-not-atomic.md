# A stop during the deletion of a long column left part of it

- **Found by:** a reader of the docs (a model): an error is promised to change nothing.
- **Cause:** A command was saved as edits of 256 operations, so that other saves could run between them. Each of those
  edits also registered a replica listener that was never removed.
- **Fix:** Only the pins, which change no grid, are saved in parts. The code that completed a partial command is gone.
- **Test:** `StorageFaultTest.interruptedDeletionOfALongColumnIsAtomic`. `InterruptedTableCommandTest` cut the log in the second edit;
  it now cuts the only one, and also requires the whole column after the restart.
- **Cost:** Other saves wait for the whole edit.
