import { expect, test } from "../support/fixtures";
import { commentOnWord } from "../support/control";
import { SMALL_MANUAL } from "../support/shell";

test("a proposal is answered and applied on another peer", async ({ startPeers, openEditor }) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const node = await first.findNodeId("Torque to 50 Nm.");
  const [ada, ben] = [await openEditor(first, "Ada", node), await openEditor(second, "Ben", node)];

  await commentOnWord(ada, "50", "<b>Too low</b>, @Ben", "55");

  const button = ben.getByRole("button", { name: "Comments" });
  await expect(button).toHaveText("1");
  await button.click();
  await ben.getByLabel("Which comments").selectOption("That concern me");
  const thread = ben.getByRole("article", { name: "Comment: <b>Too low</b>, @Ben" });
  await thread.getByRole("textbox", { name: "Reply" }).fill("Agreed");
  await ben.keyboard.press("Enter");
  await expect(ada.getByRole("article")).toContainText("Agreed");
  await expect(thread).toContainText("Agreed");
  await thread.getByRole("button", { name: "Apply" }).click();

  await expect(ada.locator("[data-text]")).toContainText("Torque to 55 Nm.");
  await expect(ada.getByText("No comments here")).toBeVisible();
  await ada.getByLabel("Show resolved comments").check();
  await expect(ada.getByRole("article")).toContainText("Resolved by Ben");
});

test("an unsent reply outlasts a colleague's resolution and a closed panel", async ({
  startPeers,
  openEditor,
}) => {
  const [first, second] = await startPeers(SMALL_MANUAL);
  const node = await first.findNodeId("Torque to 50 Nm.");
  const [ada, ben] = [await openEditor(first, "Ada", node), await openEditor(second, "Ben", node)];
  await commentOnWord(ada, "50", "Too low", "55");
  const button = ben.getByRole("button", { name: "Comments" });
  await button.click();
  const reply = ben.getByRole("textbox", { name: "Reply" });
  await reply.fill("It shears at");

  await ada.getByRole("button", { name: "Resolve" }).click();

  await expect(ben.getByRole("article")).toContainText("Your reply is not sent yet");
  await expect(reply).toBeFocused();
  await button.click();
  await expect(reply).toBeHidden();
  await button.click();
  await expect(reply).toHaveValue("It shears at");
  await reply.press("Enter");
  await expect(ada.getByRole("article")).toContainText("It shears at");
});
