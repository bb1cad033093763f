# A change bar quoted another hull's deleted step without its mark

- **Found by:** an independent tester (a model).
- **Symptom:** “[Deleted: “Set the nozzle to 11 bar.”]” stood in a copy that never had it.
- **Cause:** The quotation had no conditions.
- **Fix:** It has those of the deleted node and of the quoted text.
- **Test:** `HullFilterTest.changeBarQuotesADeletedStepWithItsCondition`.
