// All text enters the document through text nodes. The content security policy enforces that.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 25000;
const CHART_WINDOW_MS = 120000;
const OUTCOMES = {
  COMMITTED: ["good", "Committed. This is final."],
  ABORTED: ["bad", "This attempt was aborted, which is final. Another attempt may have committed its key."],
  OPEN: ["warning", "Not decided yet. It may still commit."],
  CLOSED: ["bad", "The key is closed and can no longer commit."],
  NOT_FOUND: ["warning", "No commit of this key is stored. It may still commit."],
};

let samples = [];
let previousReport = null;
let searchCount = 0;

const getElement = (id) => document.getElementById(id);

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(text);
  return shape;
}

const createBadge = (style, text) => createElement("span", `badge ${style}`, text);
const createRow = (...cells) => createElement("tr", "", ...cells.map((cell) => createElement("td", "", cell)));
const createTerm = (name, value) => [createElement("dt", "", name), createElement("dd", "", value)];

function formatDuration(millis) {
  const [value, unit] = millis < 1000 ? [millis, "ms"] : [millis / 1000, "s"];
  return `${Number(value.toPrecision(value < 10 ? 2 : 3))} ${unit}`;
}

async function fetchJson(path) {
  // A relative URL would inherit credentials from the page's URL, which fetch rejects.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.message);
  }
  return body;
}

/** Interpolates within a bucket, as Prometheus does. Returns null without commits. */
function computeQuantileMillis(quantile, counts, boundSeconds) {
  let rank = quantile * counts.reduce((sum, count) => sum + count, 0);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const lower = boundSeconds[index - 1] ?? 0;
      return 1000 * (lower + ((boundSeconds[index] ?? lower) - lower) * rank / count);
    }
    rank -= count;
  }
  return null;
}

/** Adds the commits since the previous report, of the nodes that answered both without a restart. */
function addSample(report) {
  if (previousReport && report.time_ms > previousReport.time_ms) {
    const bounds = report.latency_bound_seconds;
    const counts = new Array(bounds.length + 1).fill(0);
    for (const { id, status } of report.nodes) {
      const previous = previousReport.nodes.find((node) => node.id === id)?.status;
      if (status && status.incarnation === previous?.incarnation) {
        status.commit_latency_counts.forEach((count, index) => {
          counts[index] += count - previous.commit_latency_counts[index];
        });
      }
    }
    samples = samples.filter((sample) => report.time_ms - sample.timeMs <= CHART_WINDOW_MS);
    samples.push({
      timeMs: report.time_ms,
      rate: 1000 * counts.reduce((sum, count) => sum + count) / (report.time_ms - previousReport.time_ms),
      p50: computeQuantileMillis(0.5, counts, bounds),
      p99: computeQuantileMillis(0.99, counts, bounds),
    });
  }
  previousReport = report;
}

function renderChart(nowMs) {
  const chart = getElement("chart");
  const [left, right, top, bottom] = [60, chart.clientWidth - 4, 10, chart.clientHeight - 24];
  const minStep = Math.max(1, ...samples.map((sample) => sample.p99 ?? 0)) / 4;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= minStep);
  const toX = (ageMs) => right - (right - left) * ageMs / CHART_WINDOW_MS;
  const toY = (millis) => bottom - (bottom - top) * millis / (4 * step);

  const grid = [0, 1, 2, 3, 4].flatMap((index) => {
    const y = toY(index * step);
    const ageMs = index * CHART_WINDOW_MS / 4;
    const anchor = { 0: "end", 4: "start" }[index] ?? "middle";
    return [
      createShape("line", { x1: left, x2: right, y1: y, y2: y }),
      createShape("text", { x: left - 8, y: y + 4, "text-anchor": "end" }, formatDuration(index * step)),
      createShape("text", { x: toX(ageMs), y: bottom + 20, "text-anchor": anchor },
        index === 0 ? "now" : `−${ageMs / 1000} s`),
    ];
  });
  const lines = ["p99", "p50"].map((name) => {
    const commands = samples.map((sample, index) => {
      const command = samples[index - 1]?.[name] == null ? "M" : "L";
      return sample[name] === null ? "" : `${command}${toX(nowMs - sample.timeMs)} ${toY(sample[name])}h0`;
    });
    return createShape("path", { class: name, d: commands.join("") });
  });
  chart.replaceChildren(...grid, ...lines);
}

