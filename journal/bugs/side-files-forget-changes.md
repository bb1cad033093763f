# A sign-out and unread changes could be forgotten

An independent tester (a model) found each by reading the code.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A power loss could undo a sign-out, or the deletion of a key. | `deleteSideFile` did not sync the directory. | It does. | `SideFileTest` |
| If the first start had a full disk, the changes until the next start were never listed as unread. | A missing `read-marks` makes every reader start at the present version. | An empty file is left instead, with which every edit is unread. | `ReadMarksTest` |
| An import during a start could run callbacks of the event loop on a worker. | `join` of a shared future may run its other callbacks. | The worker joins a copy. | None: no test can force that interleaving within the JDK. |
