# A publisher could sign an approval as someone else

- **Found by:** an independent tester (a model).
- **Symptom:** A publisher issued a new code for an approver, enrolled with it and approved. The sheet read "Approved by Ben Holm".
- **Cause:** Whoever issues a code knows its secret, and no status named that person.
- **Fix:** The status adds "(code reissued by Ada Berg)" when the key derives from a replacement code of a publisher. A refusal was rejected: removing the role, issuing the code and restoring the role bypasses it. A publisher who keeps the first code of a person whom they added is not detected, since that would label every approval of such a person.
- **Test:** `ApprovalsApiTest.approvalUnderACodeThatAPublisherReissuedNamesThatPublisher`.
