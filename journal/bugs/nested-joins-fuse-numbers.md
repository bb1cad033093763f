# Nested offline joins fused two numbers

- **Found by:** an independent tester (a model).
- **Symptom:** "size 12" and "50 Nm", which two authors had joined to one paragraph, became "size 1250 Nm" with no conflict.
- **Cause:** Two texts are adjacent in a version if it has the join of each. A head that had not seen a join gets the joiner's version of that family, which has the inner joins. So one author's version seemed to have the other's innermost text directly before her own.
- **Fix:** From format 5 on, the version needs every join between the earlier text and the common target.
- **Test:** `NestedJoinPropertiesTest`.
