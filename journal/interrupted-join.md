# Resuming a join from another source

## Problem

After 10,000,000 edits a join took 62 s and 339 MB at 50 Mbit/s, nine tenths of it the memory area. If its source was lost, it waited
15 s and started again. The target was 7 s and 30 MB, also with the source killed.

Two peers' checkpoints have no chunk in common. They have different versions, merge their tables at different times, and number sites and
symbols in the order of arrival. Those numbers are in every key and record.

## Options

| Option | Outcome |
| --- | --- |
| Shared bases and packs, with the old packs fetched after the join | The only design that can reach 30 MB. Not built: it needs new merge rules, retention promises and a simulation of partial peers, and the [last partial join](join-witnesses.md) corrupted every peer. |
| The new source sends what has changed since the first source's version | Rejected on paper. A removal or a derived state changes a record without leaving an id in it, and the new source may lack edits of the old one. |
| Digests of a peer-independent encoding, and renumbering by the joiner | Rejected on paper. Both sides would decode every record, about 10 s, and contexts are sorted by local site index, so renumbering would also have to sort. |
| Digests of the stored bytes, for groups of about 128 records | Chosen. |

A group starts at each key whose hash is a multiple of 128, so a changed record affects one group. The joiner computes the digests while it decodes,
and sends them with a request that resumes: 8 bytes a group, 115 KB for the whole manual. The source replaces each group whose
digest it finds by that digest. The joiner copies those from its unfinished tables.

The result is exactly the last source's checkpoint, whatever the earlier sources held. A different numbering costs only reuse. Peers that saw the sites
start in the same order share nearly all groups. A laptop that has often started offline shares fewer; that was not measured.

## The memory area as columns

Groups need one merged run of records, so segments are no longer sent as files. They go through the [columns](history-record-size.md) of the live part.

| Table, after 10,000,000 edits | File | Columns | Encoding | Decoding and writing |
| --- | --- | --- | --- | --- |
| Live | 82 MB | 31 MB | 1.8 s | 1.4 s |
| Memory area | 237 MB | 141 MB | 9.3 s | 11.2 s |

The times are CPU time on a loaded machine. They are the price: copying the segments cost almost nothing, so a join over a fast link is now
limited by the processor. Over loopback it took 11 to 30 s at load averages of 60 to 200 on 32 cores.

## Measurements

Real peers at 50 Mbit/s, two sources that each save 5 edits a second, a joiner with a heap of 256 MB, and the source killed after 20 s. Single runs under load.

| Manual | Undisturbed | Source killed |
| --- | --- | --- |
| 10,000,000 edits; waiting 15 s for the lost source | 33 s, 172 MB | 55 s, 193 MB |
| 10,000,000 other edits and 200,000 sites; changing at once | 34 s, 187 MB | 41 s, 212 MB |

The joiner ended with the survivor's version and tree hash both times. The 62 s and 339 MB are from a third generated manual with a memory area of 303 MB, so about
two fifths of the gain come from the data. The first manual would have sent 268 MB.

The first version kept the wait, and lost most of its gain to it. Now only the first change of source is immediate. A later one waits as before, since sources
that share nothing could otherwise take turns for ever on a lossy network.

The first test used "Inspect valve N" as text. Its chunks had 20 KB, mostly code tables, and reuse seemed to save only half. It now uses random text.

## Limits that remain

- The join still grows by about 17 MB for each 1,000,000 edits. No encoding changes that; only leaving out old records can.
- The unfinished tables do not survive a restart of the joiner.
