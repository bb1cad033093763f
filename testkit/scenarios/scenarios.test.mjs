// Runs each scenario of this directory on real peers. See docs/testing.md.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readdirSync, readFileSync } from "node:fs";
import { describe, test } from "node:test";
import { fileURLToPath } from "node:url";

const CONCURRENCY = 4;
const TIMEOUT_MILLIS = 600_000;
const VIOLATION_STATUS = 1;
const directory = fileURLToPath(new URL(".", import.meta.url));

/** For each scenario of an open bug, a regular expression that its violation must match. */
const symptoms = JSON.parse(readFileSync(`${directory}expected-failures.json`, "utf8"));

const names = readdirSync(directory, { recursive: true })
  .filter((path) => /^(?!lib\/)\w+\/(?!support\.)\w+\.cjs$/.test(path))
  .map((path) => path.replace(/\.cjs$/, ""))
  .sort();

function runScenario(name) {
  return new Promise((resolve) => {
    const options = { timeout: TIMEOUT_MILLIS, maxBuffer: 1 << 26 };
    execFile(process.execPath, [`${directory}${name}.cjs`], options, (error, stdout, stderr) =>
      resolve({ status: error ? (error.code ?? error.signal) : 0, output: stdout + stderr }),
    );
  });
}

test("each expected failure has a scenario", () => {
  assert.deepEqual(
    Object.keys(symptoms).filter((name) => !names.includes(name)),
    [],
  );
});

describe("scenarios", { concurrency: CONCURRENCY }, () => {
  for (const name of names) {
    const symptom = symptoms[name];
    test(symptom ? `${name} (expected to fail)` : name, async () => {
      const { status, output } = await runScenario(name);
      if (symptom) {
        assert.notEqual(status, 0, "it passes; remove its expected failure and its known issue");
        assert.match(output, new RegExp(`^VIOLATION: .*${symptom}`, "ms"));
      }
      assert.equal(status, symptom ? VIOLATION_STATUS : 0, output);
    });
  }
});
