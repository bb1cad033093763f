# A demotion voided an approval that its peer acknowledged meanwhile

- **Found by:** an independent tester (a model), from the code.
- **Symptom:** The approval got status 200, and was without effect.
- **Cause:** Both are signed on a worker. The demotion started again only after a new grant, not after a new decision, and the approval did not check its role again.
- **Fix:** A grant or enrolment starts again after a new decision too. Each edit of a decision is authorized when it is saved.
- **Test:** `ApprovalsApiTest.approvalThatOverlapsADemotionOnItsPeerIsRefusedOrInEffect`.
