/** Decides what may still be sent once the peer may have forgotten its idempotency key. */
import type { PageModel } from "../model/page-model";
import { hasSameCharacters } from "../model/runs";
import { containsId } from "./base-version";
import type { Intent } from "./intents";

/** The peer remembers an idempotency key for a day; a later repetition could apply an edit twice. */
const MAX_KEY_AGE_MILLIS = 23 * 60 * 60 * 1000;

export function hasExpired(sentMillis: number | undefined): boolean {
  return sentMillis !== undefined && Date.now() - sentMillis > MAX_KEY_AGE_MILLIS;
}

/** Whether `intent` would add content a second time if it were saved twice. */
export function addsContent(intent: Intent): boolean {
  if (intent.kind === "splice") return intent.text !== "";
  return ["splitText", "insert", "table"].includes(intent.kind);
}

/** Whether the peer's `page` shows that `intent` has not been saved. */
export function isProvenUnsaved(page: PageModel, intent: Intent): boolean {
  if (intent.kind === "insert") {
    const { baseVersion } = intent;
    const parent = page.nodes.get(intent.parent);
    if (!baseVersion || !parent || parent.isCollapsed || parent.section) return false;
    const showsPosition =
      !parent.window || parent.children.slice(0, -1).includes(intent.after ?? "");
    return showsPosition && parent.children.every((id) => containsId(baseVersion, id));
  }
  if (intent.kind === "mark" || !("seen" in intent) || !intent.seen) return false;
  const node = page.nodes.get(intent.anchor.node);
  return node !== undefined && hasSameCharacters(node.runs, intent.seen.runs);
}
