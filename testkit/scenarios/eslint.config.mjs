import { createRequire } from "node:module";

const eslint = createRequire(new URL("../../web/", import.meta.url))("@eslint/js");

/** A scenario also has functions that run in the browser. */
const BROWSER_GLOBALS = "document window getSelection localStorage NodeFilter".split(" ");
const MODULE_GLOBALS = ["__dirname", "__filename"];
const names = [...Object.getOwnPropertyNames(globalThis), ...BROWSER_GLOBALS, ...MODULE_GLOBALS];

export default [
  eslint.configs.recommended,
  { languageOptions: { globals: Object.fromEntries(names.map((name) => [name, "readonly"])) } },
];
