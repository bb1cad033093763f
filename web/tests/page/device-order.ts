/** The random ids of two devices order their insertions at one point, so a repeatable test sorts by them. */
import type { TestPeer } from "../support/peer";

/** Returns the first two `peers` by ascending device id. */
export async function sortByDeviceId([first, second]: readonly [
  TestPeer,
  TestPeer,
  ...TestPeer[],
]): Promise<[TestPeer, TestPeer]> {
  const readDeviceId = async (peer: TestPeer) => (await peer.api.getStatus()).deviceId;
  return (await readDeviceId(first)) < (await readDeviceId(second))
    ? [first, second]
    : [second, first];
}
