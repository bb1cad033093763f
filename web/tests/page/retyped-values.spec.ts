/** A value that is retyped or pasted over stays under the markup that reuses or qualifies it. */
import { expect, waitUntilSaved } from "../support/fixtures";
import { pressKeys } from "../support/shell";
import {
  copyText,
  createDita,
  createDocBook,
  createModule,
  expectPrinted,
  formatQuantity,
  formatTable,
  pasteAt,
  test,
} from "./open-import";
import type { OpenSection } from "./open-section";
import { expectTexts, sendClipboardEvent } from "./support";

/** `selection` has one or two `|`. The keys go to a paragraph that is saved, and to one that is not. */
async function retypeSelection(section: OpenSection, selection: string, keys: string[]) {
  const [before, selected, after] = selection.split("|");
  for (const label of ["Saved", "Unsaved"]) {
    const from = `${label} ${before}|${selected}${after ?? ""} end`;
    await section.selectText(
      from,
      after === undefined ? from : `${label} ${before}${selected}|${after} end`,
    );
    for (const key of keys) {
      await pressKeys(section.page, key);
      if (label === "Saved") await waitUntilSaved(section.page);
    }
  }
}

const PHRASES: [selection: string, keys: string[], expected: string][] = [
  ["|900|", [..."1 500"], "1 500"],
  ["|Loctite 243|", [..."Loctite 270"], "Loctite 270"],
  ["5 l|", ["Backspace", "Backspace", "Backspace", ..."dry air"], "dry air"],
  ["|50 Nm", ["6", "Delete"], "60 Nm"],
  ["|50| Nm", [..."55"], "55 Nm"],
  ["VG 32|", ["0"], "VG 320"],
  ["150|", [..." 000"], "150 000"],
  ["VG 32|", [...".5"], "VG 32.5"],
  ["VG |32|", [..."1 5", "Backspace", ..."500"], "VG 1 500"],
  ["M12|", ["Backspace", "4"], "M14"],
  ["M12|", ["Backspace", "Backspace", "Backspace", ..."M8"], "M8"],
  ["|±5|", ["Backspace", "6"], "6"],
];

for (const [selection, keys, expected] of PHRASES) {
  test(`a reuse of "${selection}" becomes "${expected}"`, async ({ openImport }) => {
    const text = selection.replaceAll("|", "");
    const section = await openImport(
      createDita(
        `<p>Saved <ph id="x">${text}</ph> end</p><p>Unsaved <ph id="y">${text}</ph> end</p><p>Reuse <ph conref="#a/x"/>; <ph conref="#a/y"/>;</p>`,
      ),
    );
    await retypeSelection(section, selection, keys);
    await expectPrinted(section, `Reuse ${expected}; ${expected};`);
  });

  test(`a conditional "${selection}" becomes "${expected}"`, async ({ openImport }) => {
    const phrase = `<ph product="tug">${selection.replaceAll("|", "")}</ph>`;
    const section = await openImport(
      createDita(`<p>Saved ${phrase} end</p><p>Unsaved ${phrase} end</p>`),
    );
    await retypeSelection(section, selection, keys);
    await waitUntilSaved(section.page);
    const xml = await section.peer.exportText("xml");
    for (const label of ["Saved", "Unsaved"])
      expect(xml).toContain(`${label} <ph product="tug">${expected}</ph> end`);
  });
}

test("words after a corrected phrase stay out of it, as does typing after a caret move", async ({
  openImport,
}) => {
  const section = await openImport(
    createDita('<p>Use <ph id="x">M12</ph></p><p>Reuse <ph conref="#a/x"/>;</p>'),
  );
  await section.selectText("Use |M12", "Use M12|");
  await pressKeys(section.page, ..."M10");
  await section.selectText("Top|");
  await section.selectText("Use M10|");
  await section.page.keyboard.type(" now");
  await section.selectText("Use M10| now");
  await pressKeys(section.page, "Backspace", ..."4 or M8");
  await expectPrinted(section, "Use M14 or M8 now Reuse M14;");
});

test("a correction at the end of a phrase keeps the phrases inside it", async ({ openImport }) => {
  const section = await openImport(
    createDita(
      '<p><ph id="x">Oil <ph product="tug">twice</ph> <ph keyref="name"/> 50</ph></p><p>Reuse <ph conref="#a/x"/>;</p>',
    ),
  );
  await section.selectText("|Oil twice \uFFFC 50");
  await pressKeys(section.page, "End", "Backspace", "5");
  await expectPrinted(section, "Reuse Oil twice [product: tug] Aqua 55;");
});

