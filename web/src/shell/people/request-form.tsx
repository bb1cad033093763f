import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Feedback } from "../state/feedback";
import { describeError } from "../state/wording";

interface RequestFormProps {
  submitLabel: string;
  /** A failure is shown in the form, which keeps its values. */
  onSubmit: (getField: (name: string) => string) => Promise<void>;
  onCancel: () => void;
  /** Shows a failure that arrives after Escape has closed the form. */
  feedback: Feedback;
  children: ComponentChildren;
}

/** The content of a dialog's form that sends one request. */
export function RequestForm({
  submitLabel,
  onSubmit,
  onCancel,
  feedback,
  children,
}: RequestFormProps) {
  const [isBusy, setBusy] = useState(false);
  const [error, setError] = useState("");
  const submitForm = async (form: HTMLFormElement) => {
    const data = new FormData(form);
    setBusy(true);
    setError("");
    try {
      await onSubmit((name) => (data.get(name) as string | null) ?? "");
    } catch (failure) {
      const message = describeError(failure);
      if (form.isConnected) setError(message);
      else
        feedback.showNotice({
          message: `“${submitLabel}” failed. ${message}`,
          tone: "error",
          isPersistent: true,
        });
    } finally {
      setBusy(false);
    }
  };
  return (
    <>
      <div class="request-fields">
        {children}
        {error && <p role="alert">{error}</p>}
      </div>
      <footer>
        <button class="button" type="button" disabled={isBusy} onClick={onCancel}>
          Cancel
        </button>
        <button
          class="button primary"
          disabled={isBusy}
          onClick={(event) => {
            event.preventDefault();
            const form = event.currentTarget.form!;
            if (form.reportValidity()) void submitForm(form);
          }}
        >
          {submitLabel}
        </button>
      </footer>
    </>
  );
}

export function SecretField({ label, name }: { label: string; name: string }) {
  return (
    <label>
      <span>{label}</span>
      <input class="text-field" type="password" name={name} autocomplete="off" required />
    </label>
  );
}
