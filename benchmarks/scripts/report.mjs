// Reads the --json file of keel-bench.
import { readFileSync } from "node:fs";

const MEASURED_PHASES = ["healing", "duringBurst", "connected", "idle"];

/** Returns the fields of the run, and its scenarios as pairs of name and report. */
export function readReport(file) {
  const { setup, failures, result, ...reports } = JSON.parse(readFileSync(file, "utf8"));
  return { setup, failures, result, scenarios: Object.entries(reports) };
}

/** Returns the phase of a scenario's report whose latencies are published. */
export function findMeasuredPhase(report) {
  return MEASURED_PHASES.map((key) => report.phases[key]).find(Boolean) ?? {};
}
