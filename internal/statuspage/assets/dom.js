// Builds the page from elements and text nodes. No string is ever parsed as markup.

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createShape(tag, attributes, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// severity is "good", "warning", "bad" or "neutral".
export function createBadge(severity, text) {
  return createElement("span", { class: `badge ${severity}` }, text);
}

// Returns the JSON document at path, or throws the server's error message.
export async function fetchJSON(path, options = {}) {
  const response = await fetch(path, { ...options, signal: AbortSignal.timeout(15000) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}
