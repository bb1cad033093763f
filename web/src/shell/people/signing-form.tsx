import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { ROLES, type PeopleReply, type Person, type Role } from "../../api/people-types";
import { useQuery } from "../state/use-query";
import { formatTitle } from "../state/wording";
import type { Workspace } from "../state/workspace";
import { RequestForm, SecretField } from "./request-form";

const ROLE_DESCRIPTIONS: Record<Role, string> = {
  reader: "Reader: comments",
  author: "Author: edits",
  approver: "Approver: approves and rejects sections",
  publisher: "Publisher: releases, and manages people",
};

/** A request that a publisher or an administrator signs. */
export interface Signing {
  title: string;
  explanation: string;
  path: string;
  needsAdministrator: boolean;
  /** The initial values of a grant. */
  grant?: Grant & { id?: string };
}

type Grant = Omit<Person, "id">;

/** Returns the fields of the request, which keep the changes that arrived while the form was open. */
async function createGrantFields(
  workspace: Workspace,
  initial: Grant & { id?: string },
  edited: Grant,
): Promise<Partial<Grant>> {
  if (initial.id === undefined) return edited;
  const name = edited.name === initial.name ? {} : { name: edited.name };
  const isUnchanged = (field: "roles" | "scope") =>
    [...edited[field]].sort().join() === [...initial[field]].sort().join();
  if (name.name !== undefined && isUnchanged("roles") && isUnchanged("scope")) return name;
  const { items } = await workspace.api.requestJson<PeopleReply>("GET", "/people");
  const current = items.find(({ id }) => id === initial.id) ?? initial;
  const hasRole = (role: Role) =>
    (edited.roles.includes(role) === initial.roles.includes(role)
      ? current
      : edited
    ).roles.includes(role);
  return {
    ...name,
    roles: ROLES.filter(hasRole),
    scope: (isUnchanged("scope") ? current : edited).scope,
  };
}

export function openSigningDialog(workspace: Workspace, signing: Signing): void {
  workspace.feedback.openDialog({
    kind: "form",
    title: signing.title,
    renderContent: (onDone) => <SigningForm {...{ workspace, signing, onDone }} />,
  });
}

/** Offers the granted subtrees, and the open section with those around it. None means the manual. */
function ScopeChoice(props: {
  workspace: Workspace;
  scope: string[];
  onChange: (scope: string[]) => void;
}) {
  const { workspace, scope, onChange } = props;
  const section = workspace.navigation.section.value;
  const path = section ? [...section.ancestors, section].slice(1).map(({ id }) => id) : [];
  const [offered] = useState([...new Set([...scope, ...path])]);
  const { value = [] } = useQuery(workspace, () => workspace.api.getLocations(offered), [], false);
  return (
    <>
      <p>
        {scope.length === 0
          ? "Approves in the whole manual."
          : "Approves only in the ticked sections."}{" "}
        To offer another section here, open it first.
      </p>
      {value.map(
        (node) =>
          node && (
            <label key={node.id} class="role-choice">
              <input
                type="checkbox"
                checked={scope.includes(node.id)}
                onChange={({ currentTarget: { checked } }) =>
                  onChange(checked ? [...scope, node.id] : scope.filter((id) => id !== node.id))
                }
              />
              Only in {formatTitle(node)}
            </label>
          ),
      )}
    </>
  );
}

function SigningForm(props: {
  workspace: Workspace;
  signing: Signing;
  onDone: () => void;
}): ComponentChildren {
  const { workspace, signing, onDone } = props;
  const [roles, setRoles] = useState(signing.grant?.roles ?? []);
  const [scope, setScope] = useState(signing.grant?.scope ?? []);
  const [secret, setSecret] = useState<string>();
  if (secret) {
    return (
      <>
        <div class="request-fields">
          <p>
            Copy this now: Keel cannot show it again. Whoever has it can act as its owner, so pass
            it on privately.
          </p>
          <textarea
            class="text-field"
            aria-label="Secret"
            rows={6}
            value={secret}
            readOnly
            onFocus={({ currentTarget }) => currentTarget.select()}
          />
        </div>
        <footer>
          <a class="button" download="keel-secret.txt" href={`data:text/plain,${secret}`}>
            Save as a file
          </a>
          <button class="button primary">Done</button>
        </footer>
      </>
    );
  }
  const usesAdminKey =
    signing.needsAdministrator ||
    roles.includes("publisher") ||
    !workspace.account.hasRole("publisher");
  const secretName = usesAdminKey ? "adminKey" : "passphrase";
  return (
    <RequestForm
      feedback={workspace.feedback}
      submitLabel="Sign"
      onCancel={onDone}
      onSubmit={async (getField) => {
        const body = {
          [secretName]: getField(secretName),
          ...(signing.grant &&
            (await createGrantFields(workspace, signing.grant, {
              name: getField("name"),
              roles,
              scope,
            }))),
        };
        type Reply = { code?: string; adminKey?: string };
        const reply = await workspace.api.requestJson<Reply>("POST", signing.path, { body });
        workspace.savedEditCount.value++;
        const issued = reply.code ?? reply.adminKey;
        if (issued) setSecret(issued);
        else onDone();
      }}
    >
      <p>{signing.explanation}</p>
      {signing.grant && (
        <>
          <label>
            <span>Name</span>
            <input
              class="text-field"
              name="name"
              defaultValue={signing.grant.name}
              maxLength={80}
              required
            />
          </label>
          {ROLES.map((role) => (
            <label key={role} class="role-choice">
              <input
                type="checkbox"
                checked={roles.includes(role)}
                onChange={({ currentTarget: { checked } }) =>
                  setRoles(ROLES.filter((each) => (each === role ? checked : roles.includes(each))))
                }
              />
              {ROLE_DESCRIPTIONS[role]}
            </label>
          ))}
          {roles.includes("approver") && (
            <ScopeChoice workspace={workspace} scope={scope} onChange={setScope} />
          )}
        </>
      )}
      <SecretField
        key={secretName}
        label={usesAdminKey ? "Administrator key" : "Your passphrase"}
        name={secretName}
      />
    </RequestForm>
  );
}
