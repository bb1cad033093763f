# A saved import was reported as failed

- **Found by:** an independent tester of the formats (a model).
- **Symptom:** `keel import` failed with "Unexpected end of file" when the peer died after the save, and its repetition doubled
  the chapter. A retry of `POST /import` got 400 once its target or file was gone.
- **Cause:** Commands sent no idempotency key, and `ImportResource` looked the key up last.
- **Fix:** Every POST of a command has a key, and is repeated for 15 s while its outcome is unknown. After that the message says
  that it may have taken effect. The resource looks the key up first. The deletion of the staged file can no longer fail the
  command.
- **Test:** `CommandTargetTest` and `RepeatedRequestTest.importNeedsNeitherItsFileNorItsTargetAgain`.
