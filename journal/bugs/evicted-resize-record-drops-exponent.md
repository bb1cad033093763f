# Typing a bold sentence removed a colleague's exponent

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** One author extended 10⁴ to 10⁴⁵ and typed a bold sentence in that paragraph. A concurrent correction to 20⁴ merged to 204.
- **Cause:** All marks of a text shared one limit of 32 resize records, so the bold keys evicted those of the exponent.
- **Fix:** A resize evicts only records of its own mark, and those whose mark no longer exists.
- **Test:** `MarkExtensionTest.resizesOfAnotherMarkKeepTheExponentOfAConcurrentCorrection`.
- **Cost:** Up to 32 records for each resized mark, instead of each text.
