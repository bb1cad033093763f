# A warning that only one hull's key supplied was not hashed for subsections

- **Found by:** the seeded test, before the change was released.
- **Symptom:** An edit of that warning left a subsection approved.
- **Cause:** The first version of the hull lines read the hulls only if the section itself had a reference.
- **Fix:** They are also read after a key in an enclosing section.
- **Test:** `ExportedApprovalTest`, seed 7.
