/** A paste from another program keeps each value whole, apart from others, and in its cell. */
import { expect, waitUntilSaved } from "../support/fixtures";
import { parseRows, test } from "./open-section";
import {
  createParagraph,
  createTable,
  describeExport,
  expectGrid,
  expectTexts,
  sendClipboardEvent,
} from "./support";

const formatWordItem = (number: number | string, text: string) =>
  `<p style="mso-list:l1 level1"><span style="mso-list:Ignore">${number}.</span>${text}</p>`;

/** Texts are separated by "|". "#" starts a list, with its first number, and "^" a superscript. */
const TEXT_CASES: [html: string, plainText: string, expected: string][] = [
  ["<pre>10<br>20</pre>", "", "10\n20"],
  ["<p>Valve 3 <br> 3. Drain<br><br></p>", "", "Valve 3|3. Drain"],
  ["<p>10<sup>4<br>2</sup>5", "", "10^4|^25"],
  ["<ol><li>1<br>1/2</ol>", "", "#1|1|1/2"],
  [formatWordItem(1, "25<br>210") + formatWordItem(2, "Fill"), "", "#1|25|210|Fill"],
  ["<h2>Pump 1<br>250 h</h2>", "", "Pump 1|250 h"],
  ["<table><caption>1<br>2</caption><tr><td>M8<td>25<br>210</table>", "", "1; 2|M8|25|210"],
  ["<details><summary>Stage 1</summary>25</details>50<hr>20", "", "Stage 1|25|50|20"],
  ["<header>2</header><span style='display:block'>30</span>4", "", "2|30|4"],
  ["<p>To <span style='display:inline-flex'><b>1</b><i>50</i></span> Nm", "", "To 150 Nm"],
  ["<p>M<span style='display:inline-flex;gap:4px'><b>8</b><i>25</i></span> Nm", "", "M8 25 Nm"],
  ["<p><span style='display:inline-flex'><b style='width:80px'>12</b>50</span>", "", "12 50"],
  ["<p><span style='display:inline-flex'><b style='min-width:4em'>12</b>50</span>", "", "12 50"],
  ["<p><span style='display:inline-flex'><b style='flex:1'>12</b>50</span>", "", "12 50"],
  ["<p><span style='display:inline-flex;flex-wrap:wrap;width:1em'><b>12</b>50</span>", "", "12 50"],
  ["<p>M<span style='display:inline-grid'><b>8</b><i>25</i></span> Nm", "", "M8 25 Nm"],
  ["<div style='display:flex'><b>8</b><i>25</i></div>", "", "8|25"],
  ["<p><span style='display:inline-block;width:80px'>M10</span>25", "", "M10 25"],
  ["<p><span style='display:inline-block'>1</span>50", "", "150"],
  ["<p>M10<span style='float:right'>25</span>", "", "M10 25"],
  ["<style>.key{margin:0 1em}</style><p><b><span class=key>M10</span></b>25", "", "M10 25"],
  ["<p>M10<span style='padding-left:1cm'></span>25", "", "M10 25"],
  ["<p>1<mark style='padding:1px'>5</mark>0 (<code style='padding:4px'>M8</code>)", "", "150 (M8)"],
  ["<p>M10<select><option>20<option selected>25<option>30</select>Nm", "", "M10 25 Nm"],
  ["<p><select size=2><option>20<option>25</select>", "", "20, 25"],
  ["<span>4 </span>", "4 ", "4 "],
  ["", "10\v20\f30", "10|20|30"],
  ["<style>.up{vertical-align:super}</style>10<span class=up>4</span>", "", "10^4"],
  ["10<span style='position:relative;top:-4pt'>4</span>", "", "10^4"],
  ["<h2>10<sup>4</sup> h</h2><p>Text</p>", "", "10⁴ h|Text"],
  ["1<math><mfrac><mn>1</mn><mn>2</mn></mfrac></math> turn", "", "1 1/2 turn"],
  ["Open <span style='font-family:Wingdings'>à ü</span>", "", "Open → ✓"],
  ["<ol><li>Stop<li value=5>Fill</ol>", "", "#1|Stop|#5|Fill"],
  [formatWordItem(1, "Stop") + formatWordItem(1, "Fill"), "", "#1|Stop|#1|Fill"],
  [
    formatWordItem("WARNING", " Hot oil") + formatWordItem("ii", "Fill"),
    "",
    "WARNING. Hot oil|#2|Fill",
  ],
  [
    "<p>50<a class=msocomanchor>[JD1]</a> Nm<div style='mso-element:comment-list'>Use 80",
    "",
    "50 Nm",
  ],
  ["<p><span style='visibility:hidden'>10</span>5", "", "5"],
  ["10<span style='font-variant-position:super'>4</span>", "", "10^4"],
  ["10<span style='vertical-align:text-top;font-size:70%'>4</span>", "", "10^4"],
  ["<ul>Isolate.<li>Drain</ul>", "", "Isolate.|Drain"],
  ["20<img src='sign.png' alt='±'>2 mm", "", "20[±]2 mm"],
  ["<s>Use 45 Nm.</s>", "Use 45 Nm.", ""],
];

