// Polls /api/overview while the page is visible, and shows it.

import { createBadge, createElement, fetchJSON, updateChildren } from "./dom.js";
import { capitalizeText, formatClock, formatCount, formatDuration, formatLatency, formatRate } from "./format.js";
import { showIncidents } from "./incidents.js";
import { drawPlot } from "./plot.js";

const refreshMilliseconds = 2000;
// A working node answers within 2 s even if others do not, so this is at least one missed refresh.
const maxAgeMilliseconds = 6000;
const minPlottedSampleCount = 24;
const healthSeverities = { healthy: "good", degraded: "warning", "not issuing": "bad" };

const getElement = (id) => document.getElementById(id);

// A deposed leader may not know it yet, so the highest term wins.
function findSequencerLeader({ nodes, ca_id: caID }) {
  return nodes.filter((node) => node.role === "sequencer" && node.leader && (node.ca_id ?? caID) === caID)
    .sort((a, b) => b.details.term - a.details.term)[0];
}

function groupNodes(nodes) {
  return Map.groupBy(nodes, (node) => node.group || `${node.role}s`);
}

function showHealth(severity, summary, problems) {
  updateChildren(Object.assign(getElement("health"), { className: `badge ${severity}` }), capitalizeText(summary));
  updateChildren(Object.assign(getElement("problems"), { className: severity, hidden: problems.length === 0 }),
    ...problems.map(({ text, is_outage: isOutage }) => createElement("li", { class: isOutage ? "outage" : "" }, text)));
}

function showFigures({ issuance, landmarks, landmark_error: landmarkError, time }, log) {
  const [{ rate, p50, p99, is_incomplete: isIncomplete }, landmark] = [issuance.at(-1), landmarks[0]];
  const formatLowerBound = (value, isLowerBound) => `${isLowerBound ? "≥ " : ""}${formatRate(value)}`;
  const peak = formatLowerBound(Math.max(...issuance.map((sample) => sample.rate)), issuance.some((sample) => sample.is_incomplete));
  const latencyNote = p50 ? `median ${formatLatency(p50)}${isIncomplete ? ", from incomplete data" : ""}`
    : isIncomplete ? "no data for the last 5 s" : "none issued in the last 5 s";
  const figures = [
    ["Tree size", log && formatCount(log.certified_size),
      log ? `log ${log.log_number}, ${formatCount(log.size - log.certified_size)} pending` : "the sequencer has no leader"],
    ["Certificates per second", formatLowerBound(rate, isIncomplete), `10-minute peak ${peak}`],
    ["Latency, p99", p99 && formatLatency(p99), latencyNote],
    ["Latest landmark", landmark && formatCount(landmark.number),
      landmark ? `${formatDuration(time - landmark.allocated_at)} ago` : landmarkError ? "no reader answers" : "none yet"],
  ];
  updateChildren(getElement("figures"), ...figures.map(([label, value, note]) => createElement("div", {},
    createElement("dt", {}, label), createElement("dd", { class: "value" }, value ?? "–"), createElement("dd", { class: "muted" }, note))));
}

// The plots start just before the oldest certificate, so that a short burst is readable.
function showPlots(overview) {
  const { issuance } = overview;
  const start = Math.min(issuance.findIndex((sample) => sample.rate > 0) - 1, issuance.length - minPlottedSampleCount);
  const samples = issuance.slice(Math.max(0, start));
  drawPlot(getElement("rate-plot"), samples, ["rate"], formatRate);
  drawPlot(getElement("latency-plot"), samples, ["p50", "p99"], formatLatency);
  showIncidents(overview);
}

function showTable(id, rows, emptyText) {
  const elements = rows.map((cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell))));
  if (rows.length === 0) elements.push(createElement("tr", {}, createElement("td", { class: "muted", colspan: 4 }, emptyText)));
  updateChildren(getElement(id), ...elements);
}

