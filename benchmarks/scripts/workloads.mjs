// Runs the workloads of docs/performance.md, prints their figures and writes ../results/workloads.csv.
// Usage: node workloads.mjs OUTPUT_DIRECTORY [WORKLOAD...]
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, openSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { findMeasuredPhase, readReport } from "./report.mjs";

const DEFAULT_OPTIONS = {
  "--peers": 4,
  "--heals": 1,
  "--hold-seconds": 1,
  "--warmup-seconds": 4,
  "--bulk-rate": 10000,
  "--seconds": 15,
};

// These run concurrently, each on cores of its own. The longest are first.
const CONCURRENT_WORKLOADS = {
  "4000000-nodes": "usual laptop restart --peers 2 --nodes 4000000",
  cpu: "usual usual idle idle --editing-peers 2 --seconds 20",
  "move-storm": "move-storm move-storm-500 --peers 6 --heals 3 --hold-seconds 3",
  "long-table": "usual laptop --shape long_table",
  "deep-nesting": "usual laptop --shape deep_nesting",
  "one-paragraph-heal": "usual laptop --mix one_paragraph --bulk-rate 8000",
  crew: "crew relay --peers 6",
  interrupted: "interrupted burst",
  "large-parts": "usual --shape large_parts --mix large_subtrees --rate 5 --seconds 30",
  "one-paragraph": "usual --peers 20 --nodes 10000 --mix one_paragraph --rate 100",
  "poor-wifi": "laptop --round-trip-ms 50 --loss-percent 2 --mbit 20",
};

// These have the machine to themselves.
const SERIAL_WORKLOADS = Object.fromEntries(
  [2000, 4000, 8000, 16000].map((rate) => [`rate-${rate}`, `usual --rate ${rate}`]),
);

const MIN_CORES_PER_RUN = 10;
const TIMEOUT_SECONDS = 600;

const [outputDirectory, ...selectedNames] = process.argv.slice(2);
const knownNames = Object.keys({ ...CONCURRENT_WORKLOADS, ...SERIAL_WORKLOADS });
if (!outputDirectory || selectedNames.some((name) => !knownNames.includes(name))) {
  console.error(`usage: workloads.mjs OUTPUT_DIRECTORY [${knownNames.join(" | ")}]...`);
  process.exit(2);
}
const checkout = fileURLToPath(new URL("../..", import.meta.url));
const runCommand = (file, ...parameters) => execFileSync(file, parameters, { cwd: checkout, encoding: "utf8" });
const version = runCommand("git", "rev-parse", "--short", "HEAD").trim();

function listAllowedCores() {
  const [, ranges] = readFileSync("/proc/self/status", "utf8").match(/Cpus_allowed_list:\s*(\S+)/);
  return ranges.split(",").flatMap((range) => {
    const [first, last = first] = range.split("-").map(Number);
    return Array.from({ length: last - first + 1 }, (_, index) => first + index);
  });
}

/** Replaces the rows of the workload `name` in the CSV file, and prints every figure of each scenario. */
function saveResults(name, reportFile) {
  const { setup, result, scenarios } = readReport(reportFile);
  const csvFile = resolve(checkout, "benchmarks/results/workloads.csv");
  const [header, ...oldRows] = readFileSync(csvFile, "utf8").trimEnd().split("\n");
  const otherNames = knownNames.filter((other) => other !== name);
  const rows = [header, ...oldRows.filter((row) => otherNames.includes(row.split(",")[1]))];
  for (const [scenario, report] of scenarios) {
    const phase = findMeasuredPhase(report);
    const figures = [
      Math.round((phase.acknowledgedEdits ?? 0) / phase.seconds),
      report.healToIdenticalMs?.worst,
      phase.saveMs?.p99,
      phase.visibilityMs?.p99,
      phase.cpuPercentPerPeer,
      phase.cpuPercentPerReceiver,
      report.residentMB && Math.round(report.residentMB.median),
    ];
    const exportsChecked = result === "passed" ? "yes" : "no";
    rows.push([version, name, scenario, setup.peers, setup.driverCores, ...figures, exportsChecked].join(","));
    const { phases, lastVerification, ...samples } = report;
    const values = Object.entries(samples).map(([key, figure]) => [key, figure?.all ?? figure]);
    console.log(name, scenario, JSON.stringify({ ...Object.fromEntries(values), ...phase }));
  }
  writeFileSync(csvFile, `${rows.join("\n")}\n`);
}

async function runWorkload([name, command], cores) {
  const parameters = command.split(" ");
  const defaults = Object.entries(DEFAULT_OPTIONS).filter(([option]) => !parameters.includes(option));
  const reportFile = resolve(outputDirectory, `${name}.json`);
  const logFile = resolve(outputDirectory, `${name}.log`);
  rmSync(reportFile, { force: true });
  const log = openSync(logFile, "w");
  const benchmark = ["bin/keel-bench", "run", ...parameters, ...defaults.flat(), "--json", reportFile];
  const child = spawn("taskset", ["-c", cores.join(","), "timeout", TIMEOUT_SECONDS, ...benchmark], {
    cwd: checkout,
    stdio: ["ignore", log, log],
  });
  const [exitCode] = await once(child, "exit");
  if (exitCode !== 0) {
    console.error(`${name} failed with exit code ${exitCode}; see ${logFile}`);
    process.exitCode = 1;
  }
  if (existsSync(reportFile)) saveResults(name, reportFile);
}

/** Runs the selected `workloads`, `groupCount` at a time, on equal shares of `cores`. */
async function runWorkloads(workloads, cores, groupCount) {
  const queue = Object.entries(workloads).filter(([name]) => selectedNames.length === 0 || selectedNames.includes(name));
  const groupSize = Math.floor(cores.length / groupCount);
  const runGroup = async (_, index) => {
    while (queue.length > 0) await runWorkload(queue.shift(), cores.slice(index * groupSize, (index + 1) * groupSize));
  };
  await Promise.all(Array.from({ length: groupCount }, runGroup));
}

mkdirSync(outputDirectory, { recursive: true });
for (const script of ["bin/keel", "bin/keel-bench"]) runCommand(script, "--help"); // Builds before any timed run.
const cores = listAllowedCores();
await runWorkloads(CONCURRENT_WORKLOADS, cores, Math.max(1, Math.floor(cores.length / MIN_CORES_PER_RUN)));
await runWorkloads(SERIAL_WORKLOADS, cores, 1);
