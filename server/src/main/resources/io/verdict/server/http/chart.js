import { formatDuration, getElement } from "./elements.js";

const WINDOW_MS = 120000;

/** Reports further apart than this leave a gap in the chart. */
const MAX_INTERVAL_MS = 5000;

let samples = [];
let previousReport = null;

const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

/** Interpolates within a bucket, as Prometheus does. Returns null if all counts are 0. */
function computeQuantileMillis(quantile, counts, boundSeconds) {
  let rank = quantile * sumValues(counts);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const lower = boundSeconds[index - 1] ?? 0;
      return 1000 * (lower + ((boundSeconds[index] ?? lower) - lower) * rank / count);
    }
    rank -= count;
  }
  return null;
}

/** Sums a counter's increase over the nodes that answered both reports without a restart. */
function sumIncrease(report, getCounter) {
  return sumValues(report.nodes.map(({ id, counters }) => {
    const previous = previousReport.nodes.find((node) => node.id === id)?.counters;
    return (counters && counters.incarnation === previous?.incarnation && getCounter(counters) - getCounter(previous)) || 0;
  }));
}

/** Adds and returns the activity since the previous report. `timeMs` is on the page's clock. */
export function addSample(report, timeMs) {
  const intervalMs = report.time_ms - previousReport?.time_ms;
  if (intervalMs === 0) {
    return samples.at(-1);
  }
  const sample = { timeMs };
  if (intervalMs > 0 && intervalMs <= MAX_INTERVAL_MS) {
    const bounds = report.latency_bound_seconds;
    const sumBuckets = (getCounts) =>
      [...bounds, Infinity].map((bound, index) => sumIncrease(report, (counters) => getCounts(counters)?.[index]));
    const decisionCounts = sumBuckets((counters) => counters.decision_latency_counts);
    const callCounts = sumBuckets((counters) => counters.calls?.latency_counts);
    sample.commitRate = 1000 * sumValues(decisionCounts) / intervalMs;
    const getRate = (getCount) => 1000 * sumIncrease(report, (counters) => counters.calls && getCount(counters.calls)) / intervalMs;
    sample.refusalRate = getRate((calls) => calls.refused_count);
    sample.unknownRate = Math.max(0, getRate((calls) => calls.unknown_count - calls.refused_count));
    sample.p50 = computeQuantileMillis(0.5, callCounts, bounds);
    sample.p99 = computeQuantileMillis(0.99, callCounts, bounds);
    sample.decision = computeQuantileMillis(0.99, decisionCounts, bounds);
  }
  previousReport = report;
  samples = [...samples.filter((earlier) => timeMs - earlier.timeMs <= WINDOW_MS), sample];
  return sample;
}

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(text);
  return shape;
}

export function renderChart(nowMs) {
  const chart = getElement("chart");
  const visibleSamples = samples.filter((sample) => nowMs - sample.timeMs <= WINDOW_MS);
  const [left, right, top, bottom] = [60, chart.clientWidth - 4, 10, chart.clientHeight - 24];
  const minStep = Math.max(1, ...visibleSamples.flatMap((sample) => [sample.p99 ?? 0, sample.decision ?? 0])) / 4;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= minStep);
  const toX = (ageMs) => right - (right - left) * ageMs / WINDOW_MS;
  const toY = (millis) => bottom - (bottom - top) * millis / (4 * step);

  const grid = [0, 1, 2, 3, 4].flatMap((index) => {
    const y = toY(index * step);
    const ageMs = index * WINDOW_MS / 4;
    const anchor = { 0: "end", 4: "start" }[index] ?? "middle";
    return [
      createShape("line", { x1: left, x2: right, y1: y, y2: y }),
      createShape("text", { x: left - 8, y: y + 4, "text-anchor": "end" }, formatDuration(index * step)),
      createShape("text", { x: toX(ageMs), y: bottom + 20, "text-anchor": anchor },
        index === 0 ? "now" : `−${ageMs / 1000} s`),
    ];
  });
  const lines = ["decision", "p99", "p50"].map((name) => {
    const commands = visibleSamples.map((sample, index) => {
      const command = visibleSamples[index - 1]?.[name] == null ? "M" : "L";
      return sample[name] == null ? "" : `${command}${toX(nowMs - sample.timeMs)} ${toY(sample[name])}h0`;
    });
    return createShape("path", { class: name, d: commands.join("") });
  });
  chart.replaceChildren(...grid, ...lines);
}
