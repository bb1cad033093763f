# On Windows, one elevated run locked the user out of the data directory

- **Found by:** an independent reviewer of the code (a model).
- **Symptom:** By reading: every later normal start is denied access to `manifest`.
- **Cause:** The access lists named only the owner of a new file, which for an elevated process is the group Administrators.
- **Fix:** If that owner is a group, the lists name the process's user and the users who already have write access to the
  directory. If that user cannot be looked up, they stay unchanged.
- **Test:** `OwnerOnlyAccessTest`.
- **Cost and limits:** Windows has not been run.
