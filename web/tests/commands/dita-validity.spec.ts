/**
 * After random commands of the page, each file of a DITA export is valid and has what was typed.
 * KEEL_CORPUS names a directory of further manuals to check.
 */
import { spawnSync } from "node:child_process";
import { existsSync, mkdirSync, writeFileSync } from "node:fs";
import { basename, dirname, join } from "node:path";
import * as blocks from "../../src/page/commands/block-commands";
import { KEY_COMMANDS } from "../../src/page/commands/key-commands";
import { insertHeading } from "../../src/page/commands/section-commands";
import type { Position } from "../../src/page/model/anchors";
import { listEntryFiles } from "../page/source-words";
import { readArchive } from "../support/archive";
import { expect, test } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import { listSeeds, Random } from "../support/random";
import { CommandDriver } from "./drivers";

const CATALOG = "/usr/share/dita-ot/catalog-dita.xml";
const COMMAND_COUNT = 200;
const COMMANDS_PER_PAGE = 10;
const KEYS = Object.keys(KEY_COMMANDS) as (keyof typeof KEY_COMMANDS)[];
const TABLE_ACTIONS = [
  "insertRowBelow",
  "insertColumnLeft",
  "moveColumnRight",
  "mergeDown",
  "mergeRight",
  "deleteRow",
  "deleteColumn",
] as const;

class RandomAuthor extends Random {
  private wordCount = 0;
  private readonly driver: CommandDriver;

  constructor(
    seed: number,
    private readonly peer: TestPeer,
  ) {
    super(seed);
    this.driver = new CommandDriver(peer);
  }

  /** Opens the section of a random text, and runs commands there. */
  async editPage(): Promise<void> {
    const { driver, peer } = this;
    const { id } = this.drawItem(
      (await peer.exportNodes()).filter(({ text, label }) => text || label),
    );
    const [location] = await peer.api.getLocations([id]);
    const section = [...location!.ancestors, location!].findLast(({ isSection }) => isSection)!.id;
    await driver.showSection(section);
    const title = { node: section, field: "label", offset: 0 } as const;
    await driver.selectRange(title, title);
    for (let count = 0; count < COMMANDS_PER_PAGE; count++) {
      const range = await this.drawRange();
      if (range.length === 0) return;
      await driver.selectRange(range[0]!, range.at(-1)!);
      await this.runCommand();
    }
  }

  /** Returns a caret, or both ends of a selection. */
  private async drawRange(): Promise<Position[]> {
    let range: Position[] = [];
    await this.driver.runCommand((draft) => {
      const start = this.drawIndex(draft.fields.length);
      range = draft.fields.slice(start, start + this.drawItem([1, 1, 1, 1, 2, 3])).map((field) => {
        const end = draft.getEnd(field);
        return {
          ...end,
          offset: this.drawItem([0, end.offset, draft.getText(field).indexOf(" ") + 1]),
        };
      });
    });
    return range;
  }

  private async runCommand(): Promise<void> {
    const { driver } = this;
    const pressKey = () => driver.pressKey(this.drawItem(KEYS));
    const insertBlock = () =>
      driver.runCommand((draft) =>
        blocks.insertBlock(draft, this.drawItem(Object.values(blocks.BLOCKS))),
      );
    await this.drawItem([
      ...[pressKey, pressKey, pressKey, insertBlock, insertBlock],
      () => driver.runCommand(insertHeading),
      () => driver.runTableAction(this.drawItem([...TABLE_ACTIONS])),
      () => driver.cutSelection(),
      () => driver.pasteText(),
      () => driver.pasteText(`${this.createWord()}\n${this.createWord()}`),
    ])();
    if (this.drawIndex(2) === 0) await driver.typeText(this.createWord());
  }

  private createWord(): string {
    return `typed${++this.wordCount} `;
  }
}

/** Writes the DITA files of the export to `directory`, and returns them with xmllint's errors. */
async function validateExport(peer: TestPeer, directory: string) {
  const response = await peer.api.sendRequest("GET", "/export", { query: { format: "zip" } });
  const files = [...readArchive(Buffer.from(await response.arrayBuffer()))]
    .filter(([path]) => /\.(dita|ditamap|xml)$/.test(path))
    .map(([path, content]) => [path, content.toString()] as const);
  for (const [path, xml] of files) {
    mkdirSync(dirname(join(directory, path)), { recursive: true });
    writeFileSync(join(directory, path), xml);
  }
  const { stderr } = spawnSync(
    "xmllint",
    ["--nonet", "--noout", "--huge", "--valid", ...files.map(([path]) => path)],
    {
      cwd: directory,
      env: { ...process.env, XML_CATALOG_FILES: CATALOG },
      encoding: "utf8",
      maxBuffer: Infinity,
    },
  );
  return { xml: files.map(([, xml]) => xml).join(""), errors: stderr };
}

const listTypedWords = (text: string) => text.match(/typed\d+/g) ?? [];

const MAPS = [join(import.meta.dirname, "../page/manuals"), process.env.KEEL_CORPUS ?? []]
  .flat()
  .flatMap((directory) => listEntryFiles(directory))
  .filter((file) => file.endsWith(".ditamap"));

for (const [index, file] of MAPS.entries()) {
  for (const seed of listSeeds("1")) {
    test(`${basename(file)} (${index}) is valid after random commands, seed ${seed}`, async ({
      startPeers,
    }, testInfo) => {
      test.skip(!existsSync(CATALOG), "dita-ot is not installed");
      test.slow();
      const [peer] = await startPeers(file, 1);
      const original = await validateExport(peer, testInfo.outputPath("original"));
      test.skip(
        original.errors !== "" && !file.startsWith(join(import.meta.dirname, "..")),
        "the source is not valid DITA 1.2",
      );
      const author = new RandomAuthor(seed, peer);
      for (let count = 0; count < COMMAND_COUNT; count += COMMANDS_PER_PAGE)
        await author.editPage();

      const { xml, errors } = await validateExport(peer, testInfo.outputPath("edited"));
      expect(errors).toBe("");
      const typedWords = (await peer.exportNodes()).flatMap(({ text = "" }) =>
        listTypedWords(text),
      );
      expect(typedWords.length).toBeGreaterThan(20);
      expect(listTypedWords(xml)).toEqual(expect.arrayContaining(typedWords));
    });
  }
}
