/** Loads the section and the rows around the caret, which a command needs in order to act. */
import type { Position } from "../model/anchors";
import { listPath } from "../model/page-model";
import type { PageSession } from "../sync/session";

export const MISSING_WINDOW_MESSAGE =
  "Nothing was changed: the text around the caret cannot be loaded until Keel answers.";

const MAX_READ_COUNT = 100;

export class CaretWindow {
  private request: Promise<void> | undefined;

  constructor(
    private readonly session: PageSession,
    private readonly getCaret: () => Position | null,
    private readonly onLoad: () => void,
  ) {}

  /** While it is true, no command may run. */
  get isLoading(): boolean {
    return this.request !== undefined;
  }

  /** Whether the caret's text has left the section. Typing at it then needs no other node. */
  get isInOtherSection(): boolean {
    const { model } = this.session;
    const path = listPath(model, this.getCaret()?.node ?? "");
    return this.isDetached && path.every(({ section }) => section !== model.section);
  }

  /** The page has the caret's node even outside its window or section, but without its ancestors. */
  loadIfDetached(): void {
    if (this.isDetached) this.loadWindow();
  }

  loadWindow(): void {
    if (this.request) return;
    const request = this.readUntilAttached();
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

  private get isDetached(): boolean {
    const { model } = this.session;
    const caret = this.getCaret();
    const path = listPath(model, caret?.node ?? "");
    const isScrolledAway = path.some(({ section, state }) => section && state === "live");
    return caret !== null && (isScrolledAway || path.at(-1)!.id !== model.section);
  }

  /** The page follows the caret into another section once the caret's node is saved. */
  private async readUntilAttached(): Promise<void> {
    const { session } = this;
    const mayChange = () =>
      session.queue.intents.length > 0 || session.requestedSection !== session.model.section;
    let readCount = 0;
    do await session.openNode(this.getCaret()!.node, session.requestedSection);
    while (this.isDetached && mayChange() && ++readCount < MAX_READ_COUNT);
  }
}
