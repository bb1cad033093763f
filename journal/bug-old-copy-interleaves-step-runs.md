# Two copies of one directory interleaved their steps

- **Found by:** an independent fault tester (a model).
- **Symptom:** Steps written at one index merged as "B1 A1 A2 A3 B2 B3".
- **Cause:** A site extended a run in both directions on one level, and one device's later site encloses the keys of its earlier
  one.
- **Fix:** A run that changes direction goes one level down.
- **Test:** `InterleavingPropertiesTest.runsOfCopiesOfOneDeviceStayWhole`.
- **Cost and limits:** One more segment at each change of direction.
- **Open:** A copy that restarts within its run can still enclose the run of another copy. Going one level down at each restart
  would lengthen keys without bound.
