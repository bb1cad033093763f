import { insertBlock, moveBlocks, PARAGRAPH } from "./block-commands";
import type { Command } from "./draft";
import { indentItems, outdentItems } from "./list-commands";
import { moveToNextCell } from "./table-commands";
import { deleteBackward, deleteForward, splitBlock } from "./text-commands";

/** The keys whose effect does not depend on the view. */
export const KEY_COMMANDS = {
  Enter: splitBlock,
  Backspace: deleteBackward,
  Delete: deleteForward,
  "Mod-Enter": (draft) => insertBlock(draft, PARAGRAPH),
  // Tab never leaves the text, where the next keys belong. Escape and F6 do.
  Tab: (draft) => moveToNextCell(draft, 1) || indentItems(draft),
  "Shift-Tab": (draft) => moveToNextCell(draft, -1) || outdentItems(draft),
  "Alt-ArrowUp": (draft) => moveBlocks(draft, -1),
  "Alt-ArrowDown": (draft) => moveBlocks(draft, 1),
} satisfies Record<string, Command>;
