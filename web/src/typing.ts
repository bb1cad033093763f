/**
 * Schedules background work around typing. A browser paints a key at once only if it has painted
 * nothing for about two display intervals; otherwise the key waits up to 17 ms for the next one. So
 * while the user types, nothing else causes a frame: the peer's replies are shown in the frame of
 * the next key, requests start after it, and the shell waits for a pause.
 * journal/editor-page-latency.md has the measurements.
 */

/** Typing has paused once no key has followed for this long. */
const PAUSE_MILLIS = 250;
/** Requests may still start this long after a key's frame. */
const GAP_MILLIS = 5;

/** Leaves the processor to the compositor, which finishes the key's frame on other threads. */
const COMMIT_MILLIS = 2;
/** Continuous typing holds an update back for at most this long. */
const MAX_DEFERRAL_MILLIS = 2000;

let pauseTimer: ReturnType<typeof setTimeout> | undefined;
let gapEndMillis = 0;
const frameWaiters: (() => void)[] = [];
const gapWaiters: (() => void)[] = [];

function resolveWaiters(waiters: (() => void)[]): void {
  for (const resolve of waiters.splice(0)) resolve();
}

function endTyping(): void {
  clearTimeout(pauseTimer);
  pauseTimer = undefined;
  resolveWaiters(frameWaiters);
  resolveWaiters(gapWaiters);
}

function handleKey({ key, ctrlKey, altKey, metaKey }: KeyboardEvent): void {
  gapEndMillis = 0;
  clearTimeout(pauseTimer);
  // The user waits for the result of a shortcut, such as an undo. AltGr reports Ctrl and Alt.
  const isShortcut = key.length === 1 && (metaKey || (ctrlKey && !altKey));
  pauseTimer = setTimeout(endTyping, isShortcut ? 0 : PAUSE_MILLIS);
  requestAnimationFrame(() => {
    resolveWaiters(frameWaiters);
    setTimeout(() => {
      gapEndMillis = performance.now() + GAP_MILLIS;
      resolveWaiters(gapWaiters);
    }, COMMIT_MILLIS);
  });
}

/** Treats the keys pressed in `element` as typing, until a pause, a click or a change of focus. */
export function observeTyping(element: HTMLElement): void {
  element.addEventListener("keydown", handleKey, { capture: true });
  element.addEventListener("focusout", endTyping);
  addEventListener("pointerdown", endTyping, { capture: true });
}

/** Resolves in the next key's frame, before its layout, or when typing pauses. */
export async function waitForTypingFrame(): Promise<void> {
  if (pauseTimer !== undefined) await new Promise<void>((resolve) => frameWaiters.push(resolve));
}

/** Resolves after the next key's frame, or when typing pauses; at once if nobody types. */
export async function waitForTypingGap(): Promise<void> {
  if (pauseTimer === undefined || performance.now() < gapEndMillis) return;
  await new Promise<void>((resolve) => gapWaiters.push(resolve));
}

/** Resolves when typing pauses, or else in a gap after `MAX_DEFERRAL_MILLIS`. */
export async function waitForTypingPause(): Promise<void> {
  const endMillis = performance.now() + MAX_DEFERRAL_MILLIS;
  while (pauseTimer !== undefined && performance.now() < endMillis) {
    await new Promise<void>((resolve) => gapWaiters.push(resolve));
  }
}
