/**
 * Schedules background rendering around typing. A browser paints a key at once only if it has
 * painted nothing else in the current display interval; otherwise the key waits up to 17 ms. So
 * while the user types, the page is updated directly after a key's frame, when the next key is
 * furthest away, and the shell waits for a pause. journal/editor-keystroke.md has the measurements.
 */

/** Typing has paused once no key has followed for this long. */
const PAUSE_MILLIS = 250;
/** Updates may still start this long after a key's frame. */
const GAP_MILLIS = 5;

/** Leaves the processor to the compositor, which finishes the key's frame on other threads. */
const COMMIT_MILLIS = 2;
/** Continuous typing holds an update back for at most this long. */
const MAX_DEFERRAL_MILLIS = 2000;

let pauseTimer: ReturnType<typeof setTimeout> | undefined;
let gapEndMillis = 0;
const gapWaiters: (() => void)[] = [];

function resolveWaiters(): void {
  for (const resolve of gapWaiters.splice(0)) resolve();
}

function handleKey(): void {
  gapEndMillis = 0;
  clearTimeout(pauseTimer);
  pauseTimer = setTimeout(() => {
    pauseTimer = undefined;
    resolveWaiters();
  }, PAUSE_MILLIS);
  requestAnimationFrame(() =>
    setTimeout(() => {
      gapEndMillis = performance.now() + GAP_MILLIS;
      resolveWaiters();
    }, COMMIT_MILLIS),
  );
}

/** Treats the keys pressed in `element` as typing. */
export function observeTyping(element: HTMLElement): void {
  element.addEventListener("keydown", handleKey, { capture: true });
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
