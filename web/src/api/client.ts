import { waitForTypingGap } from "./typing";
import type { PeerIdentity } from "./identity";
import type {
  EditReply,
  ManualNode,
  NodeId,
  NodeLocation,
  Operation,
  PeerStatus,
  SearchReply,
} from "./types";

/** An error reply, or status 0 and code "unreachable" if no complete reply arrived. */
export class ApiError extends Error {
  constructor(
    readonly status: number,
    readonly code: string,
    message: string,
  ) {
    super(message);
  }

  get isRoleRefusal(): boolean {
    return this.code === "sign_in_required" || this.code === "role_required";
  }

  /** Whether the same request can succeed later. A retried edit must keep its idempotency key. */
  get isRetryable(): boolean {
    return [0, 408, 503, 507].includes(this.status) || this.code === "failed";
  }
}

export function createUnreachableError(): ApiError {
  return new ApiError(0, "unreachable", "Keel on this computer is not answering.");
}

export interface RequestOptions {
  query?: Record<string, string | number | boolean | undefined>;
  body?: unknown;
  /** Sent as it is, in place of the JSON of `body`. */
  content?: Blob;
  headers?: Record<string, string>;
  signal?: AbortSignal;
  keepalive?: boolean;
  /** Overrides `ApiClient.personalToken`. */
  personalToken?: string;
  /** The reply causes no rendering, so it does not wait for a gap in the typing. */
  isSilent?: boolean;
}

/** A reply that reflects exactly the events up to `sequence`. */
export interface Sequenced<Value> {
  value: Value;
  sequence: number;
}

/** Returns 128 random bits in hexadecimal. `crypto.randomUUID` is absent on plain HTTP. */
export function createRandomKey(): string {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** The typed client of one peer. It never retries; every failure but an abort is an ApiError. */
export class ApiClient {
  /** The token of the present sign-in, or "". */
  personalToken = "";

  constructor(
    readonly token: string,
    private readonly origin = "",
    readonly identity?: PeerIdentity,
    private readonly commonQuery: RequestOptions["query"] = {},
  ) {}

  /** Returns a client that adds `query` to each request. */
  withQuery(query: RequestOptions["query"]): ApiClient {
    return new ApiClient(this.token, this.origin, this.identity, query);
  }

  /** Sends a request to `path` under /api/v1 and returns its successful response. */
  async sendRequest(method: string, path: string, options: RequestOptions = {}): Promise<Response> {
    const { personalToken = this.personalToken } = options;
    // A restored directory has another token, and none of the former sign-ins.
    const token = personalToken.startsWith(this.token) ? personalToken : this.token;
    await this.identity?.verifyPeer();
    const response = await translateFailure(
      fetch(this.formatUrl(path, options.query), {
        method,
        headers: { authorization: `Bearer ${token}`, ...options.headers },
        body: options.body === undefined ? options.content : JSON.stringify(options.body),
        signal: options.signal,
        keepalive: options.keepalive,
        cache: "no-store",
      }),
      options.signal,
    ).catch((error: unknown) => {
      if (error instanceof ApiError) this.identity?.requireVerification();
      throw error;
    });
    if (!response.ok) {
      const error = await readJson<{ code: string; message: string }>(response, options);
      throw new ApiError(response.status, error.code, error.message);
    }
    return response;
  }

  async requestJson<Value>(method: string, path: string, options?: RequestOptions): Promise<Value> {
    return readJson<Value>(await this.sendRequest(method, path, options), options);
  }

  /** Reads a resource whose reply has the header Keel-Sequence. */
  async getSequenced<Value>(path: string, options?: RequestOptions): Promise<Sequenced<Value>> {
    const response = await this.sendRequest("GET", path, options);
    const sequence = Number(response.headers.get("keel-sequence"));
    return { value: await readJson<Value>(response, options), sequence };
  }

  /** Resolves once the edit is durable. `version` is the base version that its author saw. */
  submitEdit(
    author: string,
    operations: Operation[],
    idempotencyKey: string,
    version?: string,
  ): Promise<EditReply> {
    const headers = { "idempotency-key": idempotencyKey };
    return this.requestJson("POST", "/edits", {
      body: { author, operations, base: { version } },
      headers,
    });
  }

  getNode(id: NodeId): Promise<ManualNode> {
    return this.requestJson("GET", `/nodes/${encodeURIComponent(id)}`);
  }

  /** Returns the number, title and ancestors of each of `ids`; null for an unknown id. */
  async getLocations(ids: NodeId[], query?: { cells: "true" }): Promise<(NodeLocation | null)[]> {
    type Reply = { items: (NodeLocation | null)[] };
    return (await this.requestJson<Reply>("POST", "/locations", { body: { nodes: ids }, query }))
      .items;
  }

  searchManual(text: string, limit: number, signal?: AbortSignal): Promise<SearchReply> {
    return this.requestJson("GET", "/search", { query: { q: text, limit }, signal });
  }

  getStatus(options?: RequestOptions): Promise<PeerStatus> {
    return this.requestJson("GET", "/status", options);
  }

  async setOnline(online: boolean): Promise<void> {
    await this.requestJson("PUT", "/network", { body: { online } });
  }

  /** Blocks the tab until the reply, for an event that cannot wait. Returns null after a failure. */
  getTextBlocking(path: string, query: RequestOptions["query"]): string | null {
    if (this.identity?.isVerified === false) return null;
    const request = new XMLHttpRequest();
    request.open("GET", this.formatUrl(path, query), false);
    request.setRequestHeader("authorization", `Bearer ${this.token}`);
    try {
      request.send();
    } catch {
      return null;
    }
    return request.status === 200 ? request.responseText : null;
  }

  private formatUrl(path: string, parameters: RequestOptions["query"] = {}): string {
    const query = new URLSearchParams();
    for (const [name, value] of Object.entries({ ...this.commonQuery, ...parameters })) {
      if (value !== undefined) query.set(name, String(value));
    }
    return `${this.origin}/api/v1${path}${query.size > 0 ? `?${query}` : ""}`;
  }
}

async function readJson<Value>(response: Response, options: RequestOptions = {}): Promise<Value> {
  const value = await translateFailure(response.json() as Promise<Value>, options.signal);
  if (!options.isSilent) await waitForTypingGap();
  return value;
}

async function translateFailure<Value>(step: Promise<Value>, signal?: AbortSignal): Promise<Value> {
  try {
    return await step;
  } catch (error) {
    if (signal?.aborted) throw error;
    throw createUnreachableError();
  }
}
