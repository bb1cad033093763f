# A whole state never crossed a link that was reset every 1.5 s

- **Found by:** an independent storage tester (a model).
- **Symptom:** A peer met a joiner without history, and had none of its edits after 60 s.
- **Cause:** The 2 s wait before a request for the whole state belonged to one connection. Composing the state also began again on each link.
- **Fix:** Both now belong to the other process, and outlive a link by up to 30 s.
- **Test:** `ImpairedNeighborTest.wholeStateCrossesALinkThatIsResetEvery1500Millis`.
