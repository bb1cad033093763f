# A hull's download was named after another hull's step

- **Found by:** an independent tester (a model).
- **Symptom:** The file name had that step's value.
- **Cause:** An untitled procedure is named by its first step, without the filter.
- **Fix:** For a hull, it is named by its section.
- **Test:** `hulls.spec.ts`.
