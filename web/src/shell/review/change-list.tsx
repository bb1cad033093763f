import { h, type ComponentChildren } from "preact";
import type { Change } from "../../api/review-types";
import type { NodeId, NodeLocation } from "../../api/types";
import { formatSide } from "../../common/page-contract";
import { formatVersions } from "../../page/model/marked-text";
import { PICTURE_TAG } from "../../page/pictures/element";
import { diffWords } from "../../common/word-diff";
import { formatPath } from "../widgets/search";
import { describeType, formatAuthor, formatCell, formatTitle } from "../state/wording";
import type { Workspace } from "../state/workspace";

const CONTEXT_LENGTH = 40;
const HULL_PREFIX = "keel-hull-";
const PREVIEWED_NODE_COUNT = 100;

/** A node without a title or text has that of its first child, so its section names it. */
function describeParent(parent: NodeLocation): string {
  const section = [...parent.ancestors, parent].findLast(({ isSection }) => isSection) ?? parent;
  const title = `“${formatTitle(section)}”`;
  const type = describeType(parent.type);
  return section === parent || type === "body" ? title : `the ${type} in ${title}`;
}

/** Returns what happened to the node, such as `moved from “2 Hull”`. */
export function describeChange({ kind, attribute, location, source, after }: Change): string {
  const other = source ? `“${formatTitle(source)}”` : "elsewhere";
  const isTextBreak = !location?.isSection;
  switch (kind) {
    case "inserted":
      return "added";
    case "moved":
      return source && source.id === location?.ancestors.at(-1)?.id
        ? "reordered"
        : `moved from ${source ? describeParent(source) : other}`;
    case "split":
      return isTextBreak ? "split from the one before" : `split from ${other}`;
    case "joined":
      return isTextBreak ? "joined to the one before" : `joined to ${other}`;
    case "text":
      return "edited";
    case "derived":
      return source ? "changed with the content that it reuses" : "changed with what it refers to";
    case "resolved":
      return "kept in a conflict";
    case "attribute":
      if (attribute === "blob") return "replaced";
      if (attribute?.startsWith(HULL_PREFIX))
        return `${after ? "gained" : "lost"} the hull ${attribute.slice(HULL_PREFIX.length)}`;
      return attribute?.startsWith("keel-") ? "layout changed" : `property “${attribute}” changed`;
    case "unknown":
      return "changed (this computer lacks the history to show how)";
    default:
      return kind;
  }
}

/** Keeps the words of `text` that are next to a difference. */
function shortenContext(text: string, isFirst: boolean, isLast: boolean): string {
  if (text.length <= 2 * CONTEXT_LENGTH) return text;
  const start = isFirst ? "" : text.slice(0, CONTEXT_LENGTH).replace(/\S*$/, "");
  const end = isLast ? "" : text.slice(-CONTEXT_LENGTH).replace(/^\S*/, "");
  return `${start}…${end}`;
}

export function TextDiff({ before, after }: { before: string; after: string }) {
  const formatText = (text: string) => formatSide(text).replaceAll("\ufffc", "◇");
  const parts = diffWords(formatText(before), formatText(after));
  return (
    <>
      {parts.map(({ kind, text }, index) =>
        kind === "same" ? (
          shortenContext(text, index === 0, index === parts.length - 1)
        ) : kind === "added" ? (
          <ins>{text}</ins>
        ) : (
          <del>{text}</del>
        ),
      )}
    </>
  );
}

function ChangedText({ change }: { change: Change }) {
  const [before, after] = formatVersions([
    { text: change.before, marks: change.beforeMarks },
    { text: change.after, marks: change.afterMarks },
  ]);
  return (
    <TextDiff before={change.printedBefore ?? before!} after={change.printedAfter ?? after!} />
  );
}

interface ChangeListProps<Item extends Change> {
  workspace: Workspace;
  changes: readonly Item[];
  /** By default, a click opens the node in the page. */
  onOpen?: (node: NodeId) => void;
  /** By default, the section that holds the node. */
  renderDetail?: (change: Item) => ComponentChildren;
}

export function ChangeList<Item extends Change>(props: ChangeListProps<Item>) {
  const {
    onOpen = (node: NodeId) => props.workspace.navigation.navigateTo(node),
    renderDetail = ({ location, authors = [] }: Item) =>
      [location && formatPath(location, 1), ...authors.map(formatAuthor)]
        .filter(Boolean)
        .join(" · "),
  } = props;
  return (
    <ul class="change-list">
      {props.changes.map((change) => {
        const { location, before, after = "" } = change;
        const hasDiff = before !== undefined && !change.attribute?.startsWith("keel-");
        return (
          <li class={change.kind}>
            <button class="link sentence" onClick={() => onOpen(change.node)}>
              {describeType(location?.type ?? "item")} {describeChange(change)}
            </button>
            <div class="change-content">
              {change.attribute === "blob" ? (
                h(PICTURE_TAG, { "data-blob": after })
              ) : hasDiff ? (
                <ChangedText change={change} />
              ) : (
                (change.content ?? (location && formatTitle(location)))
              )}
            </div>
            {location?.cell && <div class="detail">{formatCell(location.cell)}</div>}
            {hasDiff && location?.state === "deleted" && (
              <div class="detail">In the memory area</div>
            )}
            <div class="detail">{renderDetail(change)}</div>
          </li>
        );
      })}
    </ul>
  );
}

/** The first changes of an edit that has not been made yet. */
export function PreviewCard(props: {
  workspace: Workspace;
  preview: { changes: Change[]; nodeCount: number };
}) {
  const { changes, nodeCount } = props.preview;
  return (
    <section class="card" aria-label="Preview">
      <h3 class="list-heading">
        {nodeCount > PREVIEWED_NODE_COUNT
          ? `Preview of the first ${PREVIEWED_NODE_COUNT} items`
          : "Preview"}
      </h3>
      <ChangeList workspace={props.workspace} changes={changes} />
    </section>
  );
}
