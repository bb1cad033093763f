// The clients and the control server of congestion.sh.
// Usage: node congestion.mjs serve HOST PORT
//        node congestion.mjs save SECONDS ADDRESSES RATE
//        node congestion.mjs download SECONDS ADDRESSES COUNT fast|slow|stalled
// Addresses are comma-separated HOST:PORT pairs. KEEL_TOKEN_FILE names the file with their token.
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { Agent, createServer, request } from "node:http";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const SESSION_COUNT = 150;
const TIMEOUT_MILLIS = 10_000;
const FILE_BYTES = 80e6;
const SLOW_BYTES_PER_SECOND = 200e3;

/** Answers every POST at once, and every GET with as many bytes as an export has. */
function serveControl(host, port) {
  const file = Buffer.alloc(FILE_BYTES);
  createServer({ keepAliveTimeout: 0 }, (incoming, reply) =>
    reply.end(incoming.method === "GET" ? file : '{"edit":"1pg36aha9lkht-b","created":[]}'),
  ).listen(port, host);
}

function createSender() {
  const headers = { Authorization: `Bearer ${readFileSync(process.env.KEEL_TOKEN_FILE, "utf8").trim()}` };
  return async (address, path, options, body) => {
    const [reply] = await once(request(`http://${address}/api/v1${path}`, { headers, ...options }).end(body), "response");
    if (reply.statusCode !== 200) throw new Error(`${path} gave status ${reply.statusCode}: ${await text(reply)}`);
    return reply;
  };
}

/** Prints the reply times of saves. A failure other than a timeout ends the process. */
async function measureSaves(seconds, addresses, savesPerSecond) {
  const sendRequest = createSender();
  const endTime = performance.now() + 1000 * seconds;
  const replyTimes = [];
  let timeoutCount = 0;

  async function runSession(_, index) {
    // Keep-alive probes would otherwise end a congested connection before the timeout.
    const agent = new Agent({ keepAlive: true, keepAliveMsecs: 1000 * seconds });
    let node;

    async function saveEdit() {
      const operation = node
        ? { op: "text", node, offset: 0, insert: "x" }
        : { op: "insert", parent: "root", node: { type: "para" } };
      const options = { method: "POST", agent, signal: AbortSignal.timeout(TIMEOUT_MILLIS) };
      const body = JSON.stringify({ operations: [operation] });
      try {
        const reply = await sendRequest(addresses[index % addresses.length], "/edits", options, body);
        const { created } = JSON.parse(await text(reply));
        node ??= created[0];
      } catch (error) {
        if (!options.signal.aborted) throw error;
        timeoutCount++;
      }
    }

    while (true) {
      const delay = (-Math.log(1 - Math.random()) * 1000 * SESSION_COUNT) / savesPerSecond;
      if (performance.now() + delay > endTime) return;
      await sleep(delay);
      const startTime = performance.now();
      await saveEdit();
      replyTimes.push(performance.now() - startTime);
    }
  }

  await Promise.all(Array.from({ length: SESSION_COUNT }, runSession));
  replyTimes.sort((first, second) => first - second);
  const getPercentile = (percent) => replyTimes[Math.ceil((replyTimes.length * percent) / 100) - 1].toFixed(0);
  const slowCount = replyTimes.filter((time) => time > 2000).length;
  console.log(
    `${replyTimes.length} saves: median ${getPercentile(50)} ms, p99 ${getPercentile(99)} ms,`,
    `slowest ${getPercentile(100)} ms, ${slowCount} over 2 s, ${timeoutCount} timed out`,
  );
}

/** Keeps `downloadCount` downloads open, and prints their rate. */
async function runDownloads(seconds, addresses, downloadCount, readerSpeed) {
  const sendRequest = createSender();
  let byteCount = 0;
  let abortedCount = 0;

  async function repeatDownload(_, index) {
    while (true) {
      const reply = await sendRequest(addresses[index % addresses.length], "/export?scope=all", { agent: false });
      try {
        for await (const chunk of reply) {
          byteCount += chunk.length;
          if (readerSpeed === "stalled") await sleep(1000 * seconds);
          if (readerSpeed === "slow") await sleep((1000 * chunk.length) / SLOW_BYTES_PER_SECOND);
        }
      } catch {
        abortedCount++;
      }
    }
  }

  await Promise.race([sleep(1000 * seconds), ...Array.from({ length: downloadCount }, repeatDownload)]);
  console.log(`downloads: ${(byteCount / 1e6 / seconds).toFixed(1)} MB/s, ${abortedCount} aborted`);
  process.exit(); // Ends the downloads.
}

const [command, ...parameters] = process.argv.slice(2);
if (command === "serve") {
  serveControl(parameters[0], Number(parameters[1]));
} else if (command === "save") {
  await measureSaves(Number(parameters[0]), parameters[1].split(","), Number(parameters[2]));
} else {
  await runDownloads(Number(parameters[0]), parameters[1].split(","), Number(parameters[2]), parameters[3]);
}
