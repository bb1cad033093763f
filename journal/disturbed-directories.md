# Directories that other programs change

## Problem

Replacing each file by a copy under a running peer lost all later edits: writes and syncs of an unlinked
file succeed. An old copy over a stopped peer brought back an old `checkpoint`, so recovery skipped the
archived edits after it and replayed later logs. Merging two copies made one side's log look like garbage.

## While the peer runs

| Option | Outcome |
| --- | --- |
| Compare the inode of the name with that of the handle | Not built. Java has no inode for a handle and no file key on Windows, and `cp` overwrites in place. |
| Watch the directory | Not built. An event can arrive after the acknowledgement. |
| After each `fsync`, open the name and look for the last synced and the last written record | Chosen. It needs no system support, and finds both kinds. |

1,500 writes of 100 bytes with `fdatasync` for each variant, alternating in runs of 100, at a load average
of 26 on 32 cores: p50 198 µs without the check and 221 µs with it. The check itself takes 16 µs.

The peer writes the log back instead of refusing, because the handle has the only copy of the edits that
were saved between the tool's read and its rename.

## At a start

No check can find an edit whose every copy was overwritten. So two copies of a directory must not give
the same name to different content:

| File | Made distinct by |
| --- | --- |
| Mirror | The device id and a number of the run; it is renamed at each start and stop |
| Archived log | A hash of its counter ranges |
| Table | A random step in the file numbers at each start |
| Checkpoint | A second file, named by its hash |

Random log numbers would have done this for logs and archives at once, but gaps and archive repair rely on
consecutive numbers. A token that chains each log to its predecessor was not needed: once any name shows
two copies, every log after the checkpoint goes through salvage.

## Wrong guesses

- *The archive is enough, so the checkpoint needs no copy.* 260 seeded mixtures of a lone peer passed
  that way. The simulator then failed 2 of 1,000 seeds: a received composition has no edits in the
  archive, so everything after it waited for another peer. The latest checkpoint now wins.
- *Only writers need the check.* In 11 of 1,000 seeds a catch-up opened the replaced log by name before the
  next sync, and reported damage. Readers of an open log now use its handle.
- *The mirror can wait for its own check.* In 3 of 3,000 seeds it was replaced with the log, and an old copy
  overwrote the log within that second. It is now reopened whenever the log is restored.
- *Two copies in one small file protect it.* Both lay in one sector. Each is now padded to 4 KB.

## What remains

A copy taken during a run, a kill of that run before another checkpoint, and the copy put back, leave no
trace. Renaming the mirror at each save would close that, and would make every copying tool fail on a
vanished file.
