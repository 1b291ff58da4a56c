// Sends the look-up form to /api/lookup, and shows the entry and its proofs.

import { createBadge, createElement, fetchJSON } from "./dom.js";
import { capitalizeText, formatClock, formatCount } from "./format.js";
import { drawProof } from "./proof.js";

const severities = { valid: "good", expired: "warning", unknown: "warning", revoked: "bad", invalid: "bad" };
// Above the longest serial number as openssl prints it, and below the shortest private key in PKCS #8 or hexadecimal.
const maxSerialLength = 60;
// At least 32 bytes in base64, as in a JSON Web Key.
const rawKeyPattern = /[\w+/-]{43}/;
const [form, query, output] = ["lookup", "query", "result"].map((id) => document.getElementById(id));

function createSummary(severity, state, detail) {
  return createElement("p", { class: "result-summary" }, createBadge(severity, capitalizeText(state)), capitalizeText(detail));
}

function createFields({ ca_id: caID, serial, log, index, entry = {} }) {
  const issuerID = caID ?? entry.issuer;
  const fields = [
    ["Names", entry.names?.join(", ")], ["Serial number", serial], ["Issuer", issuerID && `CA ${issuerID}`],
    ["Position", `log ${log}, index ${formatCount(index)}`],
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

// The proofs of the result on display.
let shownProofs = [];

// A drawing has the width of its figure, so that its text keeps its size.
function drawProofs() {
  output.querySelectorAll("figure").forEach((figure, index) =>
    figure.replaceChildren(figure.firstChild, drawProof(shownProofs[index].path, figure.clientWidth)));
}

function showResult(result) {
  const detail = `${result.detail} (as of ${formatClock(result.time)})`;
  output.replaceChildren(createSummary(severities[result.state] ?? "neutral", result.state, detail), createFields(result));
  shownProofs = result.proofs;
  if (shownProofs.length === 0) return;
  output.append(createElement("div", { class: "proofs" }, ...shownProofs.map(createProofFigure)), createLegend());
  drawProofs();
}

// Returns the PEM certificates of text, or text if it can be a serial number, so that a private key does not leave the browser.
function extractQuery(text) {
  if (/PRIVATE\s+KEY/i.test(text)) throw new Error("the input contains a private key, so it was not sent; paste only the certificate");
  const blocks = text.match(/-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----/g) ?? [];
  if (blocks.length < text.split("-----BEGIN CERTIFICATE-----").length - 1) throw new Error("a PEM certificate is truncated, so the input was not sent");
  if (blocks.length > 0) return blocks.join("\n");
  if (text.trim().replace(/\s+/g, " ").length > maxSerialLength || rawKeyPattern.test(text)) {
    throw new Error("the input is too long for a serial number and has no PEM certificate, so it was not sent");
  }
  return text;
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
    const result = await fetchJSON(`api/lookup${location.search}`, { method: "POST", body: extractQuery(query.value) });
    if (submitted === generation) showResult(result);
  } catch (error) {
    if (submitted === generation) output.replaceChildren(createSummary("bad", "error", error.message));
  }
  if (submitted !== generation) return;
  form.ariaBusy = false;
  form.parentElement.scrollIntoView();
});

addEventListener("resize", drawProofs);

query.addEventListener("input", clearResult);

query.addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || event.shiftKey) return;
  event.preventDefault();
  form.requestSubmit();
});
