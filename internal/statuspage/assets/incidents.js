// Shows the counts that "mtca admin incident status" and "revoke" have recorded.

import { createElement, createShape, updateChildren } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";
import { drawPlot } from "./plot.js";

const keys = ["unexpired", "replaced", "revoked"];

function describeIncident({ size, window_end: windowEnd, samples }, now) {
  const last = samples.at(-1);
  const windowText = windowEnd > now ? `The window ends in ${formatDuration(windowEnd - now)}.` : `The window ended ${formatDuration(now - windowEnd)} ago.`;
  if (!last) return `${formatCount(size)} certificates, not counted yet: run "mtca admin incident status". ${windowText}`;
  return `${formatCount(last.replaced)} of ${formatCount(last.unexpired)} unexpired certificates were replaced and ` +
    `${formatCount(last.revoked)} revoked at the last count, ${formatDuration(now - last.time)} ago. ${windowText}`;
}

// Nothing counts as replaced before the window, so a line starts there unless the window was moved after the first count.
function listPlottedSamples({ window_start: windowStart, samples }) {
  if (samples.length === 0 || windowStart > samples[0].time) return samples;
  return [{ time: Math.min(windowStart, samples[0].time - 1), replaced: 0 }, ...samples];
}

// The incidents of the last overview for which the sequencer had a leader.
let incidents = [];

export function showIncidents({ incidents: reported, incident_error: incidentError, time }) {
  if (!incidentError) incidents = reported;
  const note = incidents.length > 0 ? "The incidents below may be outdated" : "Whether there are incidents is unknown";
  updateChildren(Object.assign(document.getElementById("incident-error"), { hidden: !incidentError }), `${note}: no leader of the sequencer answers.`);
  const container = document.getElementById("incidents");
  container.hidden = incidents.length === 0;
  while (container.children.length > incidents.length) container.lastChild.remove();
  incidents.forEach((incident, index) => {
    if (index === container.children.length) {
      container.append(createElement("div", {}, createElement("h2", {}), createElement("p", { class: "muted" }),
        createShape("svg", { class: "plot", role: "img", "aria-label": "Plot of the replaced and revoked certificates" })));
    }
    const [heading, description, svg] = container.children[index].children;
    updateChildren(heading, `Incident ${incident.name}`, createElement("small", {}, ...keys.map((key) => createElement("span", { class: `key ${key}` }, key))));
    updateChildren(description, describeIncident(incident, time));
    const samples = listPlottedSamples(incident);
    svg.classList.toggle("empty", samples.length < 2);
    if (samples.length >= 2) drawPlot(svg, samples, keys, formatCount);
  });
}
