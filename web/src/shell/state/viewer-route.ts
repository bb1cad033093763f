import { signal } from "@preact/signals";
import { createStateQuery, type ManualState } from "../../api/release-types";
import type { NodeId } from "../../api/types";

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

  constructor() {
    addEventListener("hashchange", () => (this.view.value = parseView()));
  }

  openView(view: StateView | null): void {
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
    history.pushState(null, "", `#${values}`);
    this.view.value = view;
  }
}
