# A note demoted a Word warning

- **Found by:** an independent tester (a model), who read the fixes of this release.
- **Symptom:** A paragraph in the style Danger that began "Merk:", and a danger's box with a "Note:" line, became notes, which a hull filter omits.
- **Cause:** A known word always overrode the style, and the first one in a box gave its type.
- **Fix:** A note gives its type only to a box that it starts, and to no paragraph in a warning's style.
- **Test:** `WordWarningsTest.signalWordDoesNotDemoteAStyle`, `noteWithinABoxDoesNotDemoteIt`.
