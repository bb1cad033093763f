import { useState } from "preact/hooks";
import type { HistoryItem, ItemPage, ManualNode, NodeId } from "../../api/types";
import { formatVersions } from "../../page/model/marked-text";
import type { CommandBase } from "../state/command-base";
import { useQuery } from "../state/use-query";
import {
  describeType,
  formatAuthor,
  formatOrigin,
  formatTime,
  formatTitle,
} from "../state/wording";
import type { Workspace } from "../state/workspace";
import { ActionButton, Pager, QueryStatus } from "../widgets/parts";

const HISTORY_PAGE_SIZE = 500;

/** One author's text edits that are closer together than this are shown as one version. */
const TYPING_PAUSE_MILLIS = 60_000;

const COLUMN_ATTRIBUTE_PATTERN = /^keel-(position|deleted)-/;

const CHANGE_LABELS = new Map([
  ["created", "created it"],
  ["label", "renamed it"],
  ["text", "changed the text"],
  ["attributes", "changed its properties"],
  ["marks", "changed the formatting"],
  ["split", "split it off the text before it"],
  ["joined", "joined the next text to it"],
  ["moved", "moved it"],
  ["deleted", "deleted it"],
  ["restored", "restored it"],
]);

/** Keeps the end of each run of typing, and the text before each deletion. Newest first. */
function mergeTyping(items: HistoryItem[]): HistoryItem[] {
  const isTyping = ({ changes, textSource }: HistoryItem) =>
    !textSource &&
    changes.includes("text") &&
    changes.every((change) => change === "text" || change === "marks");
  return items.filter((item, index) => {
    const newer = items[index - 1];
    const older = items[index + 1];
    const isPeak =
      newer &&
      !isExtension(item.text, newer.text) &&
      !(older && isExtension(item.text, older.text));
    return !(
      newer &&
      isTyping(item) &&
      isTyping(newer) &&
      newer.author === item.author &&
      newer.otherNode === item.otherNode &&
      !isPeak &&
      Math.abs(newer.timeMillis! - item.timeMillis!) < TYPING_PAUSE_MILLIS
    );
  });
}

/** Whether `longer` is `text` with at most one insertion. */
function isExtension(text: string, longer: string): boolean {
  let prefixLength = 0;
  while (prefixLength < text.length && text[prefixLength] === longer[prefixLength]) prefixLength++;
  return longer.length >= text.length && longer.endsWith(text.slice(prefixLength));
}

function describeChanges({ changes, textSource }: HistoryItem): string {
  if (textSource) return CHANGE_LABELS.get(textSource)!;
  const shown = changes.includes("created") ? ["created"] : changes;
  return new Intl.ListFormat("en-GB").format(
    shown.map((change) => CHANGE_LABELS.get(change) ?? change),
  );
}

/** A table's attributes hold its column order, which the version of a title does not show. */
function listRestoredFields(version: HistoryItem, current: ManualNode): string[] | undefined {
  const hasOtherColumns = Object.keys({ ...version.attributes, ...current.attributes }).some(
    (name) =>
      COLUMN_ATTRIBUTE_PATTERN.test(name) && version.attributes[name] !== current.attributes[name],
  );
  return hasOtherColumns && version.label !== current.label ? ["label", "text"] : undefined;
}

