# An insert in a retained section lost its successor

- **Found by:** 50,000 `structure` histories from seed 200,000,000, with each clock. Both had one violation, seed 200011490.
- **Symptom:** A split separated a new step from the step after it, with no conflict, once the section's deletion was undone.
- **Cause:** In a retained section, the insert named the next child as its successor, even a hidden one.
- **Fix:** It names the next visible child. The same histories then had no violation with either clock.