for (const number of ["1 500", "1 1/2"]) {
  test(`"${number}" replaces the value of a quantity, not its tolerance`, async ({
    openImport,
  }) => {
    const quantity = formatQuantity(900, "N.m").replace(
      "</quantityGroup>",
      "<quantityTolerance>20</quantityTolerance>$&",
    );
    const section = await openImport(
      createModule(`Saved ${quantity} end`, `Unsaved ${quantity} end`),
    );
    await retypeSelection(section, "|900|20", [...number]);
    await expectPrinted(section, `Saved ${number} ±20 N.m end Unsaved ${number} ±20 N.m end`);
  });
}

test("a number that is pasted into a cell keeps the cell's unit", async ({ openImport }) => {
  const section = await openImport(
    createModule(
      formatTable(1, `<row><entry><para>${formatQuantity(50, "bar")}</para></entry></row>`),
    ),
  );
  await pasteAt(section, "50|", { "text/plain": "60" });
  await expectPrinted(section, "60 bar");
});

test("a pasted row keeps the conditions and reuses of its cells' values", async ({
  openImport,
}) => {
  const row =
    '<row><entry><ph product="tug">50</ph></entry><entry><ph id="x">40</ph></entry></row>';
  const section = await openImport(
    createDita(`${formatTable(2, row)}<p>Reuse <ph conref="#a/x"/></p>`),
  );
  await pasteAt(section, "50|", { "text/plain": "60\t45" });
  await expectPrinted(section, "60 [product: tug] 45 Reuse 45");
});

test("erased words keep their id for the next text, but not their condition", async ({
  openImport,
}) => {
  const section = await openImport(
    createDita(
      '<p>Close<ph product="tug"> it</ph></p><p>Use <ph id="x">oil</ph></p><p>Reuse <ph conref="#a/x"/>;</p>',
    ),
  );
  await section.selectText("Close it|");
  await pressKeys(section.page, "Backspace", "Backspace", "Backspace", ...". Vent.");
  await section.selectText("Use oil|");
  await pressKeys(section.page, "Backspace", "Backspace", "Backspace", ..."dry air");
  await expectPrinted(section, "Close. Vent. Use dry air Reuse dry air;");
});

test("new text stays out of a deleted phrase and a trademark", async ({ openImport }) => {
  const formatDeleted = (text: string) => `<phrase revisionflag="deleted">${text}</phrase>`;
  const section = await openImport(
    createDocBook(
      `<para>A ${formatDeleted("45 Nm")}</para><para>B ${formatDeleted("46 Nm")}</para><para>C <trademark>Loctite</trademark>;</para>` +
        formatTable(1, `<row><entry>${formatDeleted("47")}</entry></row>`),
    ),
  );
  await section.selectText("A 45 Nm|");
  await pressKeys(section.page, ..."50");
  await section.selectText("B |46 Nm", "B 46 Nm|");
  await pressKeys(section.page, ..."60");
  await section.selectText("C |Loctite;", "C Loctite|;");
  await pressKeys(section.page, ..."oil");
  await pasteAt(section, "47|", { "text/plain": "70" });
  await expectPrinted(section, "A [deleted: 45 Nm] 50 B 60 C oil;");
  expect(await section.peer.exportText("xml")).toContain(">70</entry>");
});

test("a number after a corrected code or exponent stays out of it", async ({ openImport }) => {
  const section = await openImport(
    createDita(
      '<p>Use <ph id="x">M12</ph></p><p>At <ph id="y">m<sup>-3</sup></ph></p><p>Reuse <ph conref="#a/x"/>; <ph conref="#a/y"/>;</p>',
    ),
  );
  for (const position of ["Use M12|", "At m-3|"]) {
    await section.selectText(position);
    await pressKeys(section.page, "Backspace", ..."4 120 mm");
  }
  await expectPrinted(section, "Reuse M14; m^-4;");
});

test("a second number after an unchanged value stays out of it", async ({ openImport }) => {
  const section = await openImport(
    createDita('<p>Use <ph id="x">VG 32</ph></p><p>Reuse <ph conref="#a/x"/>;</p>'),
  );
  await section.selectText("Use VG 32|");
  await pressKeys(section.page, ..." 100 l");
  await section.selectText("Use VG 32| 100 l");
  await pressKeys(section.page, " ", "Backspace", ..." 0.5 l or");
  await expectPrinted(section, "Use VG 32 0.5 l or 100 l Reuse VG 32;");
});

