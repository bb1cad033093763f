# Two peers with one version listed a conflict under different ids

- **Found by** a developer (a model), when a change that only reordered the pieces of a merge altered 3 of 16 workloads in a comparison of two builds.
- **Showed as** another conflict id and another author of the shown side, and so as different exports. It needs a paragraph of over 4,096 characters or 128 runs,
  in which two authors agreed on a value that several others replaced concurrently. The texts were equal.
- **Cause.** The reopened side took the first unseen change of a cell. A heap orders pieces with one key by their insertion,
  and a long text lists its runs by the local indexes of their sites, which follow the order of arrival.
- **Fix.** The lifetimes of each cell are sorted by their ids. With shuffled pieces, 11 workloads then gave the same edits and sides.
  Releases of formats 2 to 4 are replayed in the former order, which their bytes may depend on.
- **Test.** `ArrivalOrderTest`.
