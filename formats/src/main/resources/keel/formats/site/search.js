/**
 * Lists the sections that have every term of the URL's parameter `q`. The inverted index yields
 * candidates, and their text decides. SearchIndex.java describes the data.
 */
"use strict";

const RESULTS_PER_BATCH = 20;
const MAX_EXCERPT_COUNT = 3;

/** A longer line is not quoted, because a part of it could misstate a value or a condition. */
const MAX_EXCERPT_LENGTH = 800;

/** How many entries load at once. */
const PREFETCH_COUNT = RESULTS_PER_BATCH + 1;

/** A mask has a bit for each position of a token, modulo this count, and then HEADING_BIT. */
const POSITION_COUNT = 26;
const HEADING_BIT = 1 << POSITION_COUNT;

class Query {
  /** Each word of `text`, or phrase in double quotes, is a term. */
  constructor(text, manifest) {
    this.foldedCharacters = manifest.foldedCharacters;
    this.exponentStart = new RegExp(manifest.exponentStart, "g");
    this.tokenPattern = new RegExp(manifest.tokenPattern, "g");
    const terms = this.foldText(text)
      .split('"')
      .flatMap((part, index) => (index % 2 === 1 ? [part.trim()] : part.split(" ")))
      .filter((term) => this.listTokens(term).length > 0);
    /** The tokens of each term. */
    this.sequences = terms.map((term) =>
      this.listTokens(term).map((token) => token.slice(0, manifest.maxTokenLength)),
    );
    this.tokens = this.sequences.flat();
    this.patterns = terms.map((term) => Query.createPattern(term));
  }

  /** Matches `term` from the start of a word or number on; "M16x1.5" matches "M16 x 1.5", and "m3/h" matches "m^(3)/h". */
  static createPattern(term) {
    const source = term
      .replace(/[\\^$.*+?()[\]{}|]/g, "\\$&")
      .replace(/(\d)(?=\p{L})|(\p{L})(?=\d)/gu, "$& ")
      .replace(/\\\^(?!\\\()/g, "\\^\\(?")
      .replace(/\d(?=[^\d])/g, "$&\\)?")
      .replace(/(?<=\d\\\)\?) +(?=\p{L})/gu, " *")
      .replace(/(?<=\p{L}) +(?=\d)/gu, " *(?:[_^]\\(?)?")
      .replace(/ +(?!\*)/g, " +");
    const boundary = /^\d/.test(term) ? "(?<!\\d)" : /^[a-z]/.test(term) ? "(?<![a-z])" : "";
    return new RegExp(boundary + source);
  }

