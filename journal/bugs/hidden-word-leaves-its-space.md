# A hidden word left its space in the paragraph

- **Found by:** the upgrade under load, in 43 of 991 reads of a page. It was a regression of the sentence rule.
- **Symptom:** One author appends "[1] " to "50 Nm. " while another changes that sentence. The conflict hid "[1]", and showed two spaces.
- **Cause:** A new space counted as a sentence boundary if any version had a stop before it, also a version without that space.
- **Fix:** The stop must be in a version that has the space.
- **Test:** Random splits, joins and insertions failed in 617 of 6,000 histories before, and in 0 of the first 1,500 after. `ParagraphSpacingTest` is a shorter form.
  The intention checker compares words, so it had not noticed.
