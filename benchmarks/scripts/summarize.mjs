// Prints the --json file of keel-bench as one JSON line for each scenario, the format of ../results.
// Usage: node summarize.mjs NAME FILE
import { findMeasuredPhase, readReport } from "./report.mjs";

const [name, file] = process.argv.slice(2);
const { setup, failures, result, scenarios } = readReport(file);

for (const [scenario, report] of scenarios) {
  const samples = Object.entries(report).filter(([, figure]) => figure.all);
  const phase = findMeasuredPhase(report);
  const summary = {
    name,
    scenario,
    ...Object.fromEntries(samples.map(([key, figure]) => [key, figure.all])),
    rate: scenario.startsWith("usual") ? Math.round(phase.acknowledgedEdits / phase.seconds) : undefined,
    saveP99: phase.saveMs?.p99,
    visibleP99: phase.visibilityMs?.p99,
    cpu: phase.cpuPercentPerReceiver ?? phase.cpuPercentPerPeer,
    rss: report.residentMB && [report.residentMB.median, report.residentMB.worst].map(Math.round),
  };
  console.log(JSON.stringify(summary));
}
console.log(JSON.stringify({ name, peers: setup.peers, partitions: setup.partitions, result, failures }));
