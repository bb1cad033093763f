import { mkdirSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { pathToFileURL } from "node:url";

/** Reads a ZIP archive whose entries are not compressed. */
export function readArchive(archive: Buffer): Map<string, Buffer> {
  const files = new Map<string, Buffer>();
  for (let offset = 0; archive.toString("latin1", offset, offset + 4) === "PK\x03\x04";) {
    const nameEnd = offset + 30 + archive.readUInt16LE(offset + 26);
    const start = nameEnd + archive.readUInt16LE(offset + 28);
    const end = start + archive.readUInt32LE(offset + 18);
    files.set(archive.toString("utf8", offset + 30, nameEnd), archive.subarray(start, end));
    offset = end;
  }
  return files;
}

/** Extracts `archive` into `directory`, and returns the `file:` URL of that, with a final slash. */
export function extractArchive(archive: Buffer, directory: string): string {
  for (const [path, content] of readArchive(archive)) {
    mkdirSync(dirname(join(directory, path)), { recursive: true });
    writeFileSync(join(directory, path), content);
  }
  return `${pathToFileURL(directory).href}/`;
}
