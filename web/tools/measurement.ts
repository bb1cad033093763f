/** What the benchmarks share: a large manual with a long table, the usual load, and summaries. */
import { once } from "node:events";
import { Agent, request, type IncomingMessage } from "node:http";
import { text } from "node:stream/consumers";
import { createRandomKey } from "../src/api/client";
import type { NodeId, Operation } from "../src/api/types";
import { createTable } from "../tests/page/support";
import { test as base, waitForConvergence } from "../tests/support/fixtures";
import type { ExportedNode, TestPeer } from "../tests/support/peer";

const EDITS_PER_SECOND = 1000;
const BACKLOG_CLIENT_COUNT = 16;
const ROW_COUNT = 20_000;

export interface LargeManual {
  /** The peer that serves the editor. */
  local: TestPeer;
  /** The peer that takes the load. */
  remote: TestPeer;
  paragraphs: ExportedNode[];
  getFirstCell: (rowIndex: number) => NodeId;
}

export const test = base.extend<{ largeManual: LargeManual }>({
  largeManual: async ({ startPeers }, use) => {
    const manual = process.env.KEEL_MANUAL;
    if (!manual) throw new Error("Set KEEL_MANUAL to the path of a 400,000-node manual.");
    const [local, remote] = await startPeers(manual);
    const nodes = await remote.exportNodes();
    const rows = Array.from({ length: ROW_COUNT }, (_, row) => [
      `PN-${row}`,
      "Bolt",
      "M8",
      "25 Nm",
    ]);
    const { created } = await remote.submitEdit("Load", {
      op: "insert",
      parent: nodes.find(({ type }) => type === "chapter")!.id,
      node: { type: "section", label: "Parts", children: [createTable(...rows)] },
    });
    await waitForConvergence(local, remote);
    const paragraphs = nodes.filter(({ type }) => type === "para");
    await use({ local, remote, paragraphs, getFirstCell: (row) => created[3 + 5 * row]! });
  },
});

/** Uses node:http, because 1,000 calls of `fetch` a second take a whole core from the browser. */
async function submitLoadEdit({ endpoint }: TestPeer, agent: Agent, operation: Operation) {
  const headers = {
    authorization: `Bearer ${endpoint.token}`,
    "idempotency-key": createRandomKey(),
  };
  const post = request(`http://${endpoint.http}/api/v1/edits`, { method: "POST", agent, headers });
  post.end(JSON.stringify({ author: "Load", operations: [operation] }));
  const [response] = (await once(post, "response")) as [IncomingMessage];
  const reply = await text(response);
  if (response.statusCode !== 200) throw new Error(`${JSON.stringify(operation)} failed: ${reply}`);
}

/** Returns the maker of the usual edits: 5% moves, and 2% typing in `nearby`, on the open page. */
function createOperationSource({ paragraphs }: LargeManual, nearby: NodeId[]) {
  const distant = paragraphs.slice(10_000);
  let state = 1;
  const drawFraction = () => (state = (state * 48271) % 2147483647) / 2147483647;
  const drawParagraph = () => distant[Math.floor(drawFraction() ** 4 * distant.length)]!;
  return (index: number): Operation => {
    if (index % 20 === 1) {
      return { op: "move", node: drawParagraph().id, parent: drawParagraph().parent! };
    }
    const node = index % 50 === 0 ? nearby[(index / 50) % nearby.length] : undefined;
    const insert = String(index % 7);
    return { op: "text", node: node ?? drawParagraph().id, offset: 0, delete: +!!node, insert };
  };
}

/** Saves `editCount` of the usual edits on the remote peer, as fast as it takes them. */
export async function submitBacklog(manual: LargeManual, editCount: number): Promise<void> {
  const createOperation = createOperationSource(manual, []);
  const agent = new Agent({ keepAlive: true });
  let index = 0;
  const runClient = async () => {
    while (index < editCount) await submitLoadEdit(manual.remote, agent, createOperation(index++));
  };
  await Promise.all(Array.from({ length: BACKLOG_CLIENT_COUNT }, runClient));
  agent.destroy();
}

/**
 * Sends the usual edits on a schedule. Returns the function that stops it and returns the edits a
 * second that were achieved.
 */
export function startLoad(manual: LargeManual, nearby: NodeId[] = []) {
  const createOperation = createOperationSource(manual, nearby);
  const startMillis = performance.now();
  const agent = new Agent({ keepAlive: true });
  const replies: Promise<unknown>[] = [];
  const timer = setInterval(() => {
    while (replies.length < ((performance.now() - startMillis) * EDITS_PER_SECOND) / 1000) {
      replies.push(submitLoadEdit(manual.remote, agent, createOperation(replies.length)));
    }
  }, 2);
  return async () => {
    clearInterval(timer);
    await Promise.all(replies);
    agent.destroy();
    return Math.round((replies.length * 1000) / (performance.now() - startMillis));
  };
}

export function printSummary(name: string, samples: number[]): void {
  const sorted = samples.toSorted((first, second) => first - second);
  const ranks = Object.entries({ p50: 0.5, p90: 0.9, p99: 0.99, worst: 1 }).map(
    ([rank, fraction]) => `${rank} ${sorted[Math.ceil(fraction * sorted.length) - 1]!.toFixed(1)}`,
  );
  console.log(`${name}: ${ranks.join(", ")} ms (${sorted.length} samples)`);
}