test("a pasted value with a condition takes only the id of the value that it replaces", async ({
  openImport,
}) => {
  const section = await openImport(
    createDita(
      '<p>A <ph product="ferry">70</ph></p><p>B <ph id="x" product="tug">50</ph></p><p>Reuse <ph conref="#a/x"/>;</p>',
    ),
  );
  const copy = await copyText(section, "A |70", "A 70|");
  await section.selectText("B |50", "B 50|");
  await sendClipboardEvent(section.page, "paste", copy);
  await expectPrinted(section, "B 70 [product: ferry] Reuse 70 [product: ferry]");
});

test("a key and its marks are one edit", async ({ openImport }) => {
  const section = await openImport(
    createDita(
      '<p>To 10<sup>3</sup> Pa</p><p>Use <ph id="x">50</ph></p><p>Reuse <ph conref="#a/x"/>;</p>',
    ),
  );
  const operations: string[] = [];
  section.page.on("request", (request) => {
    if (request.method() !== "POST" || !request.url().endsWith("/edits")) return;
    const edit = request.postDataJSON() as { operations: { op: string }[] };
    operations.push(...edit.operations.map(({ op }) => op));
  });
  await section.selectText("To 10|3 Pa", "To 103| Pa");
  await pressKeys(section.page, ..."12");
  await section.selectText("Use |50", "Use 50|");
  await pressKeys(section.page, ..."65");
  await expectPrinted(section, "To 10^12 Pa Use 65 Reuse 65;");
  await section.selectText("Use |65");
  await pressKeys(section.page, ..."2 ");
  await expectPrinted(section, "Use 2 65 Reuse 65;");
  await pressKeys(section.page, "Backspace");
  await expectPrinted(section, "Use 265 Reuse 265;");
  expect(new Set(operations)).toEqual(new Set(["text"]));
});

const ERASE_VALUE = ["Backspace", "Backspace", "Backspace"];

const KEYS_AT_SPLIT: [position: string, keys: string[], expected: string][] = [
  ["150| litres remain.", [...ERASE_VALUE, ..."270"], "270 litres remain."],
  ["150|", [...ERASE_VALUE, ..."270"], "270"],
  ["|150 litres remain.", ["Delete", "Delete", "Delete", ..."90"], "90 litres remain."],
  ["|150 litres remain.", [..."About "], "About 150 litres remain."],
];

for (const [position, keys, expected] of KEYS_AT_SPLIT) {
  test(`"${expected}" stays after a break that its author had not seen`, async ({ openImport }) => {
    const text = `Fill tank 2 ${position.replace("|", "")}`;
    const section = await openImport(createDita(`<p>${text}</p>`));
    const { page, peer } = section;
    const node = await peer.findNodeId(text);
    let releaseRequests = () => {};
    const released = new Promise<void>((resolve) => (releaseRequests = resolve));
    await page.route("**/edits", (route) => released.then(() => route.continue()));
    await section.selectText(`Fill tank 2 ${position}`);
    await pressKeys(page, ...keys.slice(0, 3));
    // A pause that ends a run of typing.
    await page.clock.setSystemTime(Date.now() + 10_000);
    await pressKeys(page, ...keys.slice(3));
    await peer.submitEdit("Bo", { op: "splitText", node, offset: 12 });
    releaseRequests();
    await waitUntilSaved(page);
    await expectTexts(page, ["Top", "Fill tank 2 ", expected]);
  });
}

test("a selected value stays selected when a colleague splits its paragraph before it", async ({
  openImport,
}) => {
  const section = await openImport(createDita("<p>Fill tank 2 150 litres remain.</p>"));
  const { page, peer } = section;
  const node = await peer.findNodeId("Fill tank 2 150 litres remain.");
  await section.selectText("Fill tank 2 |150 litres remain.", "Fill tank 2 150| litres remain.");
  await peer.submitEdit("Bo", { op: "splitText", node, offset: 12 });
  await expectTexts(page, ["Top", "Fill tank 2 ", "150 litres remain."]);
  await pressKeys(page, ..."270");
  await waitUntilSaved(page);
  await expectTexts(page, ["Top", "Fill tank 2 ", "270 litres remain."]);
});
