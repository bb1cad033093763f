import { expect } from "../support/fixtures";
import { copyText, createDocBook, test } from "./open-import";
import { expectTexts } from "./support";

const GROUPS =
  "<tfoot><row><entry>Total</entry></row></tfoot><tbody><row><entry>20</entry></row><row><entry>30</entry></row></tbody>";

for (const [model, content] of [
  ["CALS", `<tgroup cols="1">${GROUPS}</tgroup>`],
  ["HTML", GROUPS.replaceAll("row", "tr").replaceAll("entry", "td")],
]) {
  test(`the footer of a table in the ${model} model follows its body`, async ({ openImport }) => {
    const section = await openImport(createDocBook(`<informaltable>${content}</informaltable>`));
    await expectTexts(section.page, ["Top", "20", "30", "Total"]);
    const copy = await copyText(section, "|30", "Total|");
    expect(copy["text/plain"]).toMatch(/^30\s+Total\s*$/);

    await section.selectText("30|");
    await section.page.keyboard.press("Tab");
    await section.page.keyboard.type("50");

    await expectTexts(section.page, ["Top", "20", "30", "50"]);
  });
}
