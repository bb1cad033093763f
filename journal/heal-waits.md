# What a heal sends, and what it waits for

## Problem

On 150 machines, with 45 laptops behind 300 Mbit/s, the slowest peer needed 36 to 45 s for a heavy shift and 3 to 7 s for an ordinary one. A laptop got 11.4 MB in about 110 compositions,
and the slowest laptops used twice the mean CPU time. Two sites of 500 peers needed 12 to 19 s.

## What the traces showed

They are of `a9d68c18`: three ordinary heals and one heavy one, on separate machines.

| Evidence | Cause | Change |
| --- | --- | --- |
| In the first 6 s of the heavy shift, half of the laptops got over 5.8 MB, and 13 got 0.4 to 2.2 MB. Eight of the last ten were among those 13. | Each window aimed at the link's least round trip plus 50 ms. A link that opens late takes the queue for its round trip, and a slow receiver adds its own delays. The others fell to 8 KB. | A small window tolerates more delay, and a long round trip less. |
| A laptop merged the other laptops' edits in 90 compositions, with runs of edits between them. Each run ends a batch, so they took many passes. | An upload was a kept composition and a rest. Those above 32 KB were passed on alone, and live edits between them as edits. | An upload is one composition. The parent combines uploads, and sends no edits before a composition. |
| Four of the last ten laptops got those edits from a peer other than their parent. | Sources were ranked by their measured rate, and any unmeasured link beat the parent's. | Slow links share one rank. |
| A desk made dozens of requests a second while it merged, for a few edits each. Some of the laptops' compositions reached desks after 5 to 9 s. | A marker stopped a stream until its composition was *merged*. Later compositions waited behind it, and after 400 ms were no longer forwarded. | Bounds, below. A stream behind a queued composition goes on. |
| In the ordinary shift, some laptops were idle for 1.1 to 1.8 s. | Their first part was a kept composition of 530 KB. | Logs are composed in pieces, and the parts grow. |
| A laptop got 1.1 MB through another laptop, although it had a link to a desk. | That desk served a laptop, which cost nearly as much as a slow parent. | A slow parent costs twice that. |
| One to five desks in two of three heals were refused by a new child, and asked again after about 300 ms. | The child was still uploading to its first parent. | The delay grows with the link's age, from 25 ms. |
| In virtual time, one of two sites was always 2 s late. | The random delay for a crew's upload is always 2 s for hundreds of site ids, and applied to a gateway. | A far zone waits 100 ms at most. |
| 0.5 MB of a laptop's 11.4 were no state. | Probably the markers of 5 to 10 links, eight times a second. | Twice a second until it has caught up. |

So a slow laptop did get more to do: it got its bytes last, in the form that batches worst. It could also take its own stall of 300 ms for a silent source, and
its checkpoint could start during a long merge. The first is fixed here, the second in the checkpoint's schedule.

**Wrong guess:** the desks of the ordinary shift had no wait of 2 s in these three heals. They were done after 1.1 to 2.0 s at the median, limited by 45 merges and the compiler.

## Bounds

A forwarded composition may depend on everything before it in the stream. A laptop's backlog really depends on almost none of that.

| Option | Against |
| --- | --- |
| Send the uploader's whole version | 200,000 sites in an old manual |
| Pass the edits with a later timestamp | Markers have none, and causal order would rest on clocks. |
| Merge waiting edits in the same fork as the compositions | The log's commit would have to interleave both. |
| **The request lists the sites that were active in the last 30 s, and the source returns its counters of them** | 8 bytes for each site in the request, 11 in each part. Narrow links omit it. |

For a site without a bound, the stream's order applies as before. So a bound can only be missing, not wrong.

## The size of the parts

Real kept compositions of 774,000 keystrokes, in the coding of 0.4.0:

| Parts | 20 | 10 | 7 | 4 | 1 |
| --- | --- | --- | --- | --- | --- |
| MB | 5.84 | 5.60 | 5.46 | 5.23 | 4.70 |

