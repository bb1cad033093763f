import { defineConfig } from "@playwright/test";
import base from "../playwright.config";

/** The benchmarks and the screenshots use the tests' harness, but are not part of the test run. */
export default defineConfig({
  ...base,
  testDir: ".",
  testMatch: "*-task.ts",
  globalSetup: "../tests/support/build-peer.ts",
  outputDir: "../test-results",
  timeout: 600_000,
  workers: 1,
});
