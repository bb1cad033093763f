# Damage to a mapped block was read as content

- **Found by:** an independent API tester (a model).
- **Symptom:** The export of a release had 70 Nm for 50 Nm, with status 200.
- **Cause:** A mapped block was checked once. A first fix repeated that each second, which left a window.
- **Fix:** Each lookup copies its block and checks the copy.
- **Test:** `StateCacheTest.damageToAnOpenStateIsNoticedAtOnce`.
- **Cost:** On a busy machine, a random lookup in a 49 MB table took 1.4 to 1.7 µs, against 0.4 to 1.0 µs (3 alternating runs). Two peers healed 20,000 against 60,000 attribute edits of 400,000 nodes in 0.56 to 0.69 s, against 0.50 to 0.59 s; the later build also has other fixes.
