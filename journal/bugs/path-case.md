# Paths that differ only in case lost a warning or a picture

- **Found by:** an independent reviewer of the code (a model).
- **Symptom:** On Windows, `conref="Warnings.dita"` imports `warnings.dita`, but the warning prints as missing. Two pictures of a
  ZIP export whose paths differ in case are extracted to one file.
- **Cause:** Files were stored under their real path while references kept their spelling. The export compared paths exactly.
- **Fix:** The import rewrites such a reference to the real path. The export ignores case, and gives the second picture another
  name.
- **Test:** `PathCaseTest`, with a symbolic link in place of NTFS.