Each doubling saves about 4%. One part cannot be merged before it has arrived, and a change of source loses it. So pieces are combined in tiers up to 1.5 MB,
about 200,000 keystrokes, and a part may be twice all before it. Combining takes 2.5 µs an edit for each tier, usually two. With the steps as objects it needed 190 MB of heap for these edits;
block by block it runs with `-Xmx130m`.

Not built:

- **One composition that is merged block by block while it arrives.** It would save the last 10%, but needs another format, and a fork that stays open for the whole download.
- **A request that grows while it is served.** The gap before the second request was 0.1 to 0.2 s, and the laptop merges meanwhile.
- **Forwarding the uploads to laptops that still download.** They would take more bytes than their combination, and cost each laptop 44 logs.

## Each change's own gain

In virtual time, unless stated. `SlowPeerTest`, `SitesTest` and `CompositionTest` have the cases.

| Change | Before | After |
| --- | --- | --- |
| The least share of 10 laptops that return 50 ms apart, against the mean | 11 to 13% | 32 to 37% with the first rule; 48 to 62% with both |
| Requests of a slow desk in 4 s of merging | 28 to 62 | 0 |
| A second backlog passes relays that merge the first for 5 s | not within 500 ms | within 500 ms |
| Two sites of 20 peers with 1,000 site ids; the later site, without its slow peers | 4.7 s | 2.8 s |
| Allocation in 2 s of live edits during a merge, at 16,000 sites against 1,000 | 14 times | under 1.5 times |

## On 150 machines

One heavy heal of `beaa547e7`, which also has the new coding and a faster merge. Its backlog was 1,251,000 edits instead of 1,300,000.

| | `a9d68c18` | `beaa547e7` |
| --- | --- | --- |
| State to a laptop | about 10.9 MB in 109 compositions | about 7.4 MB in 35 |
| The last laptop's merge workers, against the mean | 14.8 against 9.5 s | 10.6 against 7.8 s |
| The median desk: compositions; time in merges | 104; 4.8 s | 47; 3.5 s |
| Half of the laptops; the last one | 16.6; 35.7 s | 12.2; 22.5 s |

The last laptop had all bytes after 6.8 s and then merged without a pause; its host took 46% of its time. So CPU time is now the limit.

The ordinary shift took 4.6, 3.8 and 3.0 s, against 6.8, 4.3 and 3.2 s, so **its target of 2 s is missed**. A laptop got 1.0 to 1.3 MB in 14 to 18 compositions.
The last ones merged for 2.5 to 4.5 s, and so were limited by CPU time too. A few waited up to a second for a slow parent to compose.

Some laptops still began the heavy shift slowly. That test network gives each *sending* machine an equal share, and laptops whose parents shared a machine got a median of 1.3 MB in the first 3 s, against 3.0 MB.
Looking for another cause showed one that those traces do not have: a desk opened subflows to a laptop whose link was long only by the queue, and that laptop then took most of the Wi-Fi.
Both ends must now agree on subflows. The least share of three simulated laptops rose from 25 to 80% of the mean in the worst seed.
Ignoring that a lasting queue raises the least round trip changed nothing there, and was removed.

An upload of 32 KB took up to 1.1 s, since its second credit waited behind the download. A near child's first credit is now 64 KB; that was not measured on machines.

## What remains

- **A ship** healed 10,000 against 30,000 edits in 17 s, on an overloaded machine. Its trace has no fixed wait. The link takes 3 round trips to open and the subflows 3 more,
  and with 2% loss 384 KB then took 12 s.
- Two sites of 500 peers were not measured again.
- A laptop that changes its parent early may upload its backlog twice, the second time with a few more edits. Peers that lack those then merge that composition whole.
- A run of downloaded edits in the queue still divides a batch.
- A laptop whose first link leads to another laptop uploads through that one, up to a second later than the others.
- A link that opens under a queue of more than 30 ms counts as far until the queue has drained.
