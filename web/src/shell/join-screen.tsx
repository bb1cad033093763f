import { useState } from "preact/hooks";
import logoUrl from "../styles/logo.svg";

/** Resolves to the editor's URL once the manual has arrived. */
async function joinManual(token: string, invitation: string): Promise<string> {
  const headers = { authorization: `Bearer ${token}` };
  const response = await fetch("/api/v1/join", { method: "POST", headers, body: invitation }).catch(
    () => Promise.reject(new Error("Keel on this computer is not answering")),
  );
  const reply = (await response.json()) as { editorUrl: string; message: string };
  if (!response.ok) throw new Error(reply.message);
  return reply.editorUrl;
}

/** The page of a peer that has no manual yet. */
export function JoinScreen({ token }: { token: string }) {
  const [invitation, setInvitation] = useState("");
  const [isJoining, setIsJoining] = useState(false);
  const [errorMessage, setErrorMessage] = useState("");
  const handleSubmit = (event: Event) => {
    event.preventDefault();
    setIsJoining(true);
    setErrorMessage("");
    joinManual(token, invitation).then(
      (editorUrl) => location.replace(editorUrl),
      (error: Error) => {
        setIsJoining(false);
        setErrorMessage(`Could not join: ${error.message}.`);
      },
    );
  };
  return (
    <main class="start-screen">
      <img src={logoUrl} alt="" width={48} height={48} />
      <h1>Join a manual</h1>
      <p>Paste the invitation that your administrator sent you.</p>
      <form class="join-form" onSubmit={handleSubmit}>
        <textarea
          aria-label="Invitation"
          rows={4}
          required
          autofocus
          spellcheck={false}
          autocomplete="off"
          readOnly={isJoining}
          value={invitation}
          onInput={(event) => setInvitation(event.currentTarget.value)}
        />
        <button class="button primary" disabled={isJoining}>
          Join
        </button>
      </form>
      {isJoining && (
        <p role="status">
          Fetching the manual. This waits until a computer that has it can be reached.
        </p>
      )}
      {errorMessage && <p role="alert">{errorMessage}</p>}
    </main>
  );
}
