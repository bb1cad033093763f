# An edit of 0.3.0 with a crafted author shows as verified (open)

- **Found by:** an independent tester (a model).
- **Cause:** 0.3.0 saves any `author`, also one with the separators that 0.4.0 reserves. An edit has no format version, so its bytes equal those of a signed-in edit of 0.4.0.
- **Not fixed:** For a key of 0.4.0 no rule can tell the two apart. For a newer key, a flag in the key's statement and in each edit could; that was reasoned, and not built.
  Release markers and comments copy the author as a string, so they would need the flag too. Edits are unsigned, so whoever can write a data directory could still set it.
- **Test:** `UnverifiedAuthorsApiTest.authorThatAnEarlierReleaseSavedUnfilteredIsUnverified` is expected to fail.