function Timeline({ workspace, node }: { workspace: Workspace; node: NodeId }) {
  const { api } = workspace;
  const [cursors, setCursors] = useState<string[]>([]);
  const result = useQuery(workspace, () => {
    const query = { limit: HISTORY_PAGE_SIZE, cursor: cursors.at(-1) };
    type Reply = ItemPage<HistoryItem> & { complete: boolean };
    return Promise.all([
      api.requestJson<Reply>("GET", `/nodes/${node}/history`, { query }),
      api.getNode(node),
      api.getLocations([node]),
    ]);
  }, [cursors]);
  if (!result.value) return <QueryStatus result={result} />;
  const [page, current, [location]] = result.value;

  async function moveBack(base: CommandBase, { edit, parent }: HistoryItem) {
    if (await workspace.confirmDestination(parent!)) {
      await workspace.revertNode(base, node, edit, ["location"]);
    }
  }

  // Each version before a change of the marks may differ.
  const marksIndex = page.items.findIndex(({ changes }) => changes.includes("marks"));
  const items = mergeTyping(page.items);
  const texts = formatVersions(items);
  return (
    <>
      {location && (
        <div>
          <div class="detail sentence">{describeType(location.type)}</div>
          <h3 class="history-subject">{formatTitle(location)}</h3>
        </div>
      )}
      <QueryStatus result={result} />
      {!page.complete && (
        <p class="card">
          This list may lack the latest versions, since some edits have not reached this computer.
          No version can be restored until they arrive.
        </p>
      )}
      <ol class="timeline">
        {items.map((item, index) => {
          const isPlacement =
            !item.otherNode && (item.changes.includes("moved") || item.changes.includes("created"));
          const hasOtherContent =
            item.label !== current.label ||
            item.text !== current.text ||
            (marksIndex >= 0 && page.items.indexOf(item) > marksIndex) ||
            JSON.stringify(item.attributes) !== JSON.stringify(current.attributes);
          return (
            <li key={item.edit}>
              {/* An import has no author. */}
              {!item.author && item.changes.includes("created") ? (
                <strong>Created</strong>
              ) : (
                <>
                  <strong>{formatAuthor(item.author)}</strong> {describeChanges(item)}
                </>
              )}
              {isPlacement &&
                item.parentLabel &&
                ` ${item.changes.includes("created") ? "in" : "into"} “${item.parentLabel}”`}
              <div class="detail">{formatTime(item.timeMillis!)}</div>
              {(item.label || item.text) && (
                <blockquote>{[item.label, texts[index]].filter(Boolean).join("\n")}</blockquote>
              )}
              <div class="card-actions">
                {item.otherNode && (
                  <button class="link" onClick={() => workspace.showHistory(item.otherNode!)}>
                    This text was in another item; show its history
                  </button>
                )}
                {page.complete && hasOtherContent && !item.otherNode && (
                  <ActionButton
                    workspace={workspace}
                    action={(base) =>
                      workspace.revertNode(base, node, item.edit, listRestoredFields(item, current))
                    }
                  >
                    Restore this version
                  </ActionButton>
                )}
                {page.complete && isPlacement && item.parent !== current.parent && (
                  <ActionButton workspace={workspace} action={(base) => moveBack(base, item)}>
                    Move it back here
                  </ActionButton>
                )}
                {item.deleted && current.state !== "live" && (
                  <ActionButton
                    workspace={workspace}
                    action={(base) => workspace.submitEdit(base, [{ op: "restore", node }])}
                  >
                    Undo the deletion
                  </ActionButton>
                )}
                <button
                  class="link"
                  onClick={() =>
                    workspace.showHolders(item.edit, `The edit by ${formatOrigin(item)}`)
                  }
                >
                  Who has it?
                </button>
              </div>
            </li>
          );
        })}
      </ol>
      <Pager cursors={cursors} next={page.next} onChange={setCursors} />
    </>
  );
}

/** The versions of the node that was last chosen or had the caret, or else of the open section. */
export function NodeHistory({ workspace }: { workspace: Workspace }) {
  const node = workspace.historyNode.value ?? workspace.navigation.sectionId.value;
  const section = workspace.navigation.section.value;
  const labelNode = node === section?.id ? section.labelNode : undefined;
  return (
    <>
      {node && <Timeline key={node} workspace={workspace} node={node} />}
      {labelNode && <Timeline key={labelNode} workspace={workspace} node={labelNode} />}
      <p class="detail">Click a paragraph, step or cell on the page to see its history.</p>
    </>
  );
}
