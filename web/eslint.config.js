import { dirname, relative, resolve } from "node:path";
import eslint from "@eslint/js";
import { defineConfig } from "eslint/config";
import typescript from "typescript-eslint";

const markupSink = "/^(innerHTML|outerHTML|insertAdjacentHTML|dangerouslySetInnerHTML)$/";
const markupMessage = "Text from users must stay text: build nodes or set textContent.";

/** A directory of src imports only from those before it, so they form no cycle. */
const directoryOrder = `styles api common page/model page/sync page/commands page/pictures page/view
  page/clipboard page shell/state shell/widgets shell/outline shell/people shell/review
  shell/control shell/publish shell .`.split(/\s+/);

function findLayer(path) {
  const directory = relative(resolve(import.meta.dirname, "src"), dirname(path));
  return directoryOrder.indexOf(directory.replaceAll("\\", "/") || ".");
}

const directoryOrderRule = {
  create: (context) => ({
    "ImportDeclaration, ExportNamedDeclaration[source]"(node) {
      const source = node.source.value;
      const layer = findLayer(context.filename);
      if (
        source.startsWith(".") &&
        (layer < 0 || findLayer(resolve(dirname(context.filename), source)) > layer)
      ) {
        context.report({ node, message: `${source} violates directoryOrder in eslint.config.js.` });
      }
    },
  }),
};

export default defineConfig(
  { ignores: ["dist", "test-results", "eslint.config.js"] },
  eslint.configs.recommended,
  typescript.configs.recommendedTypeChecked,
  {
    languageOptions: { parserOptions: { projectService: true } },
    rules: { eqeqeq: ["error", "smart"] },
  },
  {
    files: ["src/**"],
    plugins: { keel: { rules: { "directory-order": directoryOrderRule } } },
    rules: {
      "keel/directory-order": "error",
      "no-restricted-syntax": [
        "error",
        { selector: `MemberExpression[property.name=${markupSink}]`, message: markupMessage },
        { selector: `JSXAttribute[name.name=${markupSink}]`, message: markupMessage },
      ],
    },
  },
);
