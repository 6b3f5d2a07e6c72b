// @ts-check
// The view in parts, each of which leads to its own: the districts of the whole network, or equal lengths of any other wide view.
import { byId, html, svg, update } from './dom.js';
import { labels, number, signs } from './format.js';
import { membersOf, runsOf, runsText } from './runs.js';
import { situation, widespread } from './situation.js';
import { names, showView, view } from './view.js';

/** @import {Cell} from './situation.js' */

/** A part's key is that of its view. @typedef {{key: string, title: string, subregions: number[], dangers: number, waiting: number}} Part */

/** A wide view is cut into at most so many lengths, each a multiple of so many subregions. */
const [mostLengths, leastLength] = [25, 200];

function divide() {
  const members = membersOf(view.runs);
  if (view.whole && names.districts.length > 0) {
    const taken = new Set(names.districts.flatMap((d) => d.subregions));
    const rest = members.filter((s) => !taken.has(s));
    return [...names.districts.map(({ name, subregions }) => ({ key: name, title: name, subregions })),
      ...(rest.length ? [{ key: runsText(runsOf(rest)), title: 'In no district', subregions: rest }] : [])];
  }
  const size = leastLength * Math.ceil(members.length / mostLengths / leastLength);
  return Array.from({ length: view.wide ? Math.ceil(members.length / size) : 0 }, (_, i) => {
    const subregions = members.slice(i * size, (i + 1) * size);
    return { key: runsText(runsOf(subregions)), title: `${subregions[0]}–${subregions.at(-1)}`, subregions };
  });
}

/** The view's parts, and the index of each subregion's. @type {{all: ReturnType<typeof divide>, indexOf: Map<number, number>}} */
let division = { all: [], indexOf: new Map() };

/** The key of the part that a subregion of the view lies in, if the view has parts. @param {number} subregion */
export const partHolding = (subregion) => division.all[division.indexOf.get(subregion) ?? -1]?.key;

/** A short list of alarms counts each district's. Any other has all that are open. @returns {Part[]} */
export const parts = () => division.all.map((part, i) => {
  if (situation.byDistrict.length > 0) {
    const sum = situation.byDistrict.find(({ district }) => district === (part.key === part.title ? part.key : ''));
    return { ...part, dangers: sum?.kinds.danger ?? 0, waiting: sum?.unacknowledged ?? 0 };
  }
  const own = situation.open.filter((alarm) => alarm.subregions.some((s) => division.indexOf.get(s) === i));
  return { ...part, dangers: own.filter((alarm) => alarm.kind === 'danger').length, waiting: own.filter((alarm) => !alarm.acknowledged).length };
});

/** @param {Part} part */
function summarise({ subregions, ...part }) {
  const cells = subregions.flatMap((s) => situation.cells.get(s) ?? []);
  /** @param {(cell: Cell) => boolean} has */
  const where = (has) => runsOf(cells.flatMap((cell, i) => (has(cell) ? [i] : [])));
  const highest = cells.reduce((most, cell) => Math.max(most, cell.highest ?? -Infinity), -Infinity);
  return {
    ...part, size: cells.length, highest: Number.isFinite(highest) ? highest : null, high: where(widespread), dark: cells.some((c) => c.dark),
    labelled: labels.filter((label) => label !== 'complete').map((label) => ({ label, runs: where((c) => c.label === label) })).filter(({ runs }) => runs.length > 0),
  };
}

/** @param {ReturnType<typeof summarise>} part */
function tile({ key, title, dangers, waiting, size, highest, high, dark, labelled }) {
  /** @param {[number, number][]} runs @param {string} style @param {number} y */
  const bar = (runs, style, y) => svg('path', { class: style, d: runs.map(([first, last]) => `M${first} ${y}h${Math.max(last - first + 1, size / 100)}v1H${first}z`).join('') });
  const trust = labelled.map(({ label, runs }) => html('span', { title: label }, `${signs[label]} ${number(membersOf(runs).length)}`, html('span', { class: 'spoken' }, ` ${label}`)));
  return html('button', { class: `tile${dangers ? ' danger' : ''}`, 'data-key': key, onclick: () => showView(key) },
    html('span', { class: 'line' }, html('b', {}, title), waiting > 0 && html('span', { class: 'new', title: 'Alarms to acknowledge' }, number(waiting), html('span', { class: 'spoken' }, ' to acknowledge'))),
    svg('svg', { viewBox: `0 0 ${size || 1} 2`, preserveAspectRatio: 'none', 'aria-hidden': 'true' },
      bar(high, 'high', 0), labelled.toReversed().map(({ label, runs }) => bar(runs, label, 1))),
    html('span', { class: 'line' },
      html('span', { class: 'gist' }, dangers ? [`▲ ${number(dangers)}`, html('span', { class: trust.length > 1 && 'spoken' }, dangers > 1 ? ' dangers' : ' danger')] : dark ? '? not all seen' : highest !== null && `△ ${highest.toFixed(0)} kPa`),
      size === 0 ? '?' : trust.length ? trust : html('span', { class: 'quiet' }, '✓', html('span', { class: 'spoken' }, ' complete'))));
}

function draw() {
  const all = parts().map(summarise);
  byId('tiles').hidden = all.length === 0;
  update(byId('tiles'), all, () => all.map(tile));
}

function divideAndDraw() {
  const all = divide();
  division = { all, indexOf: new Map(all.flatMap((part, i) => part.subregions.map((s) => [s, i]))) };
  draw();
}

export function watchTiles() {
  for (const event of ['view', 'names']) addEventListener(event, divideAndDraw);
  for (const event of ['cells', 'dangers']) addEventListener(event, draw);
  divideAndDraw();
}
