import { once } from "node:events";
import { existsSync } from "node:fs";
import { stat } from "node:fs/promises";
import { join } from "node:path";
import { pathToFileURL } from "node:url";
import { expect, test } from "../support/fixtures";
import { runKeel, spawnKeel } from "../support/peer";

test("a peer without a manual joins by a pasted invitation", async ({ startPeers, page }) => {
  const [source] = await startPeers(
    { type: "book", label: "Manual", children: [{ type: "chapter", label: "Bilge pumps" }] },
    1,
  );
  const invitation = await runKeel("invite", "--data", source.dataDirectory);
  const directory = `${source.dataDirectory}-joiner`;
  const linkFile = join(directory, "join.html");
  const addresses = ["--listen", "127.0.0.1:0", "--http", "127.0.0.1:0"];
  const joiner = spawnKeel("serve", "--data", directory, "--no-discovery", ...addresses);
  const exit = once(joiner, "exit");
  try {
    await expect.poll(() => existsSync(linkFile)).toBe(true);
    expect((await stat(linkFile)).mode & 0o777).toBe(0o600);
    await page.goto(pathToFileURL(linkFile).href);

    await page.getByLabel("Invitation").fill(invitation.slice(0, -9));
    await page.getByRole("button", { name: "Join" }).click();
    await expect(page.getByRole("alert")).toContainText("invitation");
    const url = new URL("/api/v1/join", page.url());
    expect((await fetch(url, { method: "POST", body: invitation })).status).toBe(401);

    await page.getByLabel("Invitation").fill(invitation.replace(/.{40}/g, "$&\n"));
    await page.getByRole("button", { name: "Join" }).click();
    await expect(page.getByText("Bilge pumps").first()).toBeVisible();
    expect(existsSync(linkFile)).toBe(false);
  } finally {
    joiner.kill("SIGKILL");
    await exit;
  }
});
