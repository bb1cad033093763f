# A listing in a `textdata` file was imported empty

- **Found by:** an independent tester (a model).
- **Symptom:** Neither its text nor its name was shown or reported.
- **Cause:** No importer read `textdata`.
- **Fix:** It is read as a text include. An `entityref`, or one of an earlier import, shows its name.
- **Test:** `ReuseTest.listingHasTheTextOfItsDataFile`.
- **Cost:** A missing file now needs `--allow-missing`.
