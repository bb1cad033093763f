/** The core tests, in the system's Firefox, which Playwright drives by WebDriver BiDi. */
import { availableParallelism } from "node:os";
import { defineConfig } from "@playwright/test";
import { findExecutable } from "../tests/support/executable";

/** The tests of those files that need what the driver or a headless Firefox lacks. */
const UNSUPPORTED_TITLES = [
  // Two windows with the focus at once.
  /two people who type|the keyboard inserts, renames/,
  // Clipboard events from a script, or custom types on the clipboard.
  /pastes a word processor|cut and paste keeps|an unsaved row keeps|plain text has an empty|pasted/,
  // Input methods, request bodies, drags and downloads.
  /text from an|types, splits, joins|drag and drop|issued offline|shows and exports/,
];

export default defineConfig({
  tsconfig: "./runner.tsconfig.json",
  testDir: "../tests",
  outputDir: "../test-results/firefox",
  globalSetup: "../tests/support/build-peer.ts",
  testMatch: [
    "page/{caret,editing,selection,table-rows,table-columns,text-conflicts,undo}.spec.ts",
    "shell/{conflicts,join,outline,people,releases,search}.spec.ts",
  ],
  grepInvert: UNSUPPORTED_TITLES,
  fullyParallel: true,
  workers: Math.min(4, Math.ceil(availableParallelism() / 2)),
  timeout: 180_000,
  expect: { timeout: 30_000 },
  reporter: "list",
  use: {
    viewport: { width: 1440, height: 900 },
    actionTimeout: 30_000,
    browserName: "firefox",
    channel: "moz-firefox",
    launchOptions: {
      executablePath: findExecutable("KEEL_FIREFOX", ["firefox-esr", "firefox"]),
      // The tests use only 127.0.0.1, so this stops all background traffic.
      firefoxUserPrefs: { "network.dns.disabled": true },
    },
  },
});
