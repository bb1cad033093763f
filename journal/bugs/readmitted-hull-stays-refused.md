# A hull that a file had readmitted still asked for an invitation

- **Found by:** an independent tester (a model).
- **Symptom:** Its status said that it was refused, and `keel invite` failed.
- **Cause:** Only a link cleared the last refusal.
- **Fix:** An import that brings the current secret clears it too.
- **Test:** The scenario `admin/readmitted_hull_stays_refused`.
