/** The core tests, in the system's Firefox, which Playwright drives by WebDriver BiDi. */
import { availableParallelism } from "node:os";
import { defineConfig } from "@playwright/test";
import { findExecutable } from "../tests/support/executable";

/** The tests of those files that need what the driver or a headless Firefox lacks. */
const UNSUPPORTED_TITLES = [
  // Two windows with the focus at once.
  /two people who type/,
  // The headless clipboard drops custom types, and its `write` turns an iframe into text.
  /cut and paste keeps|pastes a word processor/,
  // The driver has no input methods or download events, and its drags end without a drop.
  /text from an|drag and drop|issued offline|shows and exports/,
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
