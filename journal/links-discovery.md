# Discovery by multicast DNS

## Problem

A crew alone on a hull must find each other without configuration, also after their addresses
change. An idle peer may use 0.5% of a core, and one network may hold 1,000 peers.

## Options

**JmDNS** started four threads for one interface in a trial, and needs SLF4J. It implements ordinary
DNS-SD browsing, in which every instance answers and every peer caches all of them. Its CPU use was
not measured.

**Netty's DNS codec on the existing event loop** was chosen. The overlay needs only one address,
because gossip supplies the rest. So a peer that hears an announcement postpones its own. In a
simulation without loss or delay, the network carries one announcement every 2 to 4 s, with 1, 150
or 1,000 peers. A new interface sends an announcement and a query at once. JmDNS, as an independent
browser, resolved the announced name, address, port and text record.

## Cost

A JVM that ran only discovery, as the only peer on its network and so sending every announcement,
used 0.26% of a core over 30 s, against 0.03% with discovery off (one run each, busy VM). That
includes polling the interfaces every 2 s, since Java reports no changes. Longer intervals would
cost less, but an address change must be noticed and announced within the 10-second promise.

## What failed

Netty's query and response encoders both match any addressed message. In one pipeline each threw on
the other's messages, and since datagram errors are dropped, nothing was sent and nothing logged.
The test across two network namespaces caught it. Each codec now accepts only its own type.

## Periodic announcements stay in the mDNS group

A code review (by a model) noted that RFC 6762, section 8.3, forbids periodic announcements. Every printer and phone on the network had to parse them.

| Option | Verdict |
| --- | --- |
| Only continuous queries, whose interval doubles up to an hour | Not enough. When a switch's uplink returns, no interface changes, so two groups that know no current address of each other could wait an hour. |
| Periodic queries instead | The same traffic, and section 5.2 forbids it too. |
| Periodic announcements in a group of Keel's own, 239.255.77.1 with a TTL of 1, and continuous queries in the mDNS group | Built (`3eb6e7b8`) and withdrawn. Only Keel's peers receive the periodic traffic, but every yard would have to change its firewalls. |
| Periodic announcements in the mDNS group | Kept, although they depart from the RFC. |

With a group of its own, a firewall or switch that passes only 224.0.0.251 leaves the continuous queries, so a heal could wait an hour. Only veth pairs and Linux
bridges were tested. The doubled query of an isolated peer remains, although the RFC asks for a second between queries.

## Limits

IPv4 only, link-local addresses included. Only queries for the manual's subtype are answered;
generic browsers see the periodic announcements. No goodbye record is sent.
