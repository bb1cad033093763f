import { computed, signal } from "@preact/signals";
import type { ApiClient } from "../../api/client";
import type { EventStream } from "../../api/events";
import type { NodeId, NodeLocation, TextMatch, TreeChange } from "../../api/types";
import type { Page } from "../../common/page-contract";
import type { Feedback } from "./feedback";
import { preferences } from "./preferences";
import { RefreshLoop, retryUntilAnswered } from "../../api/scheduling";

const REFRESH_INTERVAL_MILLIS = 300;

/** Returns a link that names the node by its id, so it survives moves and works on every peer. */
export function formatLink(node: NodeId): string {
  return `${location.origin}/#node=${node}`;
}

export function parseLink(text: string): NodeId | null {
  return /[#&]node=([\w-]+)/.exec(text)?.[1] ?? null;
}

/** Whether `change` can alter the rows or numbers of an outline. */
export function isStructural({ op }: TreeChange): boolean {
  return op === "insert" || op === "delete" || op === "move" || op === "setState";
}

function findSection(node: NodeLocation): NodeLocation {
  if (node.isSection) return node;
  const index = node.ancestors.findLastIndex((ancestor) => ancestor.isSection);
  return index < 0
    ? node
    : { ...node.ancestors[index]!, ancestors: node.ancestors.slice(0, index) };
}

/** Keeps the URL, the open section and the page in agreement. */
export class Navigation {
  /** The open section, with its current number and ancestors. */
  readonly section = signal<NodeLocation | null>(null);
  readonly sectionId = computed(() => this.section.value?.id ?? null);
  /** The node that was last navigated to: the open section or a node in it. */
  readonly target = signal<NodeLocation | null>(null);

  private readonly loop = new RefreshLoop(() => this.refreshSection(), REFRESH_INTERVAL_MILLIS);
  private page?: Page;
  private requestCount = 0;

  constructor(
    private readonly api: ApiClient,
    events: EventStream,
    private readonly feedback: Feedback,
  ) {
    events.subscribe({
      onReset: () => this.loop.requestRefresh(),
      onEdit: ({ changes }) => {
        const labelNode = this.section.value?.labelNode;
        if (
          changes.some(
            (change) =>
              isStructural(change) || change.op === "relabel" || change.node === labelNode,
          )
        ) {
          this.loop.requestRefresh();
        }
      },
    });
  }

  attachPage(page: Page): void {
    this.page = page;
    addEventListener("hashchange", () => this.openLink(parseLink(location.hash)));
    const linked = parseLink(location.hash);
    this.feedback.runAction(async () => {
      if (linked && (await this.openNode(linked, false))) return;
      if (linked) this.reportUnknownLink();
      const previous = preferences.lastSection.value;
      if (!previous || !(await this.openNode(previous, false))) await this.openNode(null, false);
    });
  }

  /** Opens the section that holds `node`; with `takeFocus`, also puts the caret in the node. */
  navigateTo(node: NodeId, takeFocus = false, matches?: TextMatch[]): void {
    if (parseLink(location.hash) !== node) history.pushState(null, "", `#node=${node}`);
    this.openLink(node, takeFocus, matches);
  }

  private openLink(node: NodeId | null, takeFocus = false, matches?: TextMatch[]): void {
    this.feedback.runAction(async () => {
      if (!(await this.openNode(node, takeFocus, matches))) this.reportUnknownLink();
    });
  }

  private reportUnknownLink(): void {
    const message = "The linked section is not on this computer. It may arrive with the next sync.";
    this.feedback.showNotice({ message, tone: "warning", key: "unknown-link" });
  }

  /** Opens `node`, or the root for null. Returns false if the peer does not hold it. */
  private async openNode(
    node: NodeId | null,
    takeFocus: boolean,
    matches?: TextMatch[],
  ): Promise<boolean> {
    const requestNumber = ++this.requestCount;
    const { changeCount } = this.page!;
    const focused = document.activeElement;
    const [target] = await retryUntilAnswered(async () =>
      this.api.getLocations([node ?? (await this.api.getNode("root")).id]),
    );
    if (!target) return false;
    if (requestNumber !== this.requestCount) return true;
    const section = findSection(target);
    if (this.page!.changeCount !== changeCount && this.page!.requestedSection !== section.id) {
      // The user has resumed writing in the open section, where the next keys belong too.
      history.replaceState(null, "", `#node=${this.page!.requestedSection}`);
      return true;
    }
    this.section.value = section;
    this.target.value = target;
    this.loop.requestRefresh(); // An event that overtook the reply refreshed the previous section.
    preferences.lastSection.value = section.id;
    await this.page!.openSection(section.id);
    if (requestNumber === this.requestCount) {
      this.page!.setSectionNumber(section.number);
      // If the user has moved on meanwhile, keys meant for another field must not enter the text.
      const isFocusUnchanged = [focused, document.body].includes(document.activeElement);
      this.page!.revealNode(target.id, takeFocus && isFocusUnchanged, matches);
    }
    return true;
  }

  private async refreshSection(): Promise<void> {
    const id = this.sectionId.value;
    if (id === null) return;
    const [section] = await this.api.getLocations([id]);
    if (
      section?.id === this.sectionId.value &&
      JSON.stringify(section) !== JSON.stringify(this.section.value)
    ) {
      this.section.value = section;
      this.page!.setSectionNumber(section.number);
    }
  }
}
