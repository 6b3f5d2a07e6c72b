// @ts-check
// Builds elements. A string always becomes a text node, never markup.

/** @typedef {Node | string | number | false | null | undefined} Leaf */
/** @typedef {Leaf | Leaf[] | (Leaf | Leaf[])[]} Child */
/** @typedef {Record<string, string | number | boolean | ((event: any) => unknown)>} Attributes */

/** @param {Child[]} children */
const nodesOf = (children) => children.flat(2).filter((c) => c !== false && c !== null && c !== undefined)
  .map((c) => (c instanceof Node ? c : new Text(String(c))));

/** Replaces an element's children. @param {Element} element @param {Child[]} children */
export const fill = (element, ...children) => element.replaceChildren(...nodesOf(children));

/** The handlers that each element was built with, by property. @type {WeakMap<Element, Attributes>} */
const handlers = new WeakMap();

/** @template {Element} E @param {E} element @param {Attributes} attributes @param {Child[]} children */
function build(element, attributes, children) {
  const entries = Object.entries(attributes);
  for (const [name, value] of entries) {
    if (typeof value !== 'function' && value !== false) element.setAttribute(name, value === true ? '' : String(value));
  }
  handlers.set(element, Object.fromEntries(entries.filter(([, value]) => typeof value === 'function')));
  Object.assign(element, handlers.get(element));
  fill(element, ...children);
  return element;
}

/** Nodes of one identity may stand in for each other. @param {Node} node */
const identity = (node) => (node instanceof Element ? `${node.nodeName} ${node.id} ${node.getAttribute('data-key')}` : node.nodeName);

/** Makes a node that is on the page like a new one. Whether details are open is the user's to say. @param {Node} node @param {Node} model */
function reshape(node, model) {
  if (!(node instanceof Element && model instanceof Element)) {
    if (node.nodeValue !== model.nodeValue) node.nodeValue = model.nodeValue;
    return;
  }
  for (const name of node.getAttributeNames()) if (!model.hasAttribute(name) && name !== 'open' && name !== 'tabindex') node.removeAttribute(name);
  for (const { name, value } of model.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  Object.assign(node, Object.fromEntries(Object.keys(handlers.get(node) ?? {}).map((name) => [name, null])), handlers.get(model));
  handlers.set(node, handlers.get(model) ?? {});
  patch(node, [...model.childNodes]);
}

/** Gives the focus to an element, so that the keyboard goes on from there. @param {Element} element */
export function focusOn(element) {
  if (!(element instanceof HTMLElement)) return;
  if (element.tabIndex < 0) element.tabIndex = -1; // a button stays in the tab order
  element.focus({ preventScroll: true });
}

/** Scrolls an element into sight, unless all of it is. @param {Element} element */
export function reveal(element) {
  const { top, bottom } = element.getBoundingClientRect();
  if (top < parseFloat(getComputedStyle(document.documentElement).scrollPaddingTop) || bottom > innerHeight) element.scrollIntoView({ block: 'start' });
}

/**
 * Like fill, but keeps the nodes that it can, and with them focus, selection, scrolling and a click under way.
 * So the new nodes may never reach the page, and handlers must not hold on to them.
 * @param {Element} element @param {Child[]} children
 */
export function patch(element, ...children) {
  const spare = Map.groupBy(element.childNodes, identity);
  const focused = element.contains(document.activeElement) && document.activeElement;
  const nodes = nodesOf(children).map((model) => {
    const node = spare.get(identity(model))?.shift() ?? model;
    if (node !== model) reshape(node, model);
    return node;
  });
  for (const node of [...spare.values()].flat()) node.remove();
  let next = element.firstChild;
  for (const node of nodes) {
    if (node === next) next = next.nextSibling;
    else element.insertBefore(node, next);
  }
  if (!focused || document.activeElement !== document.body) return;
  if (focused.isConnected && focused instanceof HTMLElement) focused.focus({ preventScroll: true }); // it was moved
  if (document.activeElement === document.body) focusOn(element);
}

/** @template {keyof HTMLElementTagNameMap} T @param {T} tag @param {Attributes} attributes @param {Child[]} children */
export const html = (tag, attributes = {}, ...children) => build(document.createElement(tag), attributes, children);

/** @template {keyof SVGElementTagNameMap} T @param {T} tag @param {Attributes} attributes @param {Child[]} children */
export const svg = (tag, attributes = {}, ...children) =>
  build(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

/** @template {HTMLElement} [E=HTMLElement] @param {string} id @param {new () => E} [type] @returns {E} */
export function byId(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof (type ?? HTMLElement))) throw new Error(`the page has no ${id}`);
  return /** @type {E} */ (element);
}

/** @type {WeakMap<Element, string>} */
const drawn = new WeakMap();

/**
 * Patches an element, unless its data is as it was.
 * @param {Element} element @param {unknown} data @param {() => Child} draw
 */
export function update(element, data, draw) {
  const key = JSON.stringify(data);
  if (drawn.get(element) === key) return;
  drawn.set(element, key);
  patch(element, draw());
}
