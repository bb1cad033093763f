/** Builds small Word files. */
import { crc32 } from "node:zlib";

const SCHEMAS = "http://schemas.openxmlformats.org";

/** Returns an uncompressed ZIP archive of `files`, whose names are ASCII. */
function createZip(files: Record<string, string>): Buffer {
  let records = Buffer.alloc(0);
  let index = Buffer.alloc(0);
  for (const [name, text] of Object.entries(files)) {
    const content = Buffer.from(text);
    const fields = Buffer.alloc(40);
    fields.writeUInt16LE(10, 0);
    [crc32(content), content.length, content.length].forEach((value, position) =>
      fields.writeUInt32LE(value, 10 + 4 * position),
    );
    fields.writeUInt16LE(name.length, 22);
    fields.writeUInt32LE(records.length, 36);
    index = Buffer.concat([index, Buffer.from("PK\x01\x02\x0a\x00"), fields, Buffer.from(name)]);
    const header = [Buffer.from("PK\x03\x04"), fields.subarray(0, 26), Buffer.from(name)];
    records = Buffer.concat([records, ...header, content]);
  }
  const end = Buffer.alloc(22, "PK\x05\x06".padEnd(22, "\0"));
  end.writeUInt16LE(Object.keys(files).length, 8);
  end.writeUInt16LE(Object.keys(files).length, 10);
  end.writeUInt32LE(index.length, 12);
  end.writeUInt32LE(records.length, 16);
  return Buffer.concat([records, index, end]);
}

/** Returns a Word file whose `w:body` holds `body`. */
export function createWordFile(body: string): Buffer {
  return createZip({
    "[Content_Types].xml":
      `<Types xmlns="${SCHEMAS}/package/2006/content-types"><Default Extension="xml" ContentType="application/xml"/>` +
      '<Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/></Types>',
    "_rels/.rels":
      `<Relationships xmlns="${SCHEMAS}/package/2006/relationships"><Relationship Id="main" ` +
      `Type="${SCHEMAS}/officeDocument/2006/relationships/officeDocument" Target="word/document.xml"/></Relationships>`,
    "word/document.xml": `<w:document xmlns:w="${SCHEMAS}/wordprocessingml/2006/main"><w:body>${body}</w:body></w:document>`,
  });
}
