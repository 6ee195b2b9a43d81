// Strings enter the page only as text nodes and attribute values, never as markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

/** Leaves equal content in place, so that a refresh does not clear the user's selection. */
export function setChildren(id, ...children) {
  const element = getElement(id);
  const updated = fillElement(element.cloneNode(), {}, children);
  if (!updated.isEqualNode(element)) element.replaceChildren(...updated.childNodes);
}

export const formatInteger = (value) => Math.round(value).toLocaleString("en-US");

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}