test("pasted text reads as its source did", async ({ openSection }) => {
  const section = await openSection(createParagraph(""));
  const { page, peer } = section;
  for (const [html, plainText, expected] of TEXT_CASES) {
    await expectTexts(page, [""]);
    await page.locator("[data-text]").click();
    await sendClipboardEvent(page, "paste", { "text/html": html, "text/plain": plainText });
    await waitUntilSaved(page);
    const texts = (await peer.exportNodes())
      .slice(3, -2)
      .map(({ type, attributes, label, text, marks }) => {
        if (type === "procedure") return `#${attributes.startingnumber ?? 1}`;
        const offset = marks?.find((mark) => mark.type === "superscript")?.from;
        return (
          label + (offset !== undefined ? `${text.slice(0, offset)}^${text.slice(offset)}` : text)
        );
      });
    expect.soft(texts.filter(Boolean).join("|"), html).toBe(expected);
    await section.undoStep();
  }
});

test("text that overflows a cell in Excel is no merged cell", async ({ openSection }) => {
  const section = await openSection(createParagraph("Top"));
  await section.selectText("Top|");
  const html = "<table><tr><td colspan=2 style='mso-ignore:colspan'>250 Nm<tr><td>25<td>18</table>";
  await sendClipboardEvent(section.page, "paste", { "text/html": html });
  await expectGrid(section.page, parseRows("250 Nm,", "25,18"));
});

test("a paste says that it lacks a picture which Word gave only as VML", async ({
  openSection,
}) => {
  const section = await openSection(createParagraph("Top"));
  await section.selectText("Top|");
  const html =
    '<p>Fit<!--[if gte vml 1]><v:shape><v:imagedata src="clip.png"/></v:shape><![endif]-->';
  await sendClipboardEvent(section.page, "paste", { "text/html": html });
  await expect(section.page.getByTestId("notices")).toContainText("Some pictures did not come");
});

const TABLE_CASES: [type: string, content: string, ...expected: string[]][] = [
  ["text/plain", 'M10\t"\t50\nM12\t"\t85', 'M10,",50', 'M12,",85'],
  [
    "text/html",
    "<table><tr><td>M9<td>7<tr style='display:none'><td><td></table>",
    "M9,7,3",
    "4,5,6",
  ],
  ["text/html", "<table><tr><td rowspan=0>M8<td>25<tr><td>30</table>", "M8,25,3", ",30,6"],
  [
    "text/html",
    "<table><tr><td rowspan=2>M8<td>25<tr><td hidden><td>30</table>",
    "M8,25,3",
    ",30,6",
  ],
  ["text/plain", "30 ", "30 ,2,3", "4,5,6"],
  ["text/plain", "20 ±2", "20 ±2,2,3", "4,5,6"],
  ["text/plain", "1 1/2", "1 1/2,2,3", "4,5,6"],
];

test("pasted cells replace exactly their own", async ({ openSection }) => {
  const section = await openSection(createTable(...parseRows("1,2,3", "4,5,6")));
  for (const [type, content, ...expected] of TABLE_CASES) {
    await section.selectText("1|");
    await sendClipboardEvent(section.page, "paste", { [type]: content });
    await expectGrid(section.page, parseRows(...expected));
    await section.undoStep();
  }
});

const TEXT = "Hot. Below 90 C.";

for (const holder of [{ type: "warning", text: TEXT }, createTable([TEXT, "Dry"])]) {
  test(`paragraphs pasted into a ${holder.type} keep a correction of the text after them`, async ({
    openSection,
  }) => {
    const section = await openSection(holder);
    const { page, peer } = section;
    const { id: node, revision } = await peer.api.getNode(await peer.findNodeId(TEXT));
    await section.selectText("Hot. |Below 90 C.");
    await sendClipboardEvent(page, "paste", { "text/html": "<p>Gloves<p>Goggles" });
    await waitUntilSaved(page);
    await peer.submitEdit("Bo", { op: "text", node, offset: 11, delete: 1, insert: "6", revision });
    const expected = ["Hot. ", "Gloves", "Goggles", "Below 60 C."];
    await expectTexts(page, holder.type === "table" ? [...expected, "Dry"] : expected);
  });

  test(`a paste into a ${holder.type} is undone and redone without a conflict`, async ({
    openSection,
  }) => {
    const section = await openSection(holder);
    const { page, peer, id } = section;
    const original = await describeExport(peer, id);
    await section.selectText("Hot. |Below 90 C.");
    await sendClipboardEvent(page, "paste", { "text/html": "<p>Gloves<p>Goggles" });
    await waitUntilSaved(page);
    const pasted = await describeExport(peer, id);
    await section.undoStep();
    await section.expectExport(...original);
    await page.keyboard.press("Control+y");
    await section.expectExport(...pasted);
    expect(await peer.api.requestJson("GET", "/conflicts", {})).toMatchObject({ items: [] });
  });
}

test("a pasted heading cell that spans body rows shifts no value", async ({ openSection }) => {
  const section = await openSection(createParagraph("Top"));
  const getLeft = async (text: string) =>
    (await section.page.locator("td, th").getByText(text, { exact: true }).boundingBox())!.x;
  for (const heading of [
    "<tr><th rowspan=2>M12<th>Dry<th>Oiled",
    "<tr><th colspan=3>Bolts<tr><th rowspan=0>M12<th>Dry<th>Oiled",
    "<tr><th>Size<th rowspan=2>Dry<th>Oiled<tr><th rowspan=2>M12<th>Nm",
  ]) {
    await section.selectText("Top|");
    const html = `<table>${heading}<tr><td>40<td>30</table>`;
    await sendClipboardEvent(section.page, "paste", { "text/html": html });
    await waitUntilSaved(section.page);
    expect(await getLeft("40"), html).toBe(await getLeft("Dry"));
    expect(await getLeft("30"), html).toBe(await getLeft("Oiled"));
    await section.undoStep();
  }
});
