# A comparison named the authors of another change

- **Found by:** an independent tester (a model).
- **Symptom:** A value that Ben changed was credited to "Ben · Cho" if Cho had moved its paragraph, and to nobody after a split. From a newer state to an older one it named nobody, and listed "layout changed" for unchanged cells.
- **Cause:** The authors were those of the whole node, in one direction. Only an added column pin was ignored, not a missing one.
- **Fix:** Each kind of change looks up its own ids, in both states, and a text includes its split-off parts. Pins are ignored in both directions.
- **Test:** `ChangeDescriptionApiTest.eachChangeOfANodeNamesOnlyItsOwnAuthorInBothDirections`, and two more tests there.
