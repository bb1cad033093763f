# Backing up a running peer

## Problem

A running peer deletes tables and logs at each checkpoint, and merges archive files. A file-by-file
copy can hold a checkpoint whose tables are gone. It also clones the device's id and private key.

## Options

| Option | Why not, or why |
| --- | --- |
| An export of `scope=all` | It loses ids, history and the secret, so the result cannot merge with other peers. |
| An endpoint that streams the files while checkpoints wait | A slow target stalls checkpoints, and a stopped peer needs a second code path. |
| Hard links | They work on one file system only, and the log keeps changing. |
| Copy, verify, and repeat on failure | It never ends once a copy takes longer than the interval between checkpoints. |
| Open every file, check that nothing has changed, then copy from the descriptors | Chosen. The peer takes no part, and only the opening and the read of the logs race with it. |

The rejected options were judged on paper, not built.

## Decisions inside it

- **Logs are read newest first.** In the other order, a log can be read before its end record and its
  successor after a sync, which recovery rightly reports as damage.
- **The copy is a new device.** Two live copies with one device id hide each other in `keel status`,
  and with one key they are revoked together. The log's checksums include the device id, so the copy
  recomputes them, after it has validated the old ones. The price: a backup from before a revocation
  needs a new invitation.
- **Backup and restore are one operation,** and a backup is an ordinary data directory. There is no
  further format, and `verify` and `export` read it.
- **Side files are copied from a list,** since a user may keep other files in the directory.

## Measurements

400,000 nodes and 700 edits a second: 2.6, 2.7, 4.5 and 2.5 s. The restored copy held all 7,732 edits
that were acknowledged before its backup began, and merged to the same export. That run met no
checkpoint, so `BackupTest` writes large edits until three logs have been archived.

## After 10,000,000 edits

A backup took 242 s and `keel verify` 233 s, since both walked the memory area as a tree, which reads its compressed blocks at random.

- **`RecordCheck` reads all records once, in the order of their keys.** A sum of hashes compares the child lists with the nodes' positions, and the same pass computes the tree hash.
  `keel verify` takes 19 s.
- **A backup checks deleted nodes only by their checksums,** and takes 9.4 s. Decoding them finds no fault of the copying. The running peer's scrub finds a record that was
  wrong before its checksum, and a restore, which can repair it, still decodes everything.
- **`--previous` links unchanged files.** An unchanged manual of 856 MB then took 9 MB and 8.8 s. So it saves space and writes, not time on a local disk: each file is compared with the source and
  verified, since a link to a damaged file would spoil every later backup.
- Updating a backup in place was rejected. A killed update would leave the only backup inconsistent.

These are single runs with a heap of 256 MB and files in the page cache, at a load average of 120 on 32 cores. The time still grows with the history.
