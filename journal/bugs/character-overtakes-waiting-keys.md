# A character overtook the keys that waited before it

- **Found by:** an independent tester (a model).
- **Symptom:** With two steps selected and a slow peer, Ctrl+B, End and " Now" replaced both steps.
- **Cause:** For a selection across fields, ProseMirror types at `keypress`, which precedes the `beforeinput` that defers a key.
- **Fix:** Such a `keypress` is deferred too.
- **Test:** `typing-bursts.spec.ts`, "a character waits behind the keys".
