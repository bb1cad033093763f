/** Loads the part of a long list that is around the caret, which a command needs in order to act. */
import type { Position } from "../model/anchors";
import type { PageSession } from "../sync/session";

export const MISSING_WINDOW_MESSAGE =
  "Your input was not applied: this part of the long table or list cannot be loaded until Keel answers.";

export class CaretWindow {
  private request: Promise<void> | undefined;

  constructor(
    private readonly session: PageSession,
    private readonly getCaret: () => Position | null,
    private readonly onLoad: () => void,
  ) {}

  /** While it is true, no input may change the text. */
  get isLoading(): boolean {
    return this.request !== undefined;
  }

  /** The page has the caret's node even outside its window, but without its row and siblings. */
  loadIfScrolledAway(): void {
    const { nodes, section } = this.session.model;
    const node = nodes.get(this.getCaret()?.node ?? "");
    if (node?.section === section && node.state === "live") this.loadWindow();
  }

  loadWindow(): void {
    if (this.request) return;
    const request = this.session.openNode(this.getCaret()!.node, this.session.requestedSection);
    this.request = request;
    void request.then(() => {
      if (this.request !== request) return;
      this.request = undefined;
      this.onLoad();
    });
  }

  /** Call it when the user has put the caret into shown text. */
  cancelLoad(): void {
    this.request = undefined;
  }
}
