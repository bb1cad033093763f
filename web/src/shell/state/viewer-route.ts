import { signal } from "@preact/signals";
import { createStateQuery, type ManualState } from "../../api/release-types";
import type { NodeId } from "../../api/types";
import { parseLink } from "./navigation";

/** A node in one state of the manual, with change bars against `baseline`. */
export interface StateView {
  state: ManualState;
  baseline: ManualState | null;
  node: NodeId;
  /** The only hull whose content is shown. */
  hull?: string;
}

function parseState(release: string | null, asOf: string | null): ManualState | null {
  if (release !== null) return { release };
  return asOf === null ? null : { asOf };
}

function parseView(): StateView | null {
  const values = new URLSearchParams(location.hash.slice(1));
  const state = parseState(values.get("release"), values.get("asOf"));
  const baseline = parseState(values.get("sinceRelease"), values.get("sinceTime"));
  const hull = values.get("hull") ?? undefined;
  return state && { state, baseline, node: values.get("view") ?? "root", hull };
}

/** What the read-only viewer shows. It is in the URL, so a reload never turns it into the draft. */
export class ViewerRoute {
  /** Null while the editor is shown. */
  readonly view = signal(parseView());

  /** Returns the view that shows a link to `node` which is followed in `previous`; null for the editor. */
  findLinkedView?: (previous: StateView, node: NodeId) => StateView | null;

  constructor() {
    addEventListener("hashchange", () => {
      const [previous, view] = [this.view.value, parseView()];
      const node = parseLink(location.hash) ?? "root";
      const linked = previous && !view && this.findLinkedView?.(previous, node);
      if (linked) this.openView(linked, true);
      else this.view.value = view;
    });
  }

  /** With `replacesEntry`, Back does not return to the present URL. */
  openView(view: StateView | null, replacesEntry = false): void {
    const node = new URLSearchParams(location.hash.slice(1)).get("node");
    const query = view && {
      ...createStateQuery(view.state, view.baseline),
      view: view.node,
      hull: view.hull,
    };
    const values = new URLSearchParams();
    for (const [name, value] of Object.entries({ node, ...query })) {
      if (value) values.set(name, value);
    }
    history[replacesEntry ? "replaceState" : "pushState"](null, "", `#${values}`);
    this.view.value = view;
  }
}
