// Polls /api/overview while the page is visible, and shows it.

import { createBadge, createElement, fetchJSON } from "./dom.js";
import { capitalizeText, formatClock, formatCount, formatDuration, formatLatency, formatRate } from "./format.js";
import { drawPlot } from "./plot.js";

const refreshMilliseconds = 2000;
const minPlottedSampleCount = 24;
const maxListedProblems = 8;

const getElement = (id) => document.getElementById(id);

// A deposed leader may not know it yet, so the highest term wins.
function findSequencerLeader(nodes) {
  return nodes.filter((node) => node.role === "sequencer" && node.leader).sort((a, b) => b.details.term - a.details.term)[0];
}

function groupNodes(nodes) {
  return Map.groupBy(nodes, (node) => node.group || `${node.role}s`);
}

function listProblems(nodes, mirrors) {
  const problems = [];
  for (const [name, members] of groupNodes(nodes)) {
    if (members[0].group && !members.some((node) => node.leader)) problems.push(`${name} has no leader.`);
  }
  for (const node of nodes.filter((node) => !node.ready)) {
    problems.push(`${node.name} is ${node.pid ? "not ready" : "unreachable"}: ${node.reason}`);
  }
  for (const mirror of mirrors.filter((mirror) => mirror.excluded || mirror.error)) {
    problems.push(`Mirror ${mirror.id}: ${mirror.error ?? "it claims a checkpoint beyond the log"}`);
  }
  return problems;
}

function canIssue({ nodes, mirror_quorum: quorum }, leader, mirrors) {
  const hasReadyNode = (role) => nodes.some((node) => node.role === role && node.ready && (node.leader || !node.group));
  return leader?.ready && ["frontend", "shard", "reader"].every(hasReadyNode) &&
    mirrors.filter((mirror) => !mirror.excluded && !mirror.error).length >= quorum;
}

function showHealth(severity, summary, problems) {
  Object.assign(getElement("health"), { className: `badge ${severity}`, textContent: summary });
  const lines = problems.slice(0, maxListedProblems);
  if (problems.length > lines.length) lines.push(`${problems.length - lines.length} more`);
  Object.assign(getElement("problems"), { className: severity, hidden: lines.length === 0 })
    .replaceChildren(...lines.map((line) => createElement("li", {}, line)));
}

function showFigures({ issuance, landmarks, landmark_error: landmarkError, time }, log) {
  const [{ rate, p50, p99 }, landmark] = [issuance.at(-1), landmarks[0]];
  const figures = [
    ["Tree size", log && formatCount(log.certified_size),
      log ? `log ${log.log_number}, ${formatCount(log.size - log.certified_size)} pending` : "the sequencer has no leader"],
    ["Certificates per second", formatRate(rate), `10-minute peak ${formatRate(Math.max(...issuance.map((sample) => sample.rate)))}`],
    ["Latency, p99", p99 && formatLatency(p99), p50 ? `median ${formatLatency(p50)}` : "idle for the last 5 s"],
    ["Latest landmark", landmark && formatCount(landmark.number),
      landmark ? `${formatDuration(time - landmark.allocated_at)} ago` : landmarkError ? "no reader answers" : "none yet"],
  ];
  getElement("figures").replaceChildren(...figures.map(([label, value, note]) => createElement("div", {},
    createElement("dt", {}, label), createElement("dd", { class: "value" }, value ?? "–"), createElement("dd", { class: "muted" }, note))));
}

// The plots start just before the oldest certificate, so that a short burst is readable.
function showPlots({ issuance }) {
  const start = Math.min(issuance.findIndex((sample) => sample.rate > 0) - 1, issuance.length - minPlottedSampleCount);
  const samples = issuance.slice(Math.max(0, start));
  drawPlot(getElement("rate-plot"), samples, ["rate"], formatRate);
  drawPlot(getElement("latency-plot"), samples, ["p50", "p99"], formatLatency);
}

function showTable(id, rows, emptyText) {
  const elements = rows.map((cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell))));
  if (rows.length === 0) elements.push(createElement("tr", {}, createElement("td", { class: "muted", colspan: 4 }, emptyText)));
  getElement(id).replaceChildren(...elements);
}

function showMirrors(log, mirrors) {
  showTable("mirrors", mirrors.map((mirror) => {
    const lag = Math.max(0, log.sealed_size - mirror.cosigned_size);
    let badge = createBadge("good", "Current");
    if (mirror.excluded || mirror.error) badge = createBadge("bad", mirror.excluded ? "Excluded" : "Failing");
    else if (mirror.cosigned_size < log.certified_size) badge = createBadge("warning", "Behind");
    return [mirror.id, badge, formatCount(mirror.cosigned_size), formatCount(lag)];
  }), "Only a leader of the sequencer knows the state of the mirrors.");
}

function showLandmarks({ landmarks, landmark_error: landmarkError, time }) {
  showTable("landmarks", landmarks.map(({ number, size, allocated_at: allocatedAt, expiry }) => [
    formatCount(number), `${formatDuration(time - allocatedAt)} ago`, formatCount(size), expiry < time ? "expired" : formatDuration(expiry - time),
  ]), landmarkError || "The first landmark follows the first certificate.");
}

function createNodeItem(node) {
  let [severity, state] = ["good", node.leader ? "leader" : node.group ? "follower" : "ready"];
  if (!node.ready) [severity, state] = node.pid ? ["warning", node.leader ? "leader, waits" : "not ready"] : ["bad", "unreachable"];
  return createElement("li", { class: node.leader ? "leader" : "", title: node.reason ?? `Version ${node.version}` },
    createElement("span", { class: `dot ${severity}` }), node.name, createElement("span", { class: "state" }, state));
}

function showNodes(nodes) {
  getElement("groups").replaceChildren(...[...groupNodes(nodes)].map(([name, members]) =>
    createElement("div", {}, createElement("h3", {}, capitalizeText(name)), createElement("ul", {}, ...members.map(createNodeItem)))));
}

function showOverview(overview) {
  const leader = findSequencerLeader(overview.nodes);
  const mirrors = leader?.details.mirrors ?? [];
  const problems = listProblems(overview.nodes, mirrors);
  if (!canIssue(overview, leader, mirrors)) showHealth("bad", "Not issuing", problems);
  else if (problems.length > 0) showHealth("warning", "Degraded", problems);
  else showHealth("good", "Healthy", problems);
  getElement("identity").textContent = `CA ${overview.ca_id} · seen from ${overview.node_name} at ${formatClock(overview.time)}`;
  showFigures(overview, leader?.details);
  showPlots(overview);
  showMirrors(leader?.details, mirrors);
  showLandmarks(overview);
  showNodes(overview.nodes);
}

let latestOverview;

async function refreshOverview() {
  try {
    latestOverview = await fetchJSON("api/overview");
    document.body.classList.remove("stale");
    showOverview(latestOverview);
  } catch (error) {
    document.body.classList.add("stale");
    showHealth("bad", "No connection", [`The node that serves this page does not answer (${error.message}). The data below is old.`]);
  }
  // A hidden page gets no animation frames, so it sends no requests.
  setTimeout(() => requestAnimationFrame(refreshOverview), refreshMilliseconds);
}

addEventListener("resize", () => latestOverview && showPlots(latestOverview));
refreshOverview();
