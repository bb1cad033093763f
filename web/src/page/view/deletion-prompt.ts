import type { Deletion, DeletionSize } from "../../common/deletion-size";

const DISCARDED_MESSAGE =
  "Nothing was deleted: the selection changed while that command waited for Keel.";

/** Queues the input that would delete a large selection, and runs it once that is confirmed. */
export class DeletionPrompt {
  /** Present while the queued input runs. */
  confirmedSize: DeletionSize | undefined;
  private queuedInputs: (() => unknown)[] | undefined;

  constructor(
    private readonly confirmDeletion: (deletion: Deletion) => Promise<DeletionSize | undefined>,
    private readonly showWarning: (message: string) => void,
  ) {}

  async queueInput(deletion: Deletion, input: () => unknown): Promise<void> {
    if (this.queuedInputs) return void this.queuedInputs.push(input);
    const inputs = [input];
    this.queuedInputs = inputs;
    try {
      this.confirmedSize = await this.confirmDeletion(deletion);
      if (!this.confirmedSize) return;
      if (this.queuedInputs === inputs) inputs.forEach((run) => run());
      else this.showWarning(DISCARDED_MESSAGE);
    } finally {
      this.confirmedSize = undefined;
      if (this.queuedInputs === inputs) this.discardInput();
    }
  }

  /** Call it when the selection changes: the confirmation is only valid for the measured one. */
  discardInput(): void {
    this.queuedInputs = undefined;
  }
}
