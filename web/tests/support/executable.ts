import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";

/** Returns the path in the environment variable `variable`, else the first of `names` on PATH. */
export function findExecutable(variable: string, names: string[]): string {
  const candidates = (process.env.PATH ?? "")
    .split(delimiter)
    .flatMap((directory) => names.map((name) => join(directory, name)));
  const executable = process.env[variable] ?? candidates.find((path) => existsSync(path));
  if (!executable) {
    throw new Error(`The browser tests need ${names[0]} on PATH, or its path in ${variable}.`);
  }
  return executable;
}
