# Two DocBook exports were invalid

- **Found by** an independent formats tester (a model).
- **Showed as** DTD errors for an edited DocBook 4.1.2 manual, and two titles after a rename of an `info`.
- **Cause.** The repair follows 4.5, but the export kept the DOCTYPE. Every label became a `title`.
- **Fix.** The export declares 4.5, which accepts the older documents. That avoids packaging four more schemas. The label of
  metadata becomes a `bibliomisc`.
- **Test.** `DocBookValidityTest.editedManualOfAnOlderDocBookIsValidUnderItsOwnDtd`, `relabeledInfoIsExportedAsValidDocBook`.
- **Cost and limits.** An unedited manual gets the newer DOCTYPE too.
