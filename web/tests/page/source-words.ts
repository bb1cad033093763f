/** Extracts the words and values of a source document with libxml2 and a DOM, independently of Keel. */
import { execFileSync } from "node:child_process";
import { readdirSync, readFileSync } from "node:fs";
import { basename, dirname, join, resolve } from "node:path";
import type { Page } from "@playwright/test";

/** In a script without spaces, each character counts as a word. */
export const splitWords = (text: string) =>
  text.replace(/[\u2E80-\u9FFF]/g, " $& ").match(/[\p{L}\p{N}]+/gu) ?? [];

/** Returns the documents below `directory` that no other file includes. */
export function listEntryFiles(directory: string): string[] {
  const files = readdirSync(directory, { recursive: true, encoding: "utf8" })
    .filter((path) => /\.(xml|docbook|ditamap)$/i.test(path))
    .map((path) => join(directory, path));
  const included = new Set<string>();
  const documents = files.filter((file) => {
    const xml = readFileSync(file, "latin1");
    for (const [, path] of xml.matchAll(/(?:href\s*=|SYSTEM)\s*["']([^"']+)/g))
      included.add(resolve(dirname(file), path!));
    return /<(book|article|map|bookmap|dmodule|pm|publication)[\s>]/.test(
      xml.replace(/<!\[CDATA\[.*?]]>|<!--.*?-->/gs, ""),
    );
  });
  // A data module stands alone even where a wrapper includes it.
  return documents.filter((file) => !included.has(file) || /^[DP]MC-/.test(basename(file))).sort();
}

/** Returns the printed words of `file` and of the DITA topics that it lists. `page` parses them. */
export async function extractSourceWords(file: string, page: Page): Promise<string[]> {
  const words: string[] = [];
  const files = new Set([file]);
  for (const path of files) {
    // No DITA DTD is loaded, and &nbsp; is the only entity that one declares.
    const xml = /\.dita(map)?$/.test(path)
      ? readFileSync(path, "utf8").replaceAll("&nbsp;", " ")
      : execFileSync(
          "xmllint",
          ["--nonet", "--noent", "--loaddtd", "--xinclude", "--dropdtd", "--encode", "UTF-8", path],
          { encoding: "utf8", maxBuffer: 1 << 26, stdio: "pipe" },
        );
    const { text, topics } = await page.evaluate(readDocument, xml);
    for (const word of splitWords(text)) if (!word.includes("REUSED")) words.push(word);
    for (const topic of topics) files.add(resolve(dirname(path), topic));
  }
  return words;
}

/** Runs in the browser. Every tag separates words, unless its element can style part of a word. */
function readDocument(xml: string) {
  const unprinted = new Set(
    (
      "alt bookmeta colspec data docmanager draft-comment indexterm keydef keywordset meta prolog reltable remark " +
      "screeninfo titleabbrev titlealts topicmeta"
    ).split(" "),
  );
  const wordParts = new Set(
    (
      "abbrev accel acronym application b cmdname codeph command computeroutput emphasis envar filename guibutton guilabel " +
      "i keycap kwd link literal option parameter ph phrase productname prompt replaceable sgmltag subscript superscript systemitem term tt ulink userinput var varname"
    ).split(" "),
  );
  const valueAttribute =
    /(UnitOfMeasure|Number|NumberValue|CodeValue|^modelIdentCode|^assyCode|^year)$/;
  const unitNames: Record<string, string> = { dega: "degrees", mina: "arcminutes", th06: "days" };
  const topics: string[] = [];
  const readNode = (node: Node): string => {
    if (node instanceof Text) return node.data;
    if (!(node instanceof Element) || unprinted.has(node.localName)) return "";
    if (node.getAttribute("processing-role") === "resource-only") return "";
    if (/^(topicref|chapter|appendix|preface)$/.test(node.localName) && node.hasAttribute("href"))
      topics.push(node.getAttribute("href")!);
    // Reused words are counted where they are written, and may be part of a word here.
    if (node.hasAttribute("conkeyref")) return "REUSED";
    const values = Array.from(node.attributes).flatMap(({ name, value }) =>
      valueAttribute.test(name) ? (unitNames[value] ?? value) : [],
    );
    const text = Array.from(node.childNodes, readNode).join("");
    const isWordPart =
      wordParts.has(node.localName) &&
      !/(tag|entity)$/.test(node.getAttribute("class") ?? "") &&
      node.hasChildNodes() &&
      node.parentElement?.localName !== "keycombo";
    return isWordPart ? text : ` ${text} ${values.join(" ")} `;
  };
  return {
    text: readNode(new DOMParser().parseFromString(xml, "text/xml").documentElement),
    topics,
  };
}
