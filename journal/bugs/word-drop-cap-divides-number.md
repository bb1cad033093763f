# A drop cap divided its number

- **Found by:** an independent tester (a model).
- **Symptom:** "250 bar" became the paragraphs "2" and "50 bar".
- **Cause:** Word stores the letter as a framed paragraph.
- **Fix:** It joins the next paragraph.
- **Test:** `WordConstructsTest.dropCapJoinsItsParagraph`.
