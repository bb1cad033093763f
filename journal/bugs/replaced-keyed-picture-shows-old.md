# Replaced keyed picture shows old

- **Found by** an independent formats tester (a model).
- **Showed as** the old drawing after a DITA picture with a key was replaced.
- **Cause.** The key took precedence over the `blob`.
- **Fix.** A `blob` that is not the imported fallback overrides the key, and the export drops `keyref`. An earlier release
  recorded no fallback, so there a `blob` that is not the initial value does.
- **Test.** `ReuseTest.replacedPictureOverridesItsKey`, `replacedPictureOverridesTheKeyThatAnEarlierReleaseImported`.
