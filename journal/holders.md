# Who holds an edit

For any edit, a user wants the devices that hold it, including those that are now away. The answer must never claim too much, and
must not add noticeably to the 32 KB/s of a peer, even with 1,000 peers.

| Option | Verdict |
| --- | --- |
| The id count that members already gossip | Wrong: a higher count does not imply any particular edit. |
| A time up to which a device holds everything | Wrong: a returning laptop brings edits with earlier times. |
| Gossip of every device's version | Not built. 1,000 versions of 1,000 sites are about 11 MB for each round. |
| Gossip of references to a few shared versions | Not built. It needs a protocol to agree on those, and its answer for a new release is a round old. |
| A poll on demand, with receipts for the absent | Chosen. |

A poll follows the tree, and each peer merges the answers of those behind it. A peer shows a remote edit up to a second before it syncs it,
so it answers only after a sync. Delivery is causal, so a device that holds a release's edit holds its whole version; it may still lack
the history that rebuilds it, and says so.

For an absent device, its last neighbours in the tree answer from its receipts. A receipt has the durable counters that changed, and the
pause after it is 10 ms for each of its bytes, up to two minutes. The cost is therefore nearly constant, and what grows with the number of authors is the age of the
last receipt: by that rule about 16 s for 150, and 110 s for 1,000. A receipt lists the 2,048 sites that changed last, because a whole version after
a year has about 400 KB, which each neighbour would keep for 64 devices.

In the simulator, where every peer edits:

| Peers | Receipts, for each peer | One poll |
| --- | --- | --- |
| 100 | 190 B/s | |
| 1,000 | 251 B/s | 1,000 reports; 173 KB over all links together |

A plain copy announces itself in a poll, after 1 s and then with exponential backoff up to 10 minutes. Every peer that it reaches stores its id and
reports it as unconfirmed unless a receipt or answer of it is found. Passing receipts on at shutdown was not built: it would miss a crash.

## What it does not know

- An absent device is unconfirmed while its last neighbours are absent too, as at night. Passing receipts on before a shutdown would fix that.
- A receipt is true when it is made. If the device's directory is later replaced by an older copy, it counts as a holder until it answers or sends another.
