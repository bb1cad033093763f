# Changed reused content and shortened paragraphs had no change bar

- **Found by:** an independent API tester (a model).
- **Symptom:** A reused warning printed 35 Nm for 50 Nm without a bar. So did a paragraph whose second half had been moved away.
- **Cause:** Bars marked only the nodes that a change named.
- **Fix:** `PrintedDifferences` compares what each node prints in the two states.
- **Test:** `PrintedTextApiTest.changedReusedContentHasChangeBarsAndIsFoundAtOnce` and
  `ChangeListingApiTest.paragraphThatLostAPartHasAChangeBar`.
- **Cost and remainder:** An export with bars walks the manual once more. A reference or footnote whose number has changed gets a
  bar.
