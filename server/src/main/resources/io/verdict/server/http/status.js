import { addSample, renderChart } from "./chart.js";
import {
  createBadge, createElement, createRow, createTerm, formatDuration, getElement, updateRows, updateText,
} from "./elements.js";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 6000;
const SEARCH_TIMEOUT_MS = 25000;

/** A survey that waits for a silent node takes about 1.5 s, so older data means that this node hangs. */
const MAX_AGE_MS = 6000;

const STATUSES = { HEALTHY: ["good", "Healthy"], DEGRADED: ["warning", "Degraded"], OUTAGE: ["bad", "Outage"] };
const NODE_STATES = {
  NODE_UNREACHABLE: ["bad", "No answer"],
  NODE_ISOLATED: ["bad", "Isolated"],
  NODE_IMPAIRED: ["warning", "Impaired"],
  DISK_FULL: ["bad", "Disk full"],
  LINK_FAILED: ["warning", "Link failed"],
};
const OUTCOMES = {
  COMMITTED: ["good", "Committed. This is final."],
  ABORTED: ["bad", "This attempt was aborted, which is final. Another attempt may have committed its key."],
  OPEN: ["warning", "Not decided yet. It may still commit."],
  CLOSED: ["bad", "The key is closed and can no longer commit."],
  NOT_FOUND: ["warning", "No commit of exactly this key is stored. It may still commit. Keys are case-sensitive."],
};
const ERROR_MESSAGES = {
  401: "You are not signed in. Reload the page to sign in.",
  414: "The text is too long for a key or a handle.",
  500: "The node failed to answer. Its log has the cause.",
  503: "The cluster cannot answer now. Try again.",
};

/** The status in the latest report, and the page's time at which its survey began. */
let latest = null;
let searchCount = 0;

async function fetchJson(path, timeoutMs) {
  // A relative URL would inherit credentials from the page's URL, which fetch rejects.
  const url = new URL(path, location.origin + location.pathname);
  let response, body;
  try {
    response = await fetch(url, { signal: AbortSignal.timeout(timeoutMs) });
    body = await response.json();
  } catch {
    throw new Error(ERROR_MESSAGES[response?.status] ?? "This node does not answer. Try another node's page.");
  }
  if (!response.ok) {
    throw new Error(ERROR_MESSAGES[response.status] ?? body.message);
  }
  return body;
}

const formatCount = (value) => (value == null ? "–" : Math.ceil(value).toLocaleString("en"));
const formatPosition = ({ topic, partition, offset }) => `${topic}-${partition} @ ${offset}`;

function createBlockerRow(blocker) {
  const link = createElement("button", "handle", createElement("bdi", "", blocker.handle));
  link.addEventListener("click", () => {
    getElement("query").value = blocker.handle;
    getElement("query").focus();
    getElement("search").requestSubmit();
  });
  const positions = blocker.first_records.map(formatPosition);
  const omittedCount = blocker.partition_count - positions.length;
  const partitions = positions.length === 0 ? `${omittedCount} that you may not describe`
    : positions.join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
  return createRow(blocker.handle, link, blocker.owner, formatDuration(blocker.age_ms), partitions);
}

function createNodeRow(node, problems) {
  const problem = problems.find(({ kind, node_id, peer_id }) => kind in NODE_STATES && [node_id, peer_id].includes(node.id));
  const state = NODE_STATES[problem?.kind] ?? (node.draining ? ["warning", "Draining"] : ["good", "Up"]);
  return createRow(node.id, node.id, createBadge(...state),
    ["controller", "broker"].filter((role) => node[role]).join(", "), node.address, node.rack ?? "–",
    node.counters?.leader_count ?? "–", node.counters?.under_replicated_count ?? "–");
}

function createLeaderTerm(leader, index) {
  const term = createElement("div", "", ...createTerm(index === 0 ? "Metadata log" : `Shard ${index - 1}`,
    leader.has_quorum ? `Node ${leader.node_id}` : createBadge("bad", "No quorum")));
  term.dataset.key = index;
  return term;
}