  foldText(text) {
    if (!/[^ -~]/.test(text)) return text.toLowerCase();
    return text
      .replace(this.exponentStart, "^")
      .replace(/[^ -@[-~]/g, (character) => this.foldedCharacters[character] ?? character);
  }

  listTokens(term) {
    return Array.from(term.matchAll(this.tokenPattern), (match) => match[1]);
  }

  /** Returns the lines with the most terms, or null unless the entry has every term. */
  matchEntry([heading, , , lines]) {
    const foldedHeading = this.foldText(heading);
    const missing = new Set(this.patterns.filter((pattern) => !pattern.test(foldedHeading)));
    const matches = [];
    for (const [number, text] of lines) {
      const folded = this.foldText(text);
      const found = this.patterns.filter((pattern) => pattern.test(folded));
      found.forEach((pattern) => missing.delete(pattern));
      if (found.length > 0 && text !== heading) matches.push({ number, text, count: found.length });
    }
    return missing.size > 0 ? null : matches.sort((first, second) => second.count - first.count);
  }

  /** Returns `text` as strings, and `mark` elements for the words with a token of the query. */
  highlightText(text) {
    return text.split(/( )/).map((word) => {
      const isMatch = this.listTokens(this.foldText(word)).some((token) =>
        this.tokens.some((prefix) => token.startsWith(prefix)),
      );
      return isMatch ? createElement("mark", {}, word) : word;
    });
  }
}

/** Returns, by entry number, the mask of the tokens that start with `prefix`. */
async function loadMasks(prefix, manifest) {
  const shards = await Promise.all(
    manifest.tokenRanges.flatMap(([first, last], index) =>
      last >= prefix && (first <= prefix || first.startsWith(prefix))
        ? [loadData(`index-${index}`)]
        : [],
    ),
  );
  const masks = new Int32Array(manifest.entryCount);
  for (const [token, encoded] of shards.flat()) {
    if (!token.startsWith(prefix)) continue;
    let posting = 0;
    let delta = 0;
    for (let index = 0; index < encoded.length; index++) {
      const code = encoded.charCodeAt(index);
      if (code < 0x41 || code > 0x5a) {
        delta = 36 * delta + (code < 0x41 ? code - 0x30 : code - 0x61 + 10);
      } else {
        posting += delta;
        delta = 0;
        masks[posting >> 1] |= (1 << (code - 0x41)) | (posting % 2 === 0 ? HEADING_BIT : 0);
      }
    }
  }
  return masks;
}

/** Returns whether the tokens with the masks `sequence` may be adjacent in the entry `number`. */
function mayHaveSequence(sequence, number) {
  let positions = HEADING_BIT - 1;
  for (const masks of sequence) {
    positions =
      ((positions << 1) | (positions >> (POSITION_COUNT - 1))) & masks[number] & ~HEADING_BIT;
  }
  return positions !== 0;
}

/** Returns the numbers of the entries that may match, those with a matching heading first. */
async function listCandidates(query, manifest) {
  const sequences = await Promise.all(
    query.sequences.map((tokens) => Promise.all(tokens.map((token) => loadMasks(token, manifest)))),
  );
  const allMasks = sequences.flat();
  const headingMatches = [];
  const textMatches = [];
  for (let number = 0; number < manifest.entryCount && sequences.length > 0; number++) {
    if (sequences.every((sequence) => mayHaveSequence(sequence, number))) {
      const isHeadingMatch = allMasks.every((masks) => masks[number] & HEADING_BIT);
      (isHeadingMatch ? headingMatches : textMatches).push(number);
    }
  }
  return headingMatches.concat(textMatches);
}

async function loadEntry(number, { firstEntryNumbers }) {
  const shardIndex = firstEntryNumbers.findLastIndex((first) => first <= number);
  return (await loadData(`text-${shardIndex}`))[number - firstEntryNumbers[shardIndex]];
}

async function* generateResults(query, manifest) {
  const candidates = await listCandidates(query, manifest);
  for (let start = 0; start < candidates.length; start += PREFETCH_COUNT) {
    const numbers = candidates.slice(start, start + PREFETCH_COUNT);
    for (const entry of await Promise.all(numbers.map((number) => loadEntry(number, manifest)))) {
      const matches = query.matchEntry(entry);
      if (matches) yield createResult(entry, matches, query);
    }
  }
}

function createResult([heading, href, parentHeading], matches, query) {
  const excerpts = matches
    .slice(0, MAX_EXCERPT_COUNT)
    .map(({ number, text }) =>
      createElement(
        "a",
        { className: "excerpt", href: `${href.split("#")[0]}#line-${number}` },
        ...(text.length > MAX_EXCERPT_LENGTH
          ? ["A long paragraph matches."]
          : query.highlightText(text)),
      ),
    );
  const furtherCount = matches.length - excerpts.length;
  return createElement(
    "li",
    {},
    createElement("p", { className: "version" }, parentHeading),
    createElement("a", { className: "title", href }, ...query.highlightText(heading)),
    ...excerpts,
    createElement(
      "p",
      { className: "version" },
      furtherCount ? `${furtherCount} more in this section` : "",
    ),
  );
}

async function showResults(text) {
  statusElement.textContent = "Searching…";
  const manifest = await loadData("search");
  const query = new Query(text, manifest);
  const results = generateResults(query, manifest);
  const list = document.getElementById("search");
  const button = createElement("button", { type: "button", hidden: true }, "More results");
  list.after(button);
  let next = await results.next();
  async function showBatch() {
    button.hidden = true;
    statusElement.setAttribute("aria-busy", true);
    for (let count = 0; count < RESULTS_PER_BATCH && !next.done; count++) {
      list.append(next.value);
      next = await results.next();
    }
    button.hidden = next.done;
    statusElement.setAttribute("aria-busy", false);
    const count = list.childElementCount;
    statusElement.textContent =
      query.tokens.length === 0
        ? "Type a word or a number."
        : `${next.done ? "" : "The first "}${count} ${count === 1 ? "section" : "sections"} found.`;
  }
  button.onclick = () => showBatch().catch(showError);
  await showBatch();
}

const queryText = new URLSearchParams(location.search).get("q") ?? "";
document.querySelector("input").value = queryText;
showResults(queryText).catch(showError);
