import { computed, signal } from "@preact/signals";
import type { ApiClient } from "../../api/client";
import type { EventStream } from "../../api/events";
import type { Role, SignInState } from "../../api/people-types";
import { isTokenQueued } from "../../page/sync/tab-queues";
import { getLocks, RefreshLoop, retryUntilAnswered, sleep } from "../../api/scheduling";
import { PERSONAL_TOKEN_KEY, preferences } from "./preferences";
import { authorContext } from "./wording";

const REFRESH_INTERVAL_MILLIS = 1000;
const QUEUE_POLL_INTERVAL_MILLIS = 250;
/** Followed by a token, the storage key of a sign-out that the peer has not confirmed. */
const SIGN_OUT_PREFIX = "keel.pendingSignOut.";
/** Followed by a token, the name of the lock that each unanswered request with that token shares. */
const REQUEST_LOCK_PREFIX = "keel.request.";

/** The person who began a request. `personalToken` is "" without a sign-in. */
export interface Sender {
  author: string;
  personalToken: string;
}

/** Who uses this browser: a signed-in person, or a typed name in a manual without people. */
export class Account {
  /** Undefined until the peer has answered. */
  readonly state = signal<SignInState | undefined>(undefined);
  readonly name = computed(() => {
    const state = this.state.value;
    return state?.isRequired ? (state.person?.name ?? "") : preferences.name.value;
  });
  readonly canEdit = computed(() => !this.state.value?.isRequired || this.hasRole("author"));
  readonly canComment = computed(() => !this.state.value?.isRequired || this.hasRole("reader"));

  private readonly pendingRequests = new Set<Promise<unknown>>();
  private readonly loop = new RefreshLoop(() => this.readState(), REFRESH_INTERVAL_MILLIS);

  /** `waitUntilSaved` resolves when no queued change needs the present token any more. */
  constructor(
    private readonly api: ApiClient,
    events: EventStream,
    private readonly waitUntilSaved: () => Promise<void>,
  ) {
    preferences.personalToken.subscribe((token) => {
      api.personalToken = token;
      this.loop.requestUrgentRefresh();
    });
    addEventListener("storage", ({ key, newValue }) => {
      if (key === PERSONAL_TOKEN_KEY) preferences.personalToken.value = newValue ?? "";
      if (newValue !== null) this.resumeSignOut(key);
    });
    for (const key of Object.keys(localStorage)) this.resumeSignOut(key);
    events.subscribe({
      // An edit of statements changes no node.
      onEdit: ({ changes }) => {
        if (changes.length === 0) this.loop.requestRefresh();
      },
      onReset: () => this.loop.requestRefresh(),
    });
  }

  hasRole(role: Role): boolean {
    return this.state.value?.person?.roles.includes(role) ?? false;
  }

  /** A sign-out, in any tab, ends the token that `request` gets only after `request` has ended. */
  runAsPresentPerson<Reply>(request: (sender: Sender) => Promise<Reply>): Promise<Reply> {
    const { personalToken } = this.api;
    const reply = request({ author: this.name.value, personalToken });
    const ended: Promise<unknown> = Promise.allSettled([reply]).then(() =>
      this.pendingRequests.delete(ended),
    );
    this.pendingRequests.add(ended);
    if (personalToken !== "")
      void getLocks()?.request(
        REQUEST_LOCK_PREFIX + personalToken,
        { mode: "shared" },
        () => ended,
      );
    return reply;
  }

  async signIn(path: "/sign-in" | "/enrolments", body: object): Promise<void> {
    const { token } = await this.api.requestJson<{ token: string }>("POST", path, { body });
    await this.replaceToken(token);
  }

  signOut(): Promise<void> {
    return this.replaceToken("");
  }

  /** Text that is still queued is saved under the former sign-in before that ends. */
  private async replaceToken(token: string): Promise<void> {
    const personalToken = preferences.personalToken.value;
    preferences.personalToken.value = token;
    this.state.value = { isRequired: true };
    if (personalToken !== "") {
      void this.finishSignOut(personalToken);
      try {
        localStorage.setItem(SIGN_OUT_PREFIX + personalToken, "");
      } catch (error) {
        console.warn("The storage is full, so the sign-out does not survive a reload.", error);
      }
    }
    if (token !== "") await this.readState();
  }

  private resumeSignOut(storageKey: string | null): void {
    if (storageKey?.startsWith(SIGN_OUT_PREFIX))
      void this.finishSignOut(storageKey.slice(SIGN_OUT_PREFIX.length));
  }

  /** Any tab may run it, and several at once. */
  private async finishSignOut(personalToken: string): Promise<void> {
    await Promise.all([this.waitUntilSaved(), ...this.pendingRequests]);
    await getLocks()?.request(REQUEST_LOCK_PREFIX + personalToken, () => {});
    while (isTokenQueued(personalToken)) await sleep(QUEUE_POLL_INTERVAL_MILLIS);
    if (personalToken.startsWith(this.api.token))
      await retryUntilAnswered(() => this.api.requestJson("POST", "/sign-out", { personalToken }));
    localStorage.removeItem(SIGN_OUT_PREFIX + personalToken);
  }

  private async readState(): Promise<void> {
    const { personalToken } = this.api;
    const state = await this.api.requestJson<SignInState>("GET", "/sign-in", { personalToken });
    if (personalToken === this.api.personalToken) this.state.value = state;
    if (!state.isRequired) return;
    type Reply = { devices: { id: string; name: string }[] };
    authorContext.value = await this.api.requestJson<Reply>("GET", "/devices");
  }
}
