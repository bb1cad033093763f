# A text that kept changing was merged on the thread that saves

- **Found by** a developer (a model), and listed as a known issue.
- **Showed as** a delay of all saves for the time of one costly merge, if remote edits changed the text during three merges on a worker.
  So did an edit that set an attribute of such a paragraph before its splice.
- **Cause.** A worker's result is valid only for the entries that it read, and nothing kept them from changing.
- **Fix.** After two outdated merges, remote edits wait for that request. Labels and attributes no longer invalidate a result.
- **Test.** `LongRequestTest`, `SlowPeerTest` and `SharedMergeTest`.
- **Cost.** The peer then neither merges nor relays remote edits, for as long as the event loop was blocked before, plus the end of running compositions.
