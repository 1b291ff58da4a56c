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

// Replaces only the characters that differ, so that the browser keeps a selection of the others.
function updateText(node, text) {
  const limit = Math.min(node.data.length, text.length);
  let [prefixLength, suffixLength] = [0, 0];
  while (prefixLength < limit && node.data[prefixLength] === text[prefixLength]) prefixLength++;
  while (prefixLength + suffixLength < limit && node.data.at(-1 - suffixLength) === text.at(-1 - suffixLength)) suffixLength++;
  node.replaceData(prefixLength, node.data.length - prefixLength - suffixLength, text.slice(prefixLength, text.length - suffixLength));
}

function updateNode(node, replacement) {
  if (node.isEqualNode(replacement)) return;
  if (node.nodeName !== replacement.nodeName) {
    node.replaceWith(replacement);
  } else if (node.nodeType === Node.TEXT_NODE) {
    updateText(node, replacement.data);
  } else {
    for (const name of node.getAttributeNames()) if (!replacement.hasAttribute(name)) node.removeAttribute(name);
    for (const { name, value } of replacement.attributes) node.setAttribute(name, value);
    updateChildren(node, ...replacement.childNodes);
  }
}

// Is like replaceChildren, but keeps the existing nodes, and with them the selection and the scroll position.
export function updateChildren(parent, ...children) {
  for (const node of [...parent.childNodes].slice(children.length)) node.remove();
  children.forEach((child, index) => {
    const replacement = typeof child === "string" ? new Text(child) : child;
    if (index < parent.childNodes.length) updateNode(parent.childNodes[index], replacement);
    else parent.append(replacement);
  });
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