function renderTransactions(transactions) {
  const rows = (transactions ?? []).map((transaction) => {
    const link = createElement("button", "handle", transaction.handle);
    link.addEventListener("click", () => {
      getElement("query").value = transaction.handle;
      getElement("query").focus();
      getElement("search").requestSubmit();
    });
    const positions = transaction.first_records.map((first) => `${first.topic}-${first.partition} @ ${first.offset}`);
    const omittedCount = transaction.partition_count - positions.length;
    return createRow(link, formatDuration(transaction.age_ms),
      positions.join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : ""));
  });
  if (rows.length === 0) {
    const text = transactions ? "None" : "Unknown: a broker did not answer";
    rows.push(createRow(createElement("span", "muted", text), "", ""));
  }
  getElement("transactions").replaceChildren(...rows);
  getElement("oldest").textContent =
    transactions?.length ? formatDuration(transactions[0].age_ms) : transactions ? "none" : "–";
}

function createNodeRow(node) {
  const [style, state] = !node.status ? ["bad", "No answer"] : node.draining ? ["warning", "Draining"] : ["good", "Up"];
  return createRow(node.id, createBadge(style, state),
    ["controller", "broker"].filter((role) => node[role]).join(", "), node.address, node.rack ?? "–",
    node.status?.leader_count ?? "–", node.status?.under_replicated_count ?? "–");
}

function renderHealth(style, text) {
  getElement("health").className = `badge ${style}`;
  getElement("health").textContent = text;
}

function renderReport(report) {
  const leaders = [report.metadata_leader, ...report.shard_leaders];
  const statuses = report.nodes.filter((node) => node.status).map((node) => node.status);
  const servedGroupCount = statuses.reduce((sum, status) => sum + status.leader_count, 0);
  if (!leaders.every((leader) => leader.has_quorum)) {
    renderHealth("bad", "No quorum");
  } else if (statuses.length < report.nodes.length
      || statuses.some((status) => status.under_replicated_count > 0)
      || servedGroupCount < report.partition_count + leaders.length) {
    renderHealth("warning", "Degraded");
  } else {
    renderHealth("good", "Healthy");
  }
  const latest = samples.at(-1);
  getElement("identity").textContent = `Cluster ${report.cluster_id}, seen from node ${report.node_id}`;
  getElement("rate").textContent = latest ? Math.round(latest.rate).toLocaleString("en") : "–";
  getElement("latency").textContent = latest?.p99 ? formatDuration(latest.p99) : "–";
  getElement("node-count").textContent = `${statuses.length} of ${report.nodes.length}`;
  getElement("partition-count").textContent = report.partition_count.toLocaleString("en");
  getElement("nodes").replaceChildren(...report.nodes.map(createNodeRow));
  getElement("leaders").replaceChildren(...leaders.map((leader, index) => createElement("div", "",
    ...createTerm(index === 0 ? "Metadata log" : `Shard ${index - 1}`,
      leader.has_quorum ? `Node ${leader.node_id}` : createBadge("bad", "No quorum")))));
  renderTransactions(report.open_transactions);
  renderChart(report.time_ms);
}

async function pollCluster() {
  let message = "";
  try {
    const report = await fetchJson("v1/cluster");
    addSample(report);
    renderReport(report);
  } catch (error) {
    message = `The cluster's state is unavailable: ${error.message}`;
    renderHealth("bad", "Unknown");
  }
  getElement("error").textContent = message;
  getElement("error").hidden = !message;
  getElement("live").classList.toggle("stale", Boolean(message));
  setTimeout(pollCluster, POLL_INTERVAL_MS);
}

async function searchOutcome(event) {
  event.preventDefault();
  const searchNumber = ++searchCount;
  const query = getElement("query").value;
  getElement("result").replaceChildren(createElement("p", "muted", "Looking up…"));
  let content;
  try {
    const { outcome, ...fields } = await fetchJson(`v1/search?query=${encodeURIComponent(query)}`);
    const [style, explanation] = OUTCOMES[outcome];
    content = [
      createElement("p", "", createBadge(style, outcome), explanation),
      ...(fields.horizon || fields.lost_intervals
        ? [createElement("p", "", "It may have been committed before the horizon or within a lost interval.")]
        : []),
      createElement("dl", "", ...Object.entries(fields).flatMap(([name, value]) => createTerm(name, value))),
    ];
  } catch (error) {
    content = [createElement("p", "", createBadge("warning", "No answer"), error.message)];
  }
  // A slow answer to an earlier search must not appear as the outcome of this one.
  if (searchNumber === searchCount) {
    getElement("result").replaceChildren(...content);
  }
}

getElement("search").addEventListener("submit", searchOutcome);
pollCluster();
