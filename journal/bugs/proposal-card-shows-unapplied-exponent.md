# A proposal's card showed an exponent that Apply did not save

- **Found by:** an independent tester (a model).
- **Symptom:** For "2 x 10⁵ Pa" with " then at 3 x 105 Pa" appended, the card showed "3 x 10^5 Pa", and Apply saved "3 x 105 Pa".
- **Cause:** The card gave each word of the replacement the printed form of any equal word of the quote.
- **Fix:** Only the unchanged words at the two ends, whose marks the peer keeps, have their printed form.
- **Test:** `comment-input.spec.ts`, "a proposal shows an exponent only where Apply keeps it".
