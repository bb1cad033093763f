# Steps and the label of a picture became warnings

- **Found by:** an independent tester (a model), who read the fixes of this release.
- **Symptom:** Shaded steps moved into the warning before them, and the text box "Warning lamp" governed its chapter.
- **Cause:** Any list that began in a box was its own, and any first word gave its level.
- **Fix:** A list that continues outside is not the box's. A short text box needs a signal word by the rule for paragraphs.
- **Test:** `WordWarningsTest.stepsThatContinueOutsideABoxAreNoPartOfIt`, `labelOfAPictureIsNoWarning`.
