# The upgrade from 0.1.0 under load still fails at times (open)

- **Found by** `keel-check run --peers 4 --nodes 10000 --rounds 2 --upgrade-from`. A seed does not fix the timing.
- **Showed:** seed 9 had two paragraphs in the wrong order after splits, joins and undos. Two runs before the last
  [text fix](bug-upgrade-fuses-numbers.md) had an extra space in some exports.
- **Cause:** not diagnosed. The order may be one of the faults of overlapping joins that need no upgrade.
- **Test:** none, and no fix has been tried.
