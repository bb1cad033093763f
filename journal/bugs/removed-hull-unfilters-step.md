# Removing a hull put its steps into every copy

- **Found by:** an independent tester (a model).
- **Symptom:** A step for H-101 and H-102 appeared in the copy of H-103.
- **Cause:** A condition with an unlisted value is no hull condition, and a removal left no trace.
- **Fix:** The hull's attribute gets the value `removed`, and the name still counts in conditions. Refusing the removal would not hold against a concurrent mark.
- **Test:** `WarningAndHullPropertiesTest`. `HullApiTest` had expected the removed hull's section in another hull's search, and now expects the exact hits without it.
- **Cost:** A hull that an earlier release removed must be added and removed again.
