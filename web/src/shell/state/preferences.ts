import { effect, signal, type Signal } from "@preact/signals";

export const TOKEN_KEY = "keel.token";
export const PERSONAL_TOKEN_KEY = "keel.personalToken";

function createStoredSignal(key: string): Signal<string> {
  const value = signal(localStorage.getItem(key) ?? "");
  effect(() => {
    if (value.value !== "") localStorage.setItem(key, value.value);
    else localStorage.removeItem(key);
  });
  return value;
}

/** What the browser remembers for this peer's origin. The empty string stands for no value. */
export const preferences = {
  token: createStoredSignal(TOKEN_KEY),
  personalToken: createStoredSignal(PERSONAL_TOKEN_KEY),
  name: createStoredSignal("keel.name"),
  guideStep: createStoredSignal("keel.guideStep"),
  /** The administrator key of `keel demo`, until its tour ends. */
  demoKey: createStoredSignal("keel.demoKey"),
  outlineWidth: createStoredSignal("keel.outlineWidth"),
  lastSection: createStoredSignal("keel.lastSection"),
  /** Set from a return until the changes are marked as read; the peer forgets a period when it restarts. */
  unreadOfflinePeriod: createStoredSignal("keel.unreadOfflinePeriod"),
  seenOfflinePeriod: createStoredSignal("keel.seenOfflinePeriod"),
};

/** Removes a parameter from the URL's fragment, so that a copied address does not contain it. */
export function consumeFragmentParameter(name: string): string | null {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const value = parameters.get(name);
  if (value !== null) {
    parameters.delete(name);
    history.replaceState(null, "", parameters.size > 0 ? `#${parameters}` : location.pathname);
  }
  return value;
}
