/**
 * Schedules background rendering around typing. A browser paints a key at once only if it has
 * painted nothing else in the current display interval; otherwise the key waits up to 17 ms. So
 * while the user types, other updates start directly after a key's frame, when the next key is
 * furthest away. journal/editor-keystroke.md has the measurements.
 */

/** Typing has paused once no key has followed for this long. */
const PAUSE_MILLIS = 250;
/** Updates may still start this long after a key's frame. */
const GAP_MILLIS = 5;

let pauseTimer: ReturnType<typeof setTimeout> | undefined;
let gapEndMillis = 0;
const gapWaiters: (() => void)[] = [];
const pauseWaiters: (() => void)[] = [];

function resolveWaiters(waiters: (() => void)[]): void {
  for (const resolve of waiters.splice(0)) resolve();
}

function handleKey(): void {
  gapEndMillis = 0;
  clearTimeout(pauseTimer);
  pauseTimer = setTimeout(() => {
    pauseTimer = undefined;
    resolveWaiters(gapWaiters);
    resolveWaiters(pauseWaiters);
  }, PAUSE_MILLIS);
  requestAnimationFrame(() =>
    setTimeout(() => {
      gapEndMillis = performance.now() + GAP_MILLIS;
      resolveWaiters(gapWaiters);
    }),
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

export async function waitForTypingPause(): Promise<void> {
  if (pauseTimer !== undefined) await new Promise<void>((resolve) => pauseWaiters.push(resolve));
}
