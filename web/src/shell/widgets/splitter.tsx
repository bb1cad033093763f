import type { ComponentChildren } from "preact";
import { preferences } from "../state/preferences";

const DEFAULT_WIDTH = 320;
const MIN_WIDTH = 200;
const MAX_WIDTH = 640;
const KEY_STEP = 20;

function setWidth(width: number): void {
  preferences.outlineWidth.value = String(
    Math.round(Math.max(MIN_WIDTH, Math.min(MAX_WIDTH, width))),
  );
}

/** The left pane, with a border that the pointer or the arrow keys move. */
export function Splitter({ children }: { children: ComponentChildren }) {
  const width = Number(preferences.outlineWidth.value) || DEFAULT_WIDTH;
  return (
    <div class="split-pane" style={{ width: `${width}px` }}>
      {children}
      <div
        class="splitter"
        role="separator"
        aria-label="Width of the outline"
        aria-orientation="vertical"
        aria-valuenow={width}
        aria-valuemin={MIN_WIDTH}
        aria-valuemax={MAX_WIDTH}
        tabIndex={0}
        onPointerDown={(event) => {
          event.preventDefault();
          event.currentTarget.setPointerCapture(event.pointerId);
        }}
        onPointerMove={(event) => {
          if (event.currentTarget.hasPointerCapture(event.pointerId)) setWidth(event.clientX);
        }}
        onKeyDown={({ key }) => {
          if (key === "ArrowLeft") setWidth(width - KEY_STEP);
          if (key === "ArrowRight") setWidth(width + KEY_STEP);
        }}
      />
    </div>
  );
}
