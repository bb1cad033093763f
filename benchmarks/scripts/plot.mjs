// Draws the plots of docs/performance.md from ../results. Usage: node plot.mjs
import { readFileSync, writeFileSync } from "node:fs";

const PANEL_WIDTH = 370;

/** Reads a CSV file without quoted fields into one object for each row. */
function readResults(name) {
  const text = readFileSync(new URL(`../results/${name}`, import.meta.url), "utf8");
  const [columns, ...rows] = text.trim().split(/\r?\n/).map((line) => line.split(","));
  return rows.map((row) => Object.fromEntries(columns.map((column, index) => [column, row[index]])));
}

/** Writes panels, each a list of SVG elements, in two columns. */
function writePlot(name, panelHeight, panels) {
  const groups = panels.map((elements, index) =>
    `<g transform="translate(${(index % 2) * PANEL_WIDTH} ${Math.floor(index / 2) * panelHeight})">\n${elements.join("\n")}\n</g>`);
  const size = `width="${2 * PANEL_WIDTH}" height="${Math.ceil(panels.length / 2) * panelHeight}"`;
  writeFileSync(new URL(`../../docs/images/${name}`, import.meta.url),
    `<svg xmlns="http://www.w3.org/2000/svg" ${size} font-family="sans-serif" font-size="11">\n<rect ${size} fill="white"/>\n${groups.join("\n")}\n</svg>\n`);
}

function drawText(x, y, text, attributes = "") {
  return `<text x="${Math.round(x)}" y="${Math.round(y)}" ${attributes}>${text}</text>`;
}

/** Draws every run of a trace on logarithmic axes, with a line through the medians. */
function drawMergePanel(rows, trace) {
  const getX = (editCount) => Math.round(70 + 76 * Math.log10(editCount / 600));
  const getY = (millis) => Math.round(215 - 27 * Math.log10(millis));
  const elements = [drawText(55, 16, `Merge time against remote edits: ${trace}`, 'font-weight="bold"')];
  ["1 ms", "10 ms", "100 ms", "1 s", "10 s", "100 s", "1,000 s"].forEach((label, exponent) => {
    const y = getY(10 ** exponent);
    elements.push(`<path d="M55 ${y}H305" stroke="#ddd"/>`, drawText(50, y + 4, label, 'text-anchor="end"'));
  });
  for (const editCount of [600, 6000, 60000, 600000]) {
    elements.push(drawText(getX(editCount), 232, editCount.toLocaleString("en"), 'text-anchor="middle"'));
  }
  for (const [engine, label, color] of [["pairwise", "pairwise", "#c33"], ["loro", "Loro", "#555"], ["indexed", "Keel", "#15c"]]) {
    const runs = rows.filter((row) => row.trace === trace && row.engine === engine);
    const medians = [...new Set(runs.map((run) => Number(run.edits)))].sort((a, b) => a - b).map((editCount) => {
      const samples = runs.filter((run) => Number(run.edits) === editCount).map((run) => Number(run.ms));
      return [getX(editCount), getY(samples.sort((a, b) => a - b)[samples.length >> 1])];
    });
    elements.push(
      `<polyline points="${medians.join(" ")}" fill="none" stroke="${color}"/>`,
      ...runs.map((run) => `<circle cx="${getX(run.edits)}" cy="${getY(run.ms)}" r="2.5" fill="${color}"/>`),
      drawText(medians.at(-1)[0] + 8, medians.at(-1)[1] + 4, label, `fill="${color}"`));
  }
  return elements;
}

/** Draws one bar for each run. The first row is a run of the baseline. */
function drawBaselinePanel(rows, column, title, target) {
  const scale = 230 / Math.max(...rows.map((row) => Number(row[column])));
  const isBaseline = (row) => row.version === rows[0].version;
  const bars = rows.toSorted((a, b) => isBaseline(b) - isBaseline(a)).flatMap((row, index) => {
    const y = 26 + 14 * index;
    return [
      drawText(65, y + 9, isBaseline(row) ? "baseline" : row.version, 'text-anchor="end"'),
      `<rect x="70" y="${y}" width="${Math.round(scale * row[column])}" height="11" fill="${isBaseline(row) ? "#999" : "#15c"}"/>`,
      drawText(305, y + 9, Number(Number(row[column]).toPrecision(3))),
    ];
  });
  return [
    drawText(70, 16, `${title} (dashed: target)`, 'font-weight="bold"'),
    ...bars,
    `<path d="M${Math.round(70 + scale * target)} 22V112" stroke="#c33" stroke-dasharray="4"/>`,
  ];
}

const mergeRows = readResults("merge.csv");
writePlot("merge.svg", 245, ["typing", "moves"].map((trace) => drawMergePanel(mergeRows, trace)));
const baselineRows = readResults("baseline.csv");
writePlot("baseline.svg", 125, [
  ["healMs", "Heal to identical, ms", 1000],
  ["saveP99Ms", "Save p99, ms", 5],
  ["receiverCpuPercent", "Receiver CPU, % of a core", 5],
  ["residentMB", "Resident memory, MB", 150],
].map((panel) => drawBaselinePanel(baselineRows, ...panel)));