function renderReport(report, sample) {
  const { blockers, nodes, problems } = report;
  const servedCount = report.partition_count - report.offline_partition_count;
  updateText("identity", `Cluster ${report.cluster_id}, seen from node ${report.node_id}`);
  updateText("rate", formatCount(sample.commitRate));
  // Without commits, the calls that end are the quick failures.
  updateText("latency", sample.p99 == null || sample.commitRate === 0 ? "–" : formatDuration(sample.p99));
  updateText("unknown-rate", formatCount(sample.unknownRate));
  updateText("refusal-rate", formatCount(sample.refusalRate));
  // Only a partition's leader knows its open transactions.
  const oldestAge = blockers.length > 0 ? formatDuration(blockers[0].age_ms) : "under 1 s";
  updateText("oldest", report.offline_partition_count > 0 ? "unknown" : oldestAge);
  updateText("node-count", `${nodes.filter((node) => node.counters).length} of ${nodes.length}`);
  updateText("partition-count", `${formatCount(servedCount)} of ${formatCount(report.partition_count)}`);
  getElement("problem-section").hidden = problems.length === 0;
  updateRows("problems", problems.map((problem) => createRow(problem.message, problem.message)));
  updateRows("nodes", nodes.map((node) => createNodeRow(node, problems)));
  updateRows("leaders", report.leaders.map(createLeaderTerm));
  updateRows("transactions", blockers.length > 0 ? blockers.map(createBlockerRow)
    : [createRow("none", createElement("span", "muted", "None on the nodes that answer"), "", "", "")]);
}

/** Runs on its own timer, so that the page admits that it is stale while a request hangs. */
function renderAge() {
  const ageMs = performance.now() - (latest?.timeMs ?? 0);
  const isStale = ageMs > MAX_AGE_MS || !getElement("error").hidden;
  const [style, text] = isStale ? ["bad", "Unknown"] : STATUSES[latest?.status] ?? ["", "Loading"];
  getElement("health").className = `badge ${style}`;
  getElement("live").classList.toggle("stale", isStale);
  updateText("health", text);
  updateText("age", latest ? `Data is ${Math.round(ageMs / 1000)} s old` : "");
  renderChart(performance.now());
}

async function pollCluster() {
  const requestMs = performance.now();
  let message = "";
  try {
    const report = await fetchJson("v1/cluster", POLL_TIMEOUT_MS);
    latest = { status: report.status, timeMs: performance.now() - report.age_ms };
    renderReport(report, addSample(report, latest.timeMs));
  } catch (error) {
    message = `The cluster's state is unavailable. ${error.message}`;
  }
  updateText("error", message);
  getElement("error").hidden = !message;
  renderAge();
  setTimeout(pollCluster, POLL_INTERVAL_MS - (performance.now() - requestMs));
}

function formatField([name, value]) {
  const text = Array.isArray(value) ? value.map((interval) => Object.values(interval).join(" to ")).join("\n") : value;
  return createTerm(name.replaceAll("_", " "), text);
}

/** The details need more permissions and time than the outcome, so they follow it. */
async function loadDetails(element, parameters) {
  element.replaceChildren(createElement("p", "muted", "Looking for the records…"));
  try {
    const details = await fetchJson(`v1/transaction?${new URLSearchParams(parameters)}`, SEARCH_TIMEOUT_MS);
    const positions = details.positions.map((range) =>
      formatPosition(range) + (range.record_count > 1 ? ` to ${range.offset + range.record_count - 1}` : ""));
    const terms = [
      ["commit time", details.commit_time], ["owner", details.owner], ["transactional id", details.transactional_id],
      ["positions", positions.join("\n")],
      ...(details.records ?? []).map((record) => [formatPosition(record),
        `${record.key ?? record.key_base64 ?? "null"}: ${record.value ?? record.value_base64 ?? "null"}`]),
    ];
    const button = createElement("button", "handle", "Show the records");
    button.addEventListener("click", () => loadDetails(element, { ...parameters, records: true }));
    element.replaceChildren(
      createElement("dl", "", ...terms.filter(([, text]) => text).flatMap((term) => createTerm(...term))),
      ...details.notes.map((note) => createElement("p", "muted", note)),
      ...(positions.length > 0 && !details.records ? [button] : []));
  } catch (error) {
    element.replaceChildren(createElement("p", "muted", `The details are unavailable. ${error.message}`));
  }
}

async function searchOutcome(event) {
  event.preventDefault();
  const searchNumber = ++searchCount;
  const query = encodeURIComponent(getElement("query").value);
  getElement("result").replaceChildren(createElement("p", "muted", "Looking up…"));
  let content;
  try {
    const { outcome, note, ...fields } = await fetchJson(`v1/search?query=${query}`, SEARCH_TIMEOUT_MS);
    const [style, explanation] = OUTCOMES[outcome];
    const details = createElement("div", "");
    if (outcome === "COMMITTED") {
      loadDetails(details, fields.key ? { key: fields.key } : { handle: fields.handle });
    }
    content = [
      createElement("p", "", createBadge(style, outcome), explanation),
      ...(note ? [createElement("p", "", note)] : []),
      ...(fields.horizon || fields.lost_intervals
        ? [createElement("p", "", "It may have been committed before the horizon or within a lost interval.")]
        : []),
      createElement("dl", "", ...Object.entries(fields).flatMap(formatField)),
      details,
      createElement("p", "muted", `Looked up at ${new Date().toLocaleTimeString()}.`),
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
setInterval(renderAge, POLL_INTERVAL_MS / 2);
pollCluster();
