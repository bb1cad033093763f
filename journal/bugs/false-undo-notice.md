# A false notice after the undo of queued formatting

- **Showed as** "An undo in a tab that was closed did not take effect", although it did: format text while the peer does not answer, undo it, and reload.
- **Cause.** The notice followed every unsent undo in an adopted queue. An undo is lost only if the closed tab had saved an edit of its step. If the whole step is in the queue, the adopting tab saves it and then undoes it.
- **Fix.** The stored undo records whether its whole step is in the queue (`isGroupQueued`).
- **Test.** `queue.spec.ts`, "a notice says whether the queued undo…", for a queued and a saved step.
- **Why it stayed open.** The known issue had no steps. Over 1,000 sequences of formatting, typing and undo in one tab gave no such notice, because none reloaded the tab.
