// @ts-check
// A table in which to edit danger rules. The server checks them.
import { fill, html } from './dom.js';
import { choice, kindChoice } from './review.js';

/** @import {Rule} from './types.js' */

const tests = /** @type {const} */ (['above', 'below', 'rise']);

/** The heading of each field. @type {Record<string, string>} */
const headings = {
  name: 'Name', level: 'Level', kind: 'Kind', test: 'Test', limit: 'Value', share: 'Share, %', count: 'Count', over: 'Over', within: 'Within, m', subregions: 'Subregions',
};

/** @param {string} name @param {number} size @param {string} placeholder */
const input = (name, size, placeholder) => html('input', { name, size, placeholder });

/** @param {Rule} rule */
function rowOf(rule) {
  const test = tests.find((name) => rule[name] !== undefined) ?? 'above';
  /** @type {Record<string, unknown>} */
  const values = { ...rule, test, limit: rule[test], share: rule.share && Number((100 * rule.share).toPrecision(12)) };
  const fields = [
    input('name', 22, 'its description'), choice('level', [['warning', 'warning'], ['action', 'action']]), kindChoice(),
    choice('test', [['above', 'above'], ['below', 'below'], ['rise', 'rises a minute by']]),
    input('limit', 4, ''), input('share', 4, 'any'), input('count', 4, 'least'), input('over', 4, '2m'), input('within', 4, 'all'), input('subregions', 10, 'all'),
  ];
  for (const field of fields) {
    field.ariaLabel = headings[field.name];
    if (values[field.name] !== undefined) field.value = String(values[field.name]);
  }
  const remove = html('button', { type: 'button', 'aria-label': 'Remove this rule' }, '✕');
  const row = html('tr', {}, fields.map((field) => html('td', { 'data-column': headings[field.name] }, field)), html('td', { 'data-column': '' }, remove));
  remove.onclick = () => {
    row.dispatchEvent(new Event('input', { bubbles: true }));
    row.remove();
  };
  return row;
}

/** Throws if a number cannot be read. @param {Element} row @param {number} index @returns {Rule} */
function ruleOf(row, index) {
  /** @param {string} name */
  const text = (name) => /** @type {HTMLInputElement} */ (row.querySelector(`[name=${name}]`)).value.trim() || undefined;
  /** @param {string} name */
  const number = (name) => {
    const typed = text(name);
    const value = typed === undefined ? undefined : Number(typed.replace(',', '.'));
    if (value === undefined ? name === 'limit' : !Number.isFinite(value)) throw new Error(`rule ${index + 1} needs a number as its ${headings[name]}`);
    return value;
  };
  const percent = number('share');
  return {
    name: text('name'), level: text('level'), kind: text('kind'), [text('test') ?? 'above']: number('limit'),
    share: percent && Number((percent / 100).toPrecision(12)), count: number('count'), over: text('over'), within: number('within'), subregions: text('subregions'),
  };
}

export function ruleEditor() {
  const rows = html('tbody');
  let edited = false;
  const add = () => {
    rows.append(rowOf({}));
    rows.lastElementChild?.querySelector('input')?.focus();
    rows.dispatchEvent(new Event('input', { bubbles: true }));
  };
  const element = html('div', { id: 'rule-editor', oninput: () => (edited = true) },
    html('div', { class: 'scroll' }, html('table', {}, html('thead', {}, html('tr', {}, [...Object.values(headings), ''].map((name) => html('th', {}, name)))), rows)),
    html('div', { class: 'line' }, html('button', { type: 'button', id: 'add-rule', onclick: add }, 'Add a rule'), html('small', {}, 'With none, the default rules are tried.')));
  return {
    element,
    edited: () => edited,
    /** @param {Rule[]} rules */
    fill: (rules) => fill(rows, rules.map(rowOf)),
    read: () => [...rows.children].map(ruleOf),
  };
}
