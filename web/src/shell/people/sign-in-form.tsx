import { useState } from "preact/hooks";
import { ApiError } from "../../api/client";
import type { PeopleReply } from "../../api/people-types";
import { useQuery } from "../state/use-query";
import type { Workspace } from "../state/workspace";
import { RequestForm, SecretField } from "./request-form";

/** Signs in with a key on this computer, or enrols one. */
export function SignInForm({ workspace, onDone }: { workspace: Workspace; onDone: () => void }) {
  const { account, api } = workspace;
  const [hasChosenCode, setChosenCode] = useState(false);
  const { value, error } = useQuery(
    workspace,
    () => api.requestJson<PeopleReply>("GET", "/people"),
    [],
    false,
  );
  if (!value) return <p>{error ?? "Loading…"}</p>;
  const enrolled = value.items.filter((each) => each.isEnrolledHere && each.roles.length > 0);
  if (hasChosenCode || enrolled.length === 0) {
    return (
      <RequestForm
        feedback={workspace.feedback}
        key="enrol"
        submitLabel="Enrol"
        onCancel={onDone}
        onSubmit={async (getField) => {
          const passphrase = getField("passphrase");
          if (passphrase !== getField("repetition"))
            throw new ApiError(400, "bad_request", "The two passphrases differ.");
          await account.signIn("/enrolments", { code: getField("code"), passphrase });
          onDone();
        }}
      >
        <p>
          Your enrolment code adds you to this computer, or resets your passphrase here. Keep it
          secret. A publisher can give you a new one.
        </p>
        <label>
          <span>Enrolment code</span>
          <textarea class="text-field" name="code" rows={4} spellcheck={false} required />
        </label>
        <SecretField label="New passphrase (at least 8 characters)" name="passphrase" />
        <SecretField label="Repeat the passphrase" name="repetition" />
      </RequestForm>
    );
  }
  return (
    <RequestForm
      feedback={workspace.feedback}
      submitLabel="Sign in"
      onCancel={onDone}
      onSubmit={async (getField) => {
        await account.signIn("/sign-in", {
          person: getField("person"),
          passphrase: getField("passphrase"),
        });
        onDone();
      }}
    >
      <label>
        <span>Person</span>
        <select class="text-field" name="person">
          {enrolled.map(({ id, name }) => (
            <option key={id} value={id}>
              {name}
            </option>
          ))}
        </select>
      </label>
      <SecretField label="Passphrase" name="passphrase" />
      <button class="button" type="button" onClick={() => setChosenCode(true)}>
        Not listed, or forgot it? Use your code
      </button>
    </RequestForm>
  );
}
