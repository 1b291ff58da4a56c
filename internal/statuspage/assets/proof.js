// Draws an inclusion proof as a tree: the computed path in the middle, and each hash of the proof on its side.

import { createShape } from "./dom.js";
import { formatCount } from "./format.js";

const nodeHeight = 36;
const rowHeight = 50;
const columnGap = 10;
const characterWidth = 7.3;

// Returns the longest label of a node that has at most maxLength characters.
function formatEntries({ start, end }, maxLength) {
  const rounded = (end - start).toLocaleString("en-US", { notation: "compact" });
  const labels = end - start === 1
    ? [`entry ${formatCount(start)}`, formatCount(start), "1 entry"]
    : [`${formatCount(start)} – ${formatCount(end - 1)}`, `${formatCount(end - start)} entries`, `${rounded} entries`];
  return labels.find((label) => label.length <= maxLength) ?? labels.at(-1);
}

function createNode(node, kind, centerX, y, width) {
  const maxLength = Math.floor((width - 8) / characterWidth);
  return createShape("g", { class: `node ${kind}` },
    createShape("title", {}, `Subtree [${node.start}, ${node.end}), hash ${node.hash}`),
    createShape("rect", { x: centerX - width / 2, y, width, height: nodeHeight, rx: 7 }),
    createShape("text", { x: centerX, y: y + 15, class: "hash" }, `${node.hash.slice(0, Math.min(14, maxLength - 2))}…`),
    createShape("text", { x: centerX, y: y + 29, class: "entries" }, formatEntries(node, maxLength * 1.1)));
}

// path leads from the root of the subtree to the leaf. The drawing is width pixels wide.
export function drawProof(path, width) {
  const nodeWidth = Math.min(170, (width - 2 - 2 * columnGap) / 3);
  const centerX = width / 2;
  const columnOffset = Math.min(nodeWidth + 40, centerX - nodeWidth / 2 - 1);
  const shapes = path.flatMap((node, depth) => {
    const y = 1 + depth * rowHeight;
    const kind = depth === path.length - 1 ? "leaf" : depth === 0 ? "root" : "computed";
    if (!node.sibling) return [createNode(node, kind, centerX, y, nodeWidth)];
    const siblingX = centerX + Math.sign(node.sibling.start - node.start) * columnOffset;
    const parentBottom = y - rowHeight + nodeHeight;
    return [
      createShape("path", { class: "edge", d: `M${centerX} ${(parentBottom + y) / 2}H${siblingX}V${y}` }),
      createShape("path", { class: "edge computed", d: `M${centerX} ${parentBottom}V${y}` }),
      createNode(node.sibling, "sibling", siblingX, y, nodeWidth),
      createNode(node, kind, centerX, y, nodeWidth),
    ];
  });
  const height = (path.length - 1) * rowHeight + nodeHeight + 2;
  const label = `Inclusion proof with ${path.length - 1} hashes`;
  return createShape("svg", { class: "proof", width, viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": label }, ...shapes);
}
