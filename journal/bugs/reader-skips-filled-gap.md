# A read of the history could leave causal order when a gap was filled meanwhile

An independent tester (a model) saw the first once on real peers, and found the second by reading. A reader lists files and gaps when it starts.
If a file has been merged since, it continues in the merged one, which may hold the edits of a listed gap.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The rebuild of a release failed with "composition depends on …". | The listed gaps were sorted among files that an earlier search had relocated, so a filled gap preceded its predecessors. | The gaps are sorted among the files with which they were listed. |
| A reader yielded edits without their predecessors, which could break P3 on a receiver. | A gap was replaced by the merged file with its end, although its first parts were in another file. | A gap is replaced only by a file that also has the segment before it. Otherwise the reader stops there, as it would have. |

**Tests:** both of `RelocationTest` failed before.

The same tester saw a transient `EIO` during a repair end a peer with the advice to replace its intact `manifest`. An unreadable sector is read as damage by design, so the peer still exits.
The message now names that possibility, and advises the replacement only if the next start fails too.
