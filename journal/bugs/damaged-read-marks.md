# A flipped bit in `read-marks` hid unread changes

- **Found by:** an independent API tester (a model).
- **Symptom:** `/changes` was empty and complete.
- **Cause:** The file had no checksum, and an unparsable one meant that everything was read.
- **Fix:** Its format 2 has two copies with checksums; format 1 is read and rewritten. If both are damaged, everything is unread.
- **Test:** `ChangeListingApiTest.damagedReadMarksHideNoChange`.
