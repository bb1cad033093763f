# A colleague saw half of a number in a title

- **Found by:** the model that built bursts of typing.
- **Symptom:** "Pumps 1250" appeared on other peers as "Pumps 1" and "Pumps 12".
- **Cause:** A key in a title ended the burst.
- **Fix:** It starts a burst that withholds its words. That holds no node: a concurrent title is a conflict, whose sides are whole.
- **Test:** "a title shows no part of a number to a colleague" in `typing-bursts.spec.ts`.
