// @ts-check
import { html, patch } from './dom.js';
import { number } from './format.js';

/** @import {Child} from './dom.js' */

/** @template T @param {T[]} items @param {Record<string, (item: T) => Child>} columns @param {(name: string) => HTMLElement} [heading] */
export const table = (items, columns, heading = (name) => html('th', {}, name)) =>
  html('div', { class: 'scroll' }, html('table', {},
    html('thead', {}, html('tr', {}, Object.keys(columns).map(heading))),
    html('tbody', {}, items.map((item) =>
      html('tr', {}, Object.entries(columns).map(([name, cell]) => html('td', { 'data-column': name }, cell(item))))))));

/** What a column sorts and filters by, and what it shows if that is more. @template T @typedef {[(item: T) => string | number, ((item: T) => Child)?]} Column */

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
  const cells = Object.fromEntries(Object.entries(columns).map(([name, [value, cell]]) => [name, cell ?? value]));

  /** @param {Partial<typeof view>} changes */
  function change(changes) {
    Object.assign(view, { first: 0 }, changes);
    if (view.first === 0) [data.items, data.newer] = [data.newer ?? data.items, null];
    draw();
  }

  /** Each word must begin some cell's value. */
  function chosen() {
    const words = view.filter.toLowerCase().split(/\s+/).filter(Boolean);
    const values = Object.values(columns).map(([value]) => value);
    const items = data.items.filter((item) => words.every((word) => values.some((value) => ` ${value(item)}`.toLowerCase().includes(` ${word}`))));
    const [by, sign] = [columns[view.sortBy]?.[0], view.ascending ? 1 : -1];
    return by ? items.sort((a, b) => sign * (Number(by(a) > by(b)) - Number(by(a) < by(b)))) : items;
  }

  /** @param {string} name */
  const heading = (name) => html('th', { 'data-column': name, 'aria-sort': view.sortBy === name && (view.ascending ? 'ascending' : 'descending') },
    name && html('button', { class: 'plain', onclick: () => change({ sortBy: name, ascending: view.sortBy === name && !view.ascending }) }, name));

  function draw() {
    const items = chosen();
    const page = items.slice(view.first, view.first + size);
    const position = items.length ? `${number(view.first + 1)}–${number(view.first + page.length)} of ${number(items.length)}` : 'none';
    element.hidden = data.items.length === 0;
    patch(element,
      html('div', { class: 'line' },
        html('h3', {}, title),
        html('button', { class: 'newer', hidden: !data.newer, onclick: () => change({}) }, 'Held while you read: show the newest'),
        html('input', { type: 'search', size: 12, placeholder: 'Filter', 'aria-label': `Filter the ${id}`, oninput: (event) => change({ filter: event.target.value }) }),
        html('span', {}, position, items.length < data.items.length && `, filtered from ${number(data.items.length)}`),
        html('button', { 'aria-label': 'Previous page', disabled: view.first === 0, onclick: () => change({ first: view.first - size }) }, '‹'),
        html('button', { 'aria-label': 'Next page', disabled: view.first + size >= items.length, onclick: () => change({ first: view.first + size }) }, '›')),
      table(page, cells, heading));
  }

  function beingRead() {
    const selection = getSelection();
    return view.first > 0 || !!element.querySelector('tbody:is(:hover, :focus-within)') || (!!selection && !selection.isCollapsed && element.contains(selection.anchorNode));
  }

  /** @param {T[]} all @param {boolean} isNew */
  function show(all, isNew) {
    data.newer = all;
    if (isNew || !beingRead()) change({});
    else draw();
  }
  return { element, show };
}