function showMirrors(log, mirrors) {
  showTable("mirrors", mirrors.map((mirror) => {
    const lag = Math.max(0, log.sealed_size - mirror.cosigned_size);
    // A new leader has the size 0 for each mirror until that responds.
    const isSizeKnown = mirror.cosigned_size > 0 || log.sealed_size === 0;
    let badge = createBadge("good", "Current");
    if (mirror.excluded || mirror.error) badge = createBadge("bad", mirror.excluded ? "Excluded" : "Failing");
    else if (!isSizeKnown) badge = createBadge("warning", "Unknown");
    else if (mirror.cosigned_size < log.certified_size) badge = createBadge("warning", "Behind");
    return [mirror.id, badge, ...[mirror.cosigned_size, lag].map((count) => isSizeKnown ? formatCount(count) : "unknown")];
  }), "Only a leader of the sequencer knows the state of the mirrors.");
}

function showLandmarks({ landmarks, landmark_error: landmarkError, time }) {
  showTable("landmarks", landmarks.map(({ number, size, allocated_at: allocatedAt, expiry }) => [
    formatCount(number), `${formatDuration(time - allocatedAt)} ago`, formatCount(size), expiry < time ? "expired" : formatDuration(expiry - time),
  ]), landmarkError || "The first landmark follows the first certificate.");
}

function createNodeItem(node) {
  let [severity, state] = ["good", node.leader ? "leader" : node.group ? "follower" : "ready"];
  if (node.outage) [severity, state] = ["warning", node.leader ? "leader, waits" : "cannot issue"];
  if (!node.ready) [severity, state] = node.pid ? ["warning", node.leader ? "leader, waits" : "not ready"] : ["bad", "unreachable"];
  return createElement("li", { class: node.leader ? "leader" : "", title: node.reason ?? node.outage ?? `Version ${node.version}` },
    createElement("span", { class: `dot ${severity}` }), node.name, createElement("span", { class: "state" }, state));
}

function showNodes(nodes) {
  updateChildren(getElement("groups"), ...[...groupNodes(nodes)].map(([name, members]) =>
    createElement("div", {}, createElement("h3", {}, capitalizeText(name)), createElement("ul", {}, ...members.map(createNodeItem)))));
}

function showOverview(overview) {
  const leader = findSequencerLeader(overview);
  const mirrors = leader?.details.mirrors ?? [];
  showHealth(healthSeverities[overview.health], overview.health, overview.problems);
  updateChildren(getElement("identity"), `CA ${overview.ca_id} · seen from ${overview.node_name} at ${formatClock(overview.time)}`,
    ...overview.active_cas.filter(() => overview.active_cas.length > 1).flatMap((id) => [" · ", createElement("a", { href: `?ca=${id}` }, `CA ${id}`)]));
  showFigures(overview, leader?.details);
  showPlots(overview);
  showMirrors(leader?.details, mirrors);
  showLandmarks(overview);
  showNodes(overview.nodes);
}

function showOutdated(summary, cause) {
  document.body.classList.add("stale");
  showHealth("bad", summary, [{ text: `The node that serves this page ${cause}. The data below is old.` }]);
}

let latestOverview;
// Fires when latestOverview is too old, whether a request hangs or the page is hidden.
let ageTimer;

async function refreshOverview() {
  const startTime = performance.now();
  try {
    latestOverview = await fetchJSON(`api/overview${location.search}`);
    clearTimeout(ageTimer);
    ageTimer = setTimeout(showOutdated, maxAgeMilliseconds, "Outdated", `has sent nothing since ${formatClock(latestOverview.time)}`);
    document.body.classList.remove("stale");
    showOverview(latestOverview);
  } catch (error) {
    clearTimeout(ageTimer);
    showOutdated("No connection", `does not answer (${error.message})`);
  }
  // A hidden page gets no animation frames, so it sends no requests.
  setTimeout(() => requestAnimationFrame(refreshOverview), startTime + refreshMilliseconds - performance.now());
}

addEventListener("resize", () => latestOverview && showPlots(latestOverview));
refreshOverview();
