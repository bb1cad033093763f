import { execFile, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { ApiClient, createRandomKey } from "../../src/api/client";
import type { EditReply, NodeContent, NodeId, Operation } from "../../src/api/types";
import { reserveAddress } from "./ports";

const WEB_DIRECTORY = resolve(import.meta.dirname, "../..");
const LAUNCHER = join(WEB_DIRECTORY, "../bin/keel");
const ENVIRONMENT = { ...process.env, KEEL_EDITOR_DIRECTORY: join(WEB_DIRECTORY, "dist") };

export interface Endpoint {
  pid: number;
  http: string;
  listen: string;
  token: string;
  editorUrl: string;
}

export type ExportedNode = NodeContent & { id: NodeId; conflicts?: { values: string[] }[] };

/** Runs a command of bin/keel and returns its standard output. */
export async function runKeel(...args: string[]): Promise<string> {
  return (await promisify(execFile)(LAUNCHER, args, { env: ENVIRONMENT })).stdout;
}

/** Starts a command of bin/keel that runs until it is stopped. */
export function spawnKeel(...args: string[]) {
  return spawn(LAUNCHER, args, { env: ENVIRONMENT, stdio: ["ignore", "pipe", "ignore"] });
}

/** A real peer process on loopback, which serves the editor in web/dist. */
export class TestPeer {
  endpoint!: Endpoint;
  api!: ApiClient;
  private child?: ChildProcess;

  constructor(
    public dataDirectory: string,
    private readonly extraArguments: string[] = [],
  ) {}

  get adminKeyFile(): string {
    return join(this.dataDirectory, "../admin.key");
  }

  /** Starts the process, on the ports of its previous run if there was one. */
  async start(): Promise<void> {
    const previous = this.endpoint as Endpoint | undefined;
    const args = ["serve", "--data", this.dataDirectory, "--no-discovery", ...this.extraArguments];
    args.push("--listen", previous?.listen ?? (await reserveAddress()));
    args.push("--http", previous?.http ?? (await reserveAddress()));
    const child = spawn(LAUNCHER, args, { env: ENVIRONMENT, stdio: ["ignore", "ignore", "pipe"] });
    this.child = child;
    let errorOutput = "";
    child.stderr.on("data", (chunk) => (errorOutput += String(chunk)));
    while (child.exitCode === null && child.signalCode === null) {
      const file = join(this.dataDirectory, "endpoint.json");
      const endpoint = JSON.parse(await readFile(file, "utf8").catch(() => "{}")) as Endpoint;
      if (endpoint.pid === child.pid) {
        this.endpoint = endpoint;
        this.api = new ApiClient(endpoint.token, `http://${endpoint.http}`);
        return;
      }
      await sleep(20);
    }
    throw new Error(`The peer in ${this.dataDirectory} exited during its start: ${errorOutput}`);
  }

  /** Ends the process with SIGKILL. */
  async kill(): Promise<void> {
    const child = this.child;
    if (child?.exitCode !== null || child.signalCode !== null) return;
    child.kill("SIGKILL");
    await once(child, "exit");
  }

  submitEdit(author: string, ...operations: Operation[]): Promise<EditReply> {
    return this.api.submitEdit(author, operations, createRandomKey());
  }

  async exportNodes(scope: "manual" | "all" = "manual"): Promise<ExportedNode[]> {
    const response = await this.api.sendRequest("GET", "/export", { query: { scope } });
    const lines = (await response.text()).trimEnd().split("\n");
    return lines.map((line) => JSON.parse(line) as ExportedNode);
  }

  async exportText(format: "xml" | "html"): Promise<string> {
    return (await this.api.sendRequest("GET", "/export", { query: { format } })).text();
  }

  async importFiles(...files: string[]): Promise<void> {
    await runKeel("import", "--data", this.dataDirectory, ...files);
  }

  /** Returns the id of the first node whose label or text is `content`. */
  async findNodeId(content: string): Promise<NodeId> {
    const nodes = await this.exportNodes("all");
    const node = nodes.find(({ label, text }) => label === content || text === content);
    if (!node) throw new Error(`No node has the label or text ${JSON.stringify(content)}.`);
    return node.id;
  }
}
