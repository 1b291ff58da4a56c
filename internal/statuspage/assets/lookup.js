// Sends the look-up form to /api/lookup, and shows the entry and its proofs.

import { createBadge, createElement, fetchJSON } from "./dom.js";
import { capitalizeText, formatClock, formatCount } from "./format.js";
import { drawProof } from "./proof.js";

const severities = { valid: "good", expired: "warning", unknown: "warning", revoked: "bad", invalid: "bad" };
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

function describeSignatures(verified, unverified) {
  const sentences = [];
  if (verified.length > 0) sentences.push(`The root has signatures of ${verified.join(", ")}.`);
  if (unverified.length > 0) sentences.push(`The signatures in the name of ${unverified.join(", ")} do not verify.`);
  return sentences.join(" ");
}

function createProofFigure({ path, cosigners, unverified_cosigners: unverified, landmark }) {
  const size = `${path.length - 1} ${path.length === 2 ? "hash" : "hashes"}`;
  const [title, trust] = cosigners.length + unverified.length > 0
    ? ["Standalone proof", describeSignatures(cosigners, unverified)]
    : ["Landmark-relative proof", landmark ? `The root is a subtree of landmark ${formatCount(landmark)}.` : "No known landmark has this root."];
  const note = path.length === 1 ? "The subtree has one entry, which is its own root. " : "";
  return createElement("figure", {}, createElement("figcaption", {},
    createElement("h3", {}, `${title}, ${size}`), createElement("p", { class: "muted" }, note, trust)));
}

function createLegend() {
  const keys = [["leaf", "this entry"], ["sibling", "hash in the proof"], ["computed", "computed by the client"], ["root", "subtree root"]];
  return createElement("p", { class: "legend muted" }, ...keys.map(([kind, text]) => createElement("span", { class: `key ${kind}` }, text)));
}

function showResult(result) {
  const detail = `${result.detail} (as of ${formatClock(result.time)})`;
  output.replaceChildren(createVerdict(severities[result.state] ?? "neutral", result.state, detail), createFields(result));
  if (result.proofs.length === 0) return;
  const figures = result.proofs.map(createProofFigure);
  output.append(createElement("div", { class: "proofs" }, ...figures), createLegend());
  figures.forEach((figure, index) => figure.append(drawProof(result.proofs[index].path, figure.clientWidth)));
}

// Counts the changes of the input and the submissions. Only the answer to the latest one is shown.
let generation = 0;

function clearResult() {
  output.replaceChildren();
  form.ariaBusy = false;
  return ++generation;
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const submitted = clearResult();
  form.ariaBusy = true;
  query.select(); // The next paste replaces this input.
  try {
    const result = await fetchJSON("api/lookup", { method: "POST", body: query.value });
    if (submitted === generation) showResult(result);
  } catch (error) {
    if (submitted === generation) output.replaceChildren(createVerdict("bad", "error", error.message));
  }
  if (submitted === generation) form.ariaBusy = false;
});

query.addEventListener("input", clearResult);

query.addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || event.shiftKey) return;
  event.preventDefault();
  form.requestSubmit();
});
