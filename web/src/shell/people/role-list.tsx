import type { Credential, ListedPerson, PeopleReply } from "../../api/people-types";
import { useQuery } from "../state/use-query";
import { formatTime } from "../state/wording";
import type { Workspace } from "../state/workspace";
import { openSigningDialog, type Signing } from "./signing-form";

const CREDENTIAL_NAMES = { admin_key: "Spare administrator key", code: "Code", key: "Key" };
const STATUS_DESCRIPTIONS = {
  active: "",
  cancelled: ": cancelled",
  invalid: ": invalid, because of a concurrent change of roles or a cancellation",
};
const DISPUTED_SIGNER = "a signer who was demoted or cancelled meanwhile";

function SigningButton({
  workspace,
  label,
  ...signing
}: Signing & { workspace: Workspace; label: string }) {
  return (
    <button class="button" onClick={() => openSigningDialog(workspace, signing)}>
      {label}
    </button>
  );
}

function CredentialList(props: {
  workspace: Workspace;
  items: Credential[];
  needsAdministrator: boolean;
}) {
  return (
    <ul class="credentials">
      {props.items.map((credential) => {
        const { id, kind, status, timeMillis, issuer, device, deviceName } = credential;
        const origin = device
          ? `on ${deviceName} ${device.slice(0, 8)}`
          : `from ${issuer ?? "an administrator"}`;
        const description = `${CREDENTIAL_NAMES[kind]} ${origin}, ${formatTime(timeMillis)}`;
        return (
          <li key={id}>
            <span class="detail">
              {description + STATUS_DESCRIPTIONS[status]}
              {credential.hasDisputedCancellation && ` (disputed: cancelled by ${DISPUTED_SIGNER})`}
            </span>
            {(status === "active" || credential.hasDisputedCancellation) && (
              <SigningButton
                workspace={props.workspace}
                label="Cancel…"
                title="Cancel for good?"
                explanation={`${description}. It stops working on each computer that receives the cancellation. What it has signed before stays valid.`}
                path={`/credentials/${id}/cancellation`}
                needsAdministrator={props.needsAdministrator}
              />
            )}
          </li>
        );
      })}
    </ul>
  );
}

function PersonDetails({ workspace, person }: { workspace: Workspace; person: ListedPerson }) {
  const isPublisher = person.roles.includes("publisher");
  const needsAdministrator = isPublisher && workspace.account.state.value?.person?.id !== person.id;
  return (
    <details class="person-details" aria-label={person.name}>
      <summary>
        <span class="strong">{person.name}</span>{" "}
        <span class="detail">
          {person.roles.join(", ") || "no role"}
          {person.hasConcurrentGrants && " (common to concurrent grants)"}
          {person.hasDisputedGrant && ` (disputed: changed by ${DISPUTED_SIGNER})`}
          {person.credentials.some(
            (each) => each.status === "active" && each.hasDisputedCancellation,
          ) && " (has a disputed cancellation)"}
        </span>
      </summary>
      <CredentialList
        workspace={workspace}
        items={person.credentials}
        needsAdministrator={needsAdministrator}
      />
      <SigningButton
        workspace={workspace}
        label="Change…"
        title={`Change ${person.name}`}
        explanation="A person without a role cannot sign in. Their earlier edits stay. A new publisher gets a new code, and must enrol again."
        path={`/people/${person.id}/grants`}
        needsAdministrator={isPublisher}
        grant={person}
      />{" "}
      <SigningButton
        workspace={workspace}
        label="New code…"
        title={`New code for ${person.name}`}
        explanation="The earlier code stops working. The keys that it has enrolled stay valid."
        path={`/people/${person.id}/codes`}
        needsAdministrator={needsAdministrator}
      />
    </details>
  );
}

/** The people of the manual with their roles, codes and keys, and the commands that change them. */
export function RoleList({ workspace }: { workspace: Workspace }) {
  const { value, error } = useQuery(
    workspace,
    () => workspace.api.requestJson<PeopleReply>("GET", "/people"),
    [],
    (_, event) => !event?.changes.length,
  );
  return (
    <section aria-label="Roles">
      <h3 class="list-heading">Roles</h3>
      {error && <p class="detail">{error}</p>}
      {value?.items.length === 0 && (
        <p class="detail">
          Anyone can edit and release under any name. Add a person to require a sign-in.
        </p>
      )}
      {value && (
        <p>
          <SigningButton
            workspace={workspace}
            label="Add a person…"
            title="Add a person"
            explanation={
              value.items.length === 0
                ? "From the first person on, every edit on every computer needs a sign-in. That is permanent."
                : "The person gets a code with which they enrol on any computer."
            }
            path="/people"
            needsAdministrator={false}
            grant={{
              name: "",
              scope: [],
              roles:
                value.items.length === 0 ? ["reader", "author", "publisher"] : ["reader", "author"],
            }}
          />{" "}
          <SigningButton
            workspace={workspace}
            label="Spare key…"
            title="Create a spare administrator key"
            explanation="It manages people as the original key does, but revokes no device."
            path="/admin-keys"
            needsAdministrator
          />
        </p>
      )}
      <CredentialList workspace={workspace} items={value?.spareKeys ?? []} needsAdministrator />
      {value?.items.map((person) => (
        <PersonDetails key={person.id} workspace={workspace} person={person} />
      ))}
    </section>
  );
}
