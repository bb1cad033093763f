# Busy peers took each other's stalls for faults

- **Found by:** a model, in the traces of 1,000 overloaded peers.
- **Symptom:** Without any fault, each peer made four to seven needless requests a second, and the peers of the far site changed their parent up to three times a second.
- **Cause:** Fixed timeouts. A parent that was 100 ms late started a second download. A gateway's sequence that was 1.5 s late, summed over all hops, dissolved the site's tree.
  A member that was out of the tree for 1 s was dialed by everyone. Each reaction cost CPU time, and so caused more stalls.
- **Fix:** A peer announces how late its timers run, and those timeouts grow by that. A route is kept while the parent offers it. See [Overload](../overload.md).
- **Test:** `BusyPeersTest`.
