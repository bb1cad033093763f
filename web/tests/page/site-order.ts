/** The random site ids of two peers order their concurrent edits, so a repeatable test sorts by them. */
import { waitForConvergence } from "../support/fixtures";
import type { TestPeer } from "../support/peer";

/**
 * Returns two `peers` of `createManual` by ascending site id. A peer takes that id at its first
 * edit, so each inserts a paragraph into the section "Valves".
 */
export async function sortBySiteId([first, second]: readonly [
  TestPeer,
  TestPeer,
  ...TestPeer[],
]): Promise<[TestPeer, TestPeer]> {
  const parent = await first.findNodeId("Valves");
  const takeSiteId = async (peer: TestPeer) => {
    const { edit } = await peer.submitEdit("Setup", {
      op: "insert",
      parent,
      node: { type: "para" },
    });
    // A 63-bit site id has at most 13 digits in base 36.
    return edit.split("-")[0]!.padStart(13, "0");
  };
  const [firstId, secondId] = await Promise.all([takeSiteId(first), takeSiteId(second)]);
  await waitForConvergence(first, second);
  return firstId < secondId ? [first, second] : [second, first];
}
