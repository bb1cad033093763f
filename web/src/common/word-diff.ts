export interface DiffPart {
  kind: "same" | "removed" | "added";
  text: string;
}

/** With a larger table of common subsequences, the differing middle counts as replaced whole. */
const MAX_TABLE_SIZE = 250_000;

const splitTokens = (text: string): string[] => text.match(/\s+|\S+/g) ?? [];

/** Returns a shortest way from `before` to `after` in whole words, so no number is shown in part. */
export function diffWords(before: string, after: string): DiffPart[] {
  const [old, current] = [splitTokens(before), splitTokens(after)];
  const commonCount = Math.min(old.length, current.length);
  let [prefix, suffix] = [0, 0];
  while (prefix < commonCount && old[prefix] === current[prefix]) prefix++;
  while (prefix + suffix < commonCount && old.at(-1 - suffix) === current.at(-1 - suffix)) suffix++;
  return mergeParts([
    { kind: "same", text: old.slice(0, prefix).join("") },
    ...diffTokens(
      old.slice(prefix, old.length - suffix),
      current.slice(prefix, current.length - suffix),
    ),
    { kind: "same", text: old.slice(old.length - suffix).join("") },
  ]);
}

function diffTokens(old: string[], current: string[]): DiffPart[] {
  const width = current.length + 1;
  if ((old.length + 1) * width > MAX_TABLE_SIZE) {
    return [
      { kind: "removed", text: old.join("") },
      { kind: "added", text: current.join("") },
    ];
  }
  const lengths = new Uint16Array((old.length + 1) * width);
  const getLength = (row: number, column: number) => lengths[row * width + column]!;
  for (let row = old.length - 1; row >= 0; row--) {
    for (let column = current.length - 1; column >= 0; column--) {
      lengths[row * width + column] =
        old[row] === current[column]
          ? getLength(row + 1, column + 1) + (old[row]!.trim() ? 1 : 0)
          : Math.max(getLength(row + 1, column), getLength(row, column + 1));
    }
  }
  const parts: DiffPart[] = [];
  for (let [row, column] = [0, 0]; row < old.length || column < current.length;) {
    if (old[row] === current[column]) {
      parts.push({ kind: "same", text: old[row++]! });
      column++;
    } else if (
      column === current.length ||
      (row < old.length && getLength(row + 1, column) >= getLength(row, column + 1))
    ) {
      parts.push({ kind: "removed", text: old[row++]! });
    } else {
      parts.push({ kind: "added", text: current[column++]! });
    }
  }
  return parts;
}

/** Makes one replacement of the differences that only white space separates. */
function mergeParts(parts: DiffPart[]): DiffPart[] {
  const merged: DiffPart[] = [];
  let [removed, added] = ["", ""];
  parts.forEach(({ kind, text }, index) => {
    const isGap =
      removed + added !== "" && !text.trim() && (parts[index + 1]?.kind ?? "same") !== "same";
    if (kind !== "same" || isGap) {
      if (kind !== "added") removed += text;
      if (kind !== "removed") added += text;
    } else if (removed + added === "" && merged.length > 0) {
      merged.at(-1)!.text += text;
    } else {
      merged.push(
        { kind: "removed", text: removed },
        { kind: "added", text: added },
        { kind, text },
      );
      [removed, added] = ["", ""];
    }
  });
  return merged.filter(({ text }) => text !== "");
}
