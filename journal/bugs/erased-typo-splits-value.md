# An erased typo left a digit outside its value

- **Found by** an independent tester of recent fixes (a model).
- **Showed as** "150" on the page but "50" in each reuse, after the keys 1, q and Backspace before a reused 50.
- **Cause.** `excludePrefix` took the digit out of the marks at the letter, and nothing reversed that.
- **Fix.** A deletion that restores the text and the caret from before the exclusion restores the marks too.
- **Test.** `imported-markup.spec.ts`, "a digit before a reused value joins it after a typo is erased".
