import type { FindingGroup } from "../../api/control-types";
import type { ConflictKind } from "../../api/types";
import { CONFLICT_NAMES } from "../../page/view/decorations";
import { formatCount, formatTitle } from "../state/wording";
import type { Workspace } from "../state/workspace";
import { NodeLink } from "../widgets/parts";

/** A release can name `version`, the state that `groups` describe. */
export function checkManual({ api }: Workspace) {
  return api.requestJson<{ version: string; groups: FindingGroup[] }>("GET", "/check");
}

export function formatFindings({ kind, count }: FindingGroup): string {
  return formatCount(count, kind.replace("_", " "));
}

export function Findings({ workspace, groups }: { workspace: Workspace; groups: FindingGroup[] }) {
  return (
    <section class="card" aria-label="Check">
      {groups.length === 0 && "The check found nothing."}
      {groups.map((group) => (
        <details key={group.kind}>
          <summary>{formatFindings(group)}</summary>
          <ul class="node-links">
            {group.items.map(({ node, text, section }) => (
              <li>
                <NodeLink workspace={workspace} node={node}>
                  {formatTitle(section)}
                </NodeLink>
                <div class="detail">
                  {(group.kind === "open_conflict" && CONFLICT_NAMES[text as ConflictKind]) || text}
                </div>
              </li>
            ))}
            {group.count > group.items.length && (
              <li class="detail">and {group.count - group.items.length} more</li>
            )}
          </ul>
        </details>
      ))}
    </section>
  );
}
