# The view of a section printed "Approved" above an outdated value of a key

- **Found by:** an independent tester (a model).
- **Symptom:** It showed 95 Nm for as long as no other request rebuilt the index; 50 Nm had been approved.
- **Cause:** The text came from the cached index of targets, and the status from a current one.
- **Fix:** The view builds a current index if the cached one is older and the section has an imported reference.
- **Test:** `KeyIndexApiTest.sectionViewHasTheCurrentDefinition`.
