/** Reads pictures from the peer, and waits for those that have not reached it. */
import { ApiError, type ApiClient } from "../../api/client";
import { sleep } from "../../api/scheduling";

/** The peer goes on fetching after the request ends, and the next picture gets its turn. */
const REPLY_TIMEOUT_MILLIS = 1500;
const MIN_RETRY_MILLIS = 500;
const MAX_RETRY_MILLIS = 10_000;
const MAX_CACHED_CHARACTERS = 100_000_000;

export class PictureLoader {
  /** In the order of their last use. */
  private readonly urls = new Map<string, string>();
  /** One request at a time: a browser has six connections to the peer, and saves need them. */
  private lastRequest: Promise<unknown> = Promise.resolve();

  constructor(private readonly api: ApiClient) {}

  findUrl(hash: string): string | undefined {
    const url = this.urls.get(hash);
    if (url !== undefined && this.urls.delete(hash)) this.urls.set(hash, url);
    return url;
  }

  /** Resolves with the picture's URL, or with undefined once `signal` is aborted. */
  async loadUrl(hash: string, signal: AbortSignal, onMissing: () => void) {
    for (let delayMillis = MIN_RETRY_MILLIS; !signal.aborted; delayMillis *= 1.5) {
      const request = this.lastRequest.then(() =>
        signal.aborted ? undefined : (this.findUrl(hash) ?? this.requestUrl(hash, onMissing)),
      );
      this.lastRequest = request;
      const url = await request;
      if (url !== undefined) return url;
      await sleep(Math.min(delayMillis, MAX_RETRY_MILLIS));
    }
    return undefined;
  }

  private async requestUrl(hash: string, onMissing: () => void): Promise<string | undefined> {
    const timeout = new AbortController();
    const timer = setTimeout(() => timeout.abort(), REPLY_TIMEOUT_MILLIS);
    try {
      const path = `/blobs/${encodeURIComponent(hash)}`;
      const response = await this.api.sendRequest("GET", path, { signal: timeout.signal });
      clearTimeout(timer);
      const url = await createDataUrl(await response.blob());
      this.cacheUrl(hash, url);
      return url;
    } catch (error) {
      if (error instanceof ApiError && error.status !== 0) onMissing();
      return undefined;
    }
  }

  private cacheUrl(hash: string, url: string): void {
    this.urls.set(hash, url);
    let characterCount = 0;
    for (const [other, { length }] of [...this.urls].reverse()) {
      characterCount += length;
      if (characterCount > MAX_CACHED_CHARACTERS) this.urls.delete(other);
    }
  }
}

/** Unlike a `blob:` URL, it does not have the editor's origin if the user opens it in a tab. */
export function createDataUrl(content: Blob): Promise<string> {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(reader.result as string);
    reader.onerror = () => reject(reader.error!);
    reader.readAsDataURL(content);
  });
}
