import "./styles/base.css";
import "./styles/shell.css";
import "./styles/outline.css";
import "./styles/review.css";
import "./styles/changes.css";
import "./styles/join.css";
import "./styles/publish.css";
import "./styles/people.css";
import "./styles/control.css";
import "./styles/print.css";
import { render } from "preact";
import { ApiClient, ApiError } from "./api/client";
import { PeerIdentity } from "./api/identity";
import { App, StartScreen } from "./shell/app";
import { JoinScreen } from "./shell/join-screen";
import { retryUntilAnswered } from "./api/scheduling";
import { consumeFragmentParameter, preferences, TOKEN_KEY } from "./shell/state/preferences";
import { Workspace } from "./shell/state/workspace";

const container = document.getElementById("app")!;

function storeLinkParameters(): boolean {
  const token = consumeFragmentParameter("token");
  if (token !== null) preferences.token.value = token;
  const demoKey = consumeFragmentParameter("guide");
  if (demoKey !== null) {
    preferences.demoKey.value = demoKey;
    preferences.guideStep.value = "0";
  }
  return token !== null;
}

async function startEditor(): Promise<void> {
  storeLinkParameters();
  addEventListener("hashchange", () => storeLinkParameters() && location.reload());
  const api = new ApiClient(preferences.token.value, "", new PeerIdentity());
  // Another tab has opened a new editor link, as after a restore. This one's queue needs its token.
  addEventListener("storage", ({ key, newValue }) => {
    if (key === TOKEN_KEY && newValue !== null && newValue !== api.token) location.reload();
  });
  try {
    const status = await retryUntilAnswered(
      () => api.getStatus({ query: { exact: false } }),
      () => render(<StartScreen isUnauthorized={false} />, container),
    );
    render(<App workspace={new Workspace(api, status)} />, container);
  } catch (error) {
    if (!(error instanceof ApiError && error.status === 401)) throw error;
    render(<StartScreen isUnauthorized />, container);
  }
}

const joinToken = new URLSearchParams(location.hash.slice(1)).get("join");
if (joinToken === null) void startEditor();
else render(<JoinScreen token={joinToken} />, container);
