// @ts-check
// Builds elements and formats numbers. Strings become text nodes, never markup.

/** @typedef {Node | string} Child */

/**
 * @param {string} tag
 * @param {string} className
 * @param {...Child} children
 * @returns {HTMLElement}
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...Child} children
 * @returns {SVGElement}
 */
export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @type {(id: string) => HTMLElement} */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * Replaces only the children that differ, so that a poll does not clear the user's text selection.
 * @param {string} id
 * @param {...Element} children
 */
export function updateChildren(id, ...children) {
  const parent = getElement(id);
  children.forEach((child, index) => {
    const current = parent.children.item(index);
    if (!current) parent.append(child);
    else if (!current.isEqualNode(child)) current.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild?.remove();
}

/** @type {(title: string, detail: Child) => HTMLElement} */
export const createHeading = (title, detail) =>
  createElement("div", "heading", createElement("h2", "", title), createElement("span", "muted", detail));

/**
 * Says that the stats beside it lack those of missingCount nodes, unless that is 0.
 * @type {(missingCount: number) => HTMLElement[]}
 */
export function createPartialMark(missingCount) {
  const text = `Partial: without ${missingCount} silent ${missingCount === 1 ? "node" : "nodes"}`;
  return missingCount > 0 ? [createElement("div", "warning state", text)] : [];
}

/**
 * Formats with three significant digits, or all of the integer's digits.
 * @type {(value: number) => string}
 */
export const formatNumber = (value) => value.toLocaleString("en", { maximumFractionDigits: value >= 100 ? 0 : value >= 10 ? 1 : 2 });

/** @type {(dollars: number) => string} */
export const formatDollars = (dollars) => dollars.toLocaleString("en", { style: "currency", currency: "USD" });

/** @type {(bytes: number) => string} */
export const formatBytes = (bytes) =>
  bytes < 2 ** 20 ? `${formatNumber(bytes / 2 ** 10)}\u00a0KiB` : `${formatNumber(bytes / 2 ** 20)}\u00a0MiB`;
