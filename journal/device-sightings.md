# A device is known by its key, not its address

## Problem

The member table had one row for each address, with the lag and release of the device there. An independent tester (a model) showed two
wrong answers. After DHCP gave an absent laptop's address to another, `keel status` said "0 behind". Behind one NAT address, 15 to 19 of 20
status replies omitted a laptop that needed the upgrade.

## Options

- **Print "unknown" for a device without a row.** That ends the false all-clear, but loses the lag and the upgrade flag. It is kept only for a device of which no report has arrived.
- **Key the table by address and device.** Not built: the dialer would try one address once for each device that ever had it, with separate backoffs.
- **Separate the two (chosen).** A `Sighting` is an immutable report of one device at one address. The table keeps the latest of each address, for dialing, and of each
  device, for the status. Gossip and the stored state carry the union, in the unchanged encoding.

## Cost

A wiped laptop that joins again is a new device, and its former self now stays "behind" until it is revoked. The roster listed it before too, as up to date.

## Related fixes

| Symptom | Fix |
| --- | --- |
| A restart forgot an invitation's addresses that had never answered, such as the inviter's VPN address. | They follow the counters in the stored state. They share the probes of given addresses, but not their first rank, which would delay each start behind dead ones. |
| Only the first address of a host name was tried. | Attempts rotate. Trying all at once would need several sockets for one link, and the dialer retries anyway. |
| A path that drops large packets gave no warning. | The log names an address whose handshakes time out for 15 s. Keel cannot repair the path: Java has no option for TCP's segment size. |
| The issuer of a release that left at once was "not confirmed". | The release counts as its receipt of that time, so a later receipt from an older disk still wins. |
| A usage error quoted the lines of an unquoted, wrapped invitation. | The arguments are tested, not the message, which is then replaced as a whole. |

**Tests.** `MemberTest`, `HostResolverTest`, `ArgumentsTest` and `holders.spec.ts`.
