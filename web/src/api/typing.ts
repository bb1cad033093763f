/**
 * Schedules background work around typing. A browser paints a key at once only if it has painted
 * nothing for about two display intervals; otherwise the key waits up to 17 ms for the next one. So
 * while the user types, replies are shown and requests start only in the gap directly after a key's
 * frame, when the next key is furthest away, and the shell waits for a pause.
 * journal/editor-page-latency.md has the measurements.
 */

/** Typing has paused once no key has followed for this long. */
const PAUSE_MILLIS = 250;
/** The length of a gap. Work that it starts runs to its end. */
const GAP_MILLIS = 5;
/** Leaves the processor to the compositor, which finishes the key's frame on other threads. */
const COMMIT_MILLIS = 2;
/** Continuous typing holds an update back for at most this long. */
const MAX_DEFERRAL_MILLIS = 2000;

let pauseTimer: ReturnType<typeof setTimeout> | undefined;
let gapTimer: ReturnType<typeof setTimeout> | undefined;
const gapWaiters: (() => void)[] = [];

function resolveWaiters(): void {
  for (const resolve of gapWaiters.splice(0)) resolve();
}

function beginGap(): void {
  gapTimer ??= setTimeout(endGap, GAP_MILLIS);
  resolveWaiters();
}

function endGap(): void {
  clearTimeout(gapTimer);
  gapTimer = undefined;
}

function endTyping(): void {
  clearTimeout(pauseTimer);
  pauseTimer = undefined;
  resolveWaiters();
}

function handleKey({ key, ctrlKey, altKey, metaKey }: KeyboardEvent): void {
  endGap();
  clearTimeout(pauseTimer);
  // The user waits for the result of a shortcut, such as an undo. AltGr reports Ctrl and Alt.
  const isShortcut = key.length === 1 && (metaKey || (ctrlKey && !altKey));
  pauseTimer = setTimeout(endTyping, isShortcut ? 0 : PAUSE_MILLIS);
  // The outer timer runs once the frame's layout and paint have ended.
  requestAnimationFrame(() => setTimeout(() => setTimeout(beginGap, COMMIT_MILLIS)));
}

/** Treats the keys pressed in `element` as typing, until a pause, a click or a change of focus. */
export function observeTyping(element: HTMLElement): void {
  element.addEventListener("keydown", handleKey, { capture: true });
  element.addEventListener("focusout", endTyping);
  addEventListener("pointerdown", endTyping, { capture: true });
}

/** Resolves after the next key's frame, or when typing pauses; at once if nobody types. */
export async function waitForTypingGap(): Promise<void> {
  if (pauseTimer === undefined || gapTimer !== undefined) return;
  await new Promise<void>((resolve) => gapWaiters.push(resolve));
}

/** Resolves when typing pauses, or else in a gap after `MAX_DEFERRAL_MILLIS`. */
export async function waitForTypingPause(): Promise<void> {
  const endMillis = performance.now() + MAX_DEFERRAL_MILLIS;
  while (pauseTimer !== undefined && performance.now() < endMillis) {
    await new Promise<void>((resolve) => gapWaiters.push(resolve));
  }
}
