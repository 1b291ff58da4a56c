// Sends the look-up form to /api/lookup, and shows the entry and its proofs.

import { createBadge, createElement, fetchJSON } from "./dom.js";
import { capitalizeText, formatCount } from "./format.js";
import { drawProof } from "./proof.js";

const severities = { valid: "good", expired: "warning", revoked: "bad", invalid: "bad" };
const [form, query, output] = ["lookup", "query", "result"].map((id) => document.getElementById(id));

function createVerdict(severity, state, detail) {
  return createElement("p", { class: "verdict" }, createBadge(severity, capitalizeText(state)), capitalizeText(detail));
}

function createFields({ serial, log, index, entry = {} }) {
  const fields = [
    ["Names", entry.names?.join(", ")], ["Serial number", serial], ["Position", `log ${log}, index ${formatCount(index)}`],
    ["Not before", entry.not_before], ["Not after", entry.not_after], ["Key", entry.key_algorithm],
  ];
  return createElement("dl", { class: "fields" }, ...fields.filter(([, value]) => value).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value))));
}

function createProofFigure({ path, cosigners, landmark }) {
  const size = `${path.length - 1} ${path.length === 2 ? "hash" : "hashes"}`;
  const [title, trust] = cosigners.length > 0
    ? ["Standalone proof", `The root has signatures of ${cosigners.join(", ")}.`]
    : ["Landmark-relative proof", landmark ? `The root is a subtree of landmark ${formatCount(landmark)}.` : "No landmark has this root."];
  const note = path.length === 1 ? "The subtree has one entry, which is its own root. " : "";
  return createElement("figure", {}, createElement("figcaption", {},
    createElement("h3", {}, `${title}, ${size}`), createElement("p", { class: "muted" }, note, trust)));
}

function createLegend() {
  const keys = [["leaf", "this entry"], ["sibling", "hash in the proof"], ["computed", "computed by the client"], ["root", "subtree root"]];
  return createElement("p", { class: "legend muted" }, ...keys.map(([kind, text]) => createElement("span", { class: `key ${kind}` }, text)));
}

function showResult(result) {
  output.replaceChildren(createVerdict(severities[result.state] ?? "neutral", result.state, result.detail), createFields(result));
  if (result.proofs.length === 0) return;
  const figures = result.proofs.map(createProofFigure);
  output.append(createElement("div", { class: "proofs" }, ...figures), createLegend());
  figures.forEach((figure, index) => figure.append(drawProof(result.proofs[index].path, figure.clientWidth)));
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const button = form.querySelector("button");
  if (button.disabled) return; // A second request could be answered before the first.
  button.disabled = true;
  output.replaceChildren();
  try {
    showResult(await fetchJSON("api/lookup", { method: "POST", body: query.value }));
  } catch (error) {
    output.replaceChildren(createVerdict("bad", "error", error.message));
  } finally {
    button.disabled = false;
  }
});

query.addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || event.shiftKey) return;
  event.preventDefault();
  form.requestSubmit();
});
