// Prints the rate of saves that are pipelined on one connection to a running peer.
// Usage: node pipelining.mjs DATA_DIRECTORY [SAVE_COUNT]
import { readFileSync } from "node:fs";
import { connect } from "node:net";

const [dataDirectory, countText = "50000"] = process.argv.slice(2);
const saveCount = Number(countText);
const { http, token } = JSON.parse(readFileSync(`${dataDirectory}/endpoint.json`, "utf8"));
const keyPrefix = crypto.randomUUID();

function formatRequest(index) {
  const operations = [{ op: "setAttribute", node: "root", name: "marker", value: `${index}` }];
  const body = JSON.stringify({ operations });
  return [
    "POST /api/v1/edits HTTP/1.1",
    `Host: ${http}`,
    `Authorization: Bearer ${token}`,
    `Idempotency-Key: ${keyPrefix}-${index}`,
    `Content-Length: ${body.length}`,
    `Connection: ${index === saveCount - 1 ? "close" : "keep-alive"}`,
    "",
    body,
  ].join("\r\n");
}

const requests = Array.from({ length: saveCount }, (_, index) => formatRequest(index)).join("");
const { hostname, port } = new URL(`http://${http}`);
const socket = connect(Number(port), hostname);
const startMillis = performance.now();
socket.write(requests);
const replies = Buffer.concat(await socket.toArray()).toString();
const seconds = (performance.now() - startMillis) / 1000;
const successCount = replies.split("HTTP/1.1 200").length - 1;
if (successCount !== saveCount) throw new Error(`${successCount} of ${saveCount} saves succeeded`);
console.log(`${Math.round(saveCount / seconds)} saves/s`);
