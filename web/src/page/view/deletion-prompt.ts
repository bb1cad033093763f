import type { Deletion, DeletionSize } from "../../common/deletion-size";

/** Queues the input that would delete a large selection, and runs it once that is confirmed. */
export class DeletionPrompt {
  /** Present while the queued input runs. */
  confirmedSize: DeletionSize | undefined;
  private queuedInputs: (() => unknown)[] | undefined;

  constructor(
    private readonly confirmDeletion: (deletion: Deletion) => Promise<DeletionSize | undefined>,
  ) {}

  async queueInput(deletion: Deletion, input: () => unknown): Promise<void> {
    if (this.queuedInputs) return void this.queuedInputs.push(input);
    const inputs = [input];
    this.queuedInputs = inputs;
    try {
      this.confirmedSize = await this.confirmDeletion(deletion);
      if (this.confirmedSize && this.queuedInputs === inputs) inputs.forEach((run) => run());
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
