# Exchange by file

## Problem

A hull can be without a network for 90 days. Files get lost, repeated, reordered and cut short, and a round trip can take weeks.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where does a file start? | After the previous file; or at what the recipient last confirmed | The confirmation. A chain is smaller, but one lost file would block all later ones for a round trip. |
| Who knows that confirmation? | Gossip of versions; the receipts that holders already keep; a guess from the time of the last sighting | A poll for receipts, and the report in each imported file. Gossip would cost every peer a version for each device. A wrong guess wastes a trip. |
| What if nobody knows? | Refuse; send only a request; send everything | Everything, which always works. A peer keeps 64 receipts, so a long absence can reach this case. |
| Content | Edits alone; compositions and then history | As on a link, so that the import is the ordinary merge, and large files merge off the event loop. |
| Key | The manual's secret; the recipient's public key; both | Both. A retained hull lacks the secret that a revocation created, and the revoked device has the former one. So the roster now has public keys. They are left out of its periodic exchange, which they would triple. |
| Authenticity | The encryption alone; a signature | A signature, since a revoked device knows the former secret, under which a hull still writes. |
| Parts | Parts that import by themselves; byte ranges of one file | Byte ranges, in checksummed segments of 256 KiB. A client slices at multiples of that without parsing, and a truncated part keeps its intact segments. |

## Traps

- The range of a file names only the sites on which the recipient is behind. The importer must also hold the writer's other sites, whose edits may be causes.
- The merge queue drops all entries when one is invalid. So the importer queues one difference at a time, and checks its version after each.
- A device that imports its own file must not count that as a confirmation.

The alternatives were reasoned about, not built.

## Found by an independent test

The report was first kept only by its importer, and other writers used its receipt, which lists no pictures or history gaps. After an interrupted import, their files never
repaired those. An outdated file also replaced a later report. Reports are now polled like receipts, and the later one stays.

400,000 nodes, three cores of a busy machine, one run:

| Content | File | Link | Write | Import |
| --- | --- | --- | --- | --- |
| 60,000 edits | 2.77 MB | 2.76 MB | 1.2 s | 3.1 s |
| The whole manual | 13.6 MB | 18.6 MB | 2.7 s | not measured |

Two laptops that joined and left together had given the yard no receipt, so their first file had 13.2 MB in place of 2.8.
