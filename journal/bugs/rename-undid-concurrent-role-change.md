# A rename and a concurrent change of roles cancelled each other

- **Found by:** an independent tester (a model).
- **Symptom:** Both acknowledged changes were lost, and the approvals signed under the new role were void.
- **Cause:** A grant repeats the fields that it leaves alone, and the merge read the repeated roles as a demotion and the repeated name as a rename.
- **Fix:** `GrantHistory` derives what each grant changed from the grants that it replaces, so stored grants need no new field. Name and roles merge separately. A grant that changes nothing still confirms its roles.
- **Test:** `PeopleTest.renamesOnOneSiteAndRoleChangesOnAnotherAllTakeEffect`, seeded.
