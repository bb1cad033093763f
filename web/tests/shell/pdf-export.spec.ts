import { readFile } from "node:fs/promises";
import { createParagraph } from "../page/support";
import { expect, test } from "../support/fixtures";
import { downloadExport, issueRelease, openExportDialog } from "../support/publish";

test("a release is downloaded as a PDF volume", async ({ startPeers, openEditor }) => {
  const chapter = { type: "chapter", label: "Pumps", children: [createParagraph("50 Nm")] };
  const [peer] = await startPeers({ type: "book", label: "Manual", children: [chapter] }, 1);
  await issueRelease(peer, "Revision B", "Ada");
  const dialog = await openExportDialog(await openEditor(peer, "Ada"), {
    Content: "The whole manual",
    Version: "Revision B",
    Output: "PDF volume, with contents and bookmarks",
  });
  const download = await downloadExport(dialog);

  expect(download.suggestedFilename()).toBe("Manual - Revision B.pdf");
  const content = await readFile(await download.path(), "latin1");
  expect(content).toMatch(/^%PDF-[^]*\/Title \(1 Pumps\)[^]*%%EOF\s*$/);
  await expect(
    peer.api.sendRequest("GET", "/export/digest", { query: { format: "pdf" } }),
  ).rejects.toThrow("pdf has no digest");
});
