// @ts-check
import { html, patch } from './dom.js';
import { number } from './format.js';

/** @import {Attributes, Child} from './dom.js' */

/**
 * @template T @param {T[]} items @param {Record<string, (item: T) => Child>} columns
 * @param {(name: string) => HTMLElement} [heading] @param {Attributes} [body] the attributes of the rows' parent
 */
export const table = (items, columns, heading = (name) => html('th', {}, name), body = {}) =>
  html('div', { class: 'scroll' }, html('table', {},
    html('thead', {}, html('tr', {}, Object.keys(columns).map(heading))),
    html('tbody', body, items.map((item) =>
      html('tr', {}, Object.entries(columns).map(([name, cell]) => html('td', { 'data-column': name }, cell(item))))))));

/**
 * A column's text is what its cells read, and so what the filter searches. It sorts by that unless it has
 * an order. Its cell, if it has one, presents the same text as something richer.
 * @template T @typedef {{text: (item: T) => string, order?: (item: T) => number | string, cell?: (item: T) => Child}} Column
 */

/** Why an answer is shown: it is that of another query, the user asked the same again, or it was renewed. @typedef {'new' | 'again' | 'renewed'} Occasion */

/**
 * A table that can be sorted and filtered, shows one page at a time, always says how many items there
 * are, and is hidden when there are none. Its rows stand still while someone reads them.
 * @template T @param {string} id @param {string} title @param {number} size @param {Record<string, Column<T>>} columns
 */
export function pagedTable(id, title, size, columns) {
  /** The rows in hand, and newer ones that wait. @type {{items: T[], newer: T[] | null}} */
  const data = { items: [], newer: null };
  const view = { first: 0, filter: '', sortBy: '', ascending: false };
  const element = html('section', { id });
  const cells = Object.fromEntries(Object.entries(columns).map(([name, { text, cell }]) => [name, cell ?? text]));

  // The reader is among the rows from moving there, by mouse or tab key, until leaving or pressing something.
  // The :hover and :focus states would outlast a tap, and come back when a dialog closes.
  let among = false;
  const leave = () => (among = false);
  /** @type {Attributes} */
  const body = {
    onpointermove: (event) => (among = event.pointerType === 'mouse'), onpointerleave: leave, onclick: leave,
    onkeyup: (event) => (among ||= event.key === 'Tab'),
  };
  element.addEventListener('focusout', (event) => event.relatedTarget instanceof Element && event.relatedTarget.closest(`#${id} tbody`) || leave());

  /** @param {Partial<typeof view>} changes */
  function change(changes) {
    Object.assign(view, { first: 0 }, changes);
    if (view.first === 0) [data.items, data.newer] = [data.newer ?? data.items, null];
    draw();
  }

  /** Each word of the filter must be somewhere in a row's text. */
  function chosen() {
    const words = view.filter.toLowerCase().split(/\s+/).filter(Boolean);
    const texts = Object.values(columns).map(({ text }) => text);
    const items = data.items.filter((item) => words.every((word) => texts.some((text) => text(item).toLowerCase().includes(word))));
    const [by, sign] = [columns[view.sortBy]?.order ?? columns[view.sortBy]?.text, view.ascending ? 1 : -1];
    return by ? items.sort((a, b) => sign * (Number(by(a) > by(b)) - Number(by(a) < by(b)))) : items;
  }

  /** @param {string} name */
  const heading = (name) => html('th', { 'data-column': name, 'aria-sort': view.sortBy === name && (view.ascending ? 'ascending' : 'descending') },
    name && html('button', { class: 'plain', onclick: () => change({ sortBy: name, ascending: view.sortBy === name && !view.ascending }) }, name));

  function draw() {
    const items = chosen();
    const page = items.slice(view.first, view.first + size);
    const position = items.length ? `${number(view.first + 1)}–${number(view.first + page.length)} of ${number(items.length)}` : 'none';
    // Hiding it would take the focus from someone who is typing a filter.
    element.hidden = data.items.length === 0 && !(document.activeElement instanceof HTMLInputElement && element.contains(document.activeElement));
    patch(element,
      html('div', { class: 'line' },
        html('h3', {}, title),
        html('button', { class: data.newer ? 'newer' : 'newer absent', onclick: () => change({}) }, 'Held while you read: show the newest'),
        html('input', { type: 'search', size: 12, placeholder: 'Filter', 'aria-label': `Filter the ${id}`, oninput: (event) => change({ filter: event.target.value }) }),
        html('span', {}, position, items.length < data.items.length && `, filtered from ${number(data.items.length)}`),
        html('button', { 'aria-label': 'Previous page', disabled: view.first === 0, onclick: () => change({ first: view.first - size }) }, '‹'),
        html('button', { 'aria-label': 'Next page', disabled: view.first + size >= items.length, onclick: () => change({ first: view.first + size }) }, '›')),
      table(page, cells, heading, body));
  }

  function selected() {
    const selection = getSelection();
    return !!selection && !selection.isCollapsed && element.contains(selection.anchorNode);
  }

  /** @param {T[]} all @param {Occasion} occasion */
  function show(all, occasion) {
    data.newer = all;
    if (occasion === 'renewed') return view.first > 0 || among || selected() ? draw() : change({});
    leave();
    if (selected()) getSelection()?.empty();
    // A filter was meant for the rows that it was typed over. It must not hide another query's.
    const input = element.querySelector('input');
    if (input && occasion === 'new') input.value = '';
    return change({ filter: input?.value ?? '' });
  }
  return { element, show };
}
