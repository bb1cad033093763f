const REVOCATION_DELAY_MILLIS = 60_000;

/** Has the browser download `content` as a file called `name`. */
export function saveFile(content: Blob, name: string): void {
  const href = URL.createObjectURL(content);
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), REVOCATION_DELAY_MILLIS);
}
