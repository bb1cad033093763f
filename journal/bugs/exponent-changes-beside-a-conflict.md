# A number gains or loses an exponent beside a text conflict

- **Found by:** 50,000 histories of the intention checker's workload `exponents`, from seed 7,000,000. Four failed with live clocks, and three of those with offline ones. They fail on `3f73c9e1` too.
- **State:** Open. No fix has been tried, and the causes are read from the minimized histories.

| Seeds | How it shows | Likely cause |
| --- | --- | --- |
| 7034202, 7037364 | Someone chooses the side 3006 over 800⁶, edits the sentence again, and undoes the choice. The text has 300⁶, **with no conflict.** | The undo skips the digits that the later edit has touched, but restores the mark. |
| 7023113, 7028782 | Two people's edits each carry the same exponent, and the sentence gets a second conflict. One side has 7006 for 700⁶. | The merge of the sides keeps the mark only once. |

- **Test:** `ExponentSeedsTest` has each as an expected failure.
