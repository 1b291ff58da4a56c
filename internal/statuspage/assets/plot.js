import { createShape, updateChildren } from "./dom.js";
import { formatClock } from "./format.js";

const margin = { top: 22, right: 4, bottom: 22, minLeft: 40 };
const characterWidth = 7;
const minLabelSpacing = 64;

// Returns the smallest of 1, 2 and 5 times a power of ten that is at least value.
function roundStep(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= value);
}

function createScales(svg, samples, keys, formatValue) {
  const maximum = Math.max(...keys.flatMap((key) => samples.map((sample) => sample[key] ?? 0))) || 1;
  const step = roundStep(maximum / 4);
  const stepCount = Math.ceil(maximum / step);
  const [start, end] = [samples[0].time, samples.at(-1).time];
  const [right, bottom] = [svg.clientWidth - margin.right, svg.clientHeight - margin.bottom];
  const labelLengths = Array.from({ length: stepCount + 1 }, (_, index) => formatValue(index * step).length);
  const left = Math.max(margin.minLeft, 10 + characterWidth * Math.max(...labelLengths));
  return {
    step, stepCount, start, end, left, right, bottom,
    getX: (time) => left + ((right - left) * (time - start)) / (end - start),
    getY: (value) => bottom - ((bottom - margin.top) * value) / (step * stepCount),
  };
}

function createAxes({ step, stepCount, start, end, left, right, bottom, getX, getY }, formatValue) {
  const shapes = [];
  for (let index = 0; index <= stepCount; index++) {
    const y = getY(index * step);
    shapes.push(
      createShape("line", { class: "grid", x1: left, x2: right, y1: y, y2: y }),
      createShape("text", { x: left - 8, y: y + 4, "text-anchor": "end" }, formatValue(index * step)),
    );
  }
  const timeStep = 60 * Math.ceil(minLabelSpacing / (getX(start + 60) - getX(start)));
  for (let time = Math.ceil(start / timeStep) * timeStep; time <= end && getX(time) < right - 16; time += timeStep) {
    shapes.push(createShape("text", { x: getX(time), y: bottom + 18, "text-anchor": "middle" }, formatClock(time).slice(0, 5)));
  }
  return shapes;
}

// The incomplete samples are the oldest ones, or all.
function createIncompleteBand(samples, { left, bottom, getX }) {
  const last = samples.findLast((sample) => sample.is_incomplete);
  if (!last) return [];
  const band = { class: "incomplete", x: left, y: margin.top, width: getX(last.time) - left, height: bottom - margin.top };
  return [createShape("rect", band), createShape("text", { class: "note", x: left, y: 12 }, `Shaded: incomplete until ${formatClock(last.time)}`)];
}

// A sample without a value leaves a gap in the line.
function buildPath(samples, key, { getX, getY }) {
  return samples.map((sample, index) => {
    if (sample[key] === undefined) return "";
    return `${samples[index - 1]?.[key] === undefined ? "M" : "L"}${getX(sample.time)} ${getY(sample[key])}`;
  }).join("");
}

// A sample between two gaps has no line, so it gets a dot.
function createDots(samples, key, { getX, getY }) {
  return samples.filter((sample, index) => key in sample && !(key in { ...samples[index - 1], ...samples[index + 1] }))
    .map((sample) => createShape("circle", { class: key, cx: getX(sample.time), cy: getY(sample[key]), r: 3 }));
}

// Each sample has a column that shows its values while the pointer is over it.
function createReadouts(samples, keys, { right, bottom, getX }, formatValue) {
  return samples.map((sample, index) => {
    const x = getX(sample.time);
    const [start, end] = [samples[index - 1] ?? sample, samples[index + 1] ?? sample].map((neighbor) => (x + getX(neighbor.time)) / 2);
    const values = keys.filter((key) => key in sample).map((key) => `${key} ${formatValue(sample[key])}`);
    return createShape("g", { class: "readout" },
      createShape("rect", { x: start, y: 0, width: end - start, height: bottom }),
      createShape("line", { x1: x, x2: x, y1: margin.top, y2: bottom }),
      createShape("text", { x: right, y: 12, "text-anchor": "end" }, [formatClock(sample.time), ...values].join(" · ")));
  });
}

// Draws one line for each of keys, which name fields of samples and classes of the style sheet.
export function drawPlot(svg, samples, keys, formatValue) {
  if (svg.clientWidth < 2 * minLabelSpacing) return;
  // Between a change of the width and the next drawing, the plot is scaled instead of clipped.
  svg.setAttribute("viewBox", `0 0 ${svg.clientWidth} ${svg.clientHeight}`);
  const scales = createScales(svg, samples, keys, formatValue);
  const shapes = [...createIncompleteBand(samples, scales), ...createAxes(scales, formatValue)];
  for (const key of keys) {
    const path = buildPath(samples, key, scales);
    if (keys.length === 1) shapes.push(createShape("path", { class: `area ${key}`, d: `${path}V${scales.bottom}H${scales.left}Z` }));
    shapes.push(createShape("path", { class: `line ${key}`, d: path }), ...createDots(samples, key, scales));
  }
  if (samples.every((sample) => sample.rate === 0)) {
    const position = { x: (scales.left + scales.right) / 2, y: scales.bottom / 2, "text-anchor": "middle" };
    const period = samples.some((sample) => sample.is_incomplete) ? "the available data" : "10 minutes";
    shapes.push(createShape("text", position, `No certificate in ${period}`));
  }
  updateChildren(svg, ...shapes, ...createReadouts(samples, keys, scales, formatValue));
}
