import { Avatar } from "../widgets/avatar";
import type { Workspace } from "../state/workspace";
import { SignInForm } from "./sign-in-form";

/** The top bar's name, and its sign-in or sign-out. */
export function AccountControls({ workspace }: { workspace: Workspace }) {
  const { account, feedback } = workspace;
  const name = account.name.value;
  if (!account.state.value?.isRequired) {
    return (
      <button
        class="button quiet"
        title="Change your name"
        aria-label={`Change your name (${name})`}
        onClick={() => feedback.openDialog({ kind: "name" })}
      >
        <Avatar name={name || "?"} />
      </button>
    );
  }
  return account.state.value.person ? (
    <button
      class="button quiet"
      aria-label={`Sign out (${name})`}
      onClick={() => feedback.runAction(() => account.signOut())}
    >
      <Avatar name={name} />
      Sign out
    </button>
  ) : (
    <button
      class="button primary"
      onClick={() =>
        feedback.openDialog({
          kind: "form",
          title: "Sign in",
          renderContent: (onDone) => <SignInForm workspace={workspace} onDone={onDone} />,
        })
      }
    >
      Sign in
    </button>
  );
}

export function ReadOnlyBanner({ workspace: { account } }: { workspace: Workspace }) {
  if (account.canEdit.value) return null;
  const name = account.name.value;
  return (
    <div class="read-only-banner" role="status">
      Read only: {name ? `${name} does not have the role author.` : "sign in to edit."}
    </div>
  );
}
