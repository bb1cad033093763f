/**
 * The stored form of intents. Consecutive intents saw nearly the same text and version, so each is
 * stored as its difference from the previous one.
 */
import type { Intent, SeenText } from "./intents";

type Difference = [prefixLength: number, middle: string, suffixLength: number];

const FIELDS = ["text", "runs", "marks", "baseVersion"] as const;

type Values<Value> = Partial<Record<(typeof FIELDS)[number], Value>>;

export type StoredIntent = Intent & { differences?: Values<Difference> };

export function encodeIntents(intents: readonly Intent[]): StoredIntent[] {
  const previous: Values<string> = {};
  return intents.map((intent) => {
    const seen = "seen" in intent ? intent.seen : undefined;
    const { baseVersion } = intent;
    const values = {
      text: seen?.text,
      runs: seen && JSON.stringify(seen.runs),
      marks: seen?.marks && JSON.stringify(seen.marks),
      baseVersion,
    };
    const differences: Values<Difference> = {};
    for (const field of FIELDS) {
      const value = values[field];
      if (value === undefined) continue;
      differences[field] = computeDifference(previous[field] ?? "", value);
      previous[field] = value;
    }
    return { ...intent, seen: undefined, baseVersion: undefined, differences };
  });
}

export function decodeIntents(stored: readonly StoredIntent[]): Intent[] {
  const values: Values<string> = {};
  return stored.map(({ differences = {}, ...intent }) => {
    for (const field of FIELDS) {
      const difference = differences[field];
      if (difference) values[field] = applyDifference(values[field] ?? "", difference);
    }
    const seen = differences.text && {
      text: values.text!,
      runs: JSON.parse(values.runs!) as SeenText["runs"],
      marks: differences.marks && (JSON.parse(values.marks!) as SeenText["marks"]),
    };
    return { ...intent, seen, baseVersion: differences.baseVersion && values.baseVersion };
  });
}

function computeDifference(old: string, value: string): Difference {
  const maxLength = Math.min(old.length, value.length);
  const prefixLength = findMaxLength(maxLength, (length) => value.startsWith(old.slice(0, length)));
  const suffixLength = findMaxLength(maxLength - prefixLength, (length) =>
    value.endsWith(old.slice(old.length - length)),
  );
  return [prefixLength, value.slice(prefixLength, value.length - suffixLength), suffixLength];
}

function applyDifference(old: string, [prefixLength, middle, suffixLength]: Difference): string {
  return old.slice(0, prefixLength) + middle + old.slice(old.length - suffixLength);
}

/** Returns the greatest length up to `limit` that `isCommon`, by binary search. */
function findMaxLength(limit: number, isCommon: (length: number) => boolean): number {
  let [low, high] = [0, limit];
  while (low < high) {
    const middle = Math.ceil((low + high) / 2);
    if (isCommon(middle)) low = middle;
    else high = middle - 1;
  }
  return low;
}
