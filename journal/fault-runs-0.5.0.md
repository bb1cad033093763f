# Fault runs of 0.5.0

## Questions for separate machines

1,000 peers need about 200 GB and 400 cores, so one machine cannot answer these:

1. Do 1,000 peers in two sites keep every promise through the faults of [Measuring sites](sites-measurement.md#faults-on-1000-peers-both-runs-failed), at 100 edits a second and 300 during faults?
2. At 500 and 1,500 edits a second, does the backlog shrink from the end of the load, and is every acknowledged edit in the final export?
3. After the fix for [small compositions](bugs/small-compositions-overload-1000-peers.md), do repeated heals of 60,000 edits still overload them?
4. Does the fault run of 150 peers on shared Wi-Fi still pass on the changed code, and how long does a heavy shift of the usual mix take there?
