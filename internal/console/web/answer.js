// @ts-check
// An answer: its label, watermark and meaning first, then the plot, the gaps and the rows.
import { messageOf, request } from './api.js';
import { byId, fill, html } from './dom.js';
import { openEvidence } from './evidence.js';
import { badge, bandText, clock, count, dated, labels, number, places, unitOf } from './format.js';
import { age, status } from './link.js';
import { drawPlot } from './plot.js';
import { pagedTable } from './table.js';

/** @import {Answer, Gap, Label, Part, Pending, Reading} from './types.js' */

/** @param {URLSearchParams} query */
function rangeText(query) {
  const words = { above: 'above', min: 'of at least', below: 'below', max: 'of at most' };
  const bounds = Object.entries(words).filter(([name]) => query.has(name)).map(([name, word]) => `${word} ${query.get(name)}`);
  return bounds.length ? ` ${bounds.join(' and ').replace('and of ', 'and ')} ${unitOf(query.get('kind'))}` : '';
}

/** What the answer means, worst news first. @param {URLSearchParams} query @param {Answer} answer */
function sentence(query, answer) {
  /** @param {Label} label */
  const labelled = (label) => answer.subregions.filter((p) => p.label === label).map((p) => p.subregion);
  const [unavailable, suspect] = [labelled('unavailable'), labelled('suspect')];
  const gaps = answer.gaps.filter((g) => !g.out_of_range);
  const withheld = gaps.filter((g) => g.cause === 'withheld');
  const banded = gaps.filter((g) => g.band && g.cause !== 'withheld');
  const silent = new Set(gaps.filter((g) => !g.band && g.cause !== 'withheld').map((g) => g.sensor));
  const excusing = answer.subregions.filter((p) => p.retired > 0).map((p) => p.subregion);
  return [
    `Found ${count(answer.readings.length, `${query.get('kind')} reading`)}${rangeText(query)} in ${places(answer.subregions.map((p) => p.subregion))}.`,
    unavailable.length && `Nobody can vouch for ${places(unavailable)}: readings may be missing there without being listed.`,
    suspect.length && `There are signs of misbehaviour in ${places(suspect)}.`,
    withheld.length && `Storage withheld ${count(withheld.length, 'reading')}; ${number(withheld.filter((g) => g.recovered).length)} recovered.`,
    banded.length && `${count(banded.length, 'reading')} that may belong here never arrived.`,
    silent.size && `${count(silent.size, 'silent sensor')} could have measured anything, in ${count(answer.totals.silent, 'missing reading')}.`,
    excusing.length && `Nothing was expected of retired sensors in ${places(excusing)}.`,
    answer.label === 'complete' && 'Nothing that belongs here is missing, up to the watermark.',
    answer.from < answer.started && `The network started at ${dated(answer.started)}; nothing is known of the time before.`,
    answer.pending.length && `${number(answer.pending.length)} more on the way, known so far only by band.`,
  ].filter(Boolean).join(' ');
}

/** Saves the same window as the server writes it, with label, watermark and gaps inside. @param {URLSearchParams} query @param {Answer} answer */
async function exportCSV(query, answer) {
  const fixed = new URLSearchParams({ ...Object.fromEntries(query), from: answer.from, to: answer.to, format: 'csv' });
  fixed.delete('last');
  try {
    const href = URL.createObjectURL(await request(`v1/readings?${fixed}`, 300000));
    html('a', { href, download: `levee-${query.get('kind')}-${answer.to.replace(/[-:]|\.\d+/g, '')}.csv` }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60000);
  } catch (error) {
    byId('query-error').textContent = `Nothing was exported: ${messageOf(error)}`;
  }
}

let unit = '';

/** @param {string} time */
const exact = (time) => time.slice(0, -1).replace('T', ' ');

/** @type {ReturnType<typeof pagedTable<Part>>} */
const parts = pagedTable('parts', 'Subregions that are not complete', 5, {
  Subregion: (p) => p.subregion, Label: (p) => badge(p.label), Why: (p) => p.reason,
  Delivered: (p) => `${number(p.delivered)} of ${number(p.expected)}`,
});

/** @type {ReturnType<typeof pagedTable<Gap>>} */
const gaps = pagedTable('gaps', 'Gaps', 8, {
  'Time (UTC)': (g) => (g.from === g.to ? dated(g.from) : `${dated(g.from)} to ${clock(g.to)}`),
  Subregion: (g) => g.subregion,
  Sensor: (g) => g.sensor,
  Measured: (g) => (g.value !== undefined ? `${g.value.toFixed(1)} ${unit}` : g.band ? bandText(g.band, unit) : 'unknown'),
  Cause: (g) => [html('b', {}, g.cause), g.recovered && ', recovered', g.out_of_range && ', out of range'],
  Why: (g) => g.reason,
  '': (g) => html('button', { onclick: () => openEvidence(g, unit) }, 'Evidence'),
});

/** @type {ReturnType<typeof pagedTable<Pending>>} */
const pending = pagedTable('pending', 'On the way', 5, {
  'Time (UTC)': (p) => exact(p.time), Subregion: (p) => p.subregion, Sensor: (p) => p.sensor, Measured: (p) => bandText(p.band, unit),
});

/** @type {ReturnType<typeof pagedTable<Reading>>} */
const rows = pagedTable('rows', 'Readings, newest first', 15, {
  'Time (UTC)': (r) => exact(r.time), Subregion: (r) => r.subregion, Sensor: (r) => r.sensor, Value: (r) => `${r.value.toFixed(1)} ${unit}`,
});

/** Withheld first, then those whose band is known, then silence. @param {Gap} g */
const urgency = (g) => (g.out_of_range ? 3 : g.cause === 'withheld' ? 0 : g.band ? 1 : 2);

/** Times of one format sort as text. @param {string} a @param {string} b */
const newestFirst = (a, b) => (a < b ? 1 : a > b ? -1 : 0);

/** @param {URLSearchParams} query @param {Answer} answer @param {boolean} isNew false if the same query was asked again */
export function showAnswer(query, answer, isNew) {
  const kind = query.get('kind') ?? '';
  unit = unitOf(kind);
  byId('verdict').className = answer.label;
  fill(byId('verdict'),
    html('div', { class: 'line' },
      badge(answer.label),
      html('span', {}, 'Watermark ', html('b', {}, `${dated(answer.watermark)} UTC`), ', ', age(answer.watermark), ' ago'),
      html('button', { id: 'export', onclick: () => exportCSV(query, answer) }, 'Export CSV')),
    html('p', {}, sentence(query, answer)));
  drawPlot(byId('plot'), answer, unit, status.limits[kind], status.start);

  const lists = byId('answer-lists');
  if (!lists.firstChild) fill(lists, [parts, gaps, pending, rows].map((table) => table.element));
  parts.show(answer.subregions.filter((p) => p.label !== 'complete').sort((a, b) => labels.indexOf(a.label) - labels.indexOf(b.label)), isNew);
  gaps.show(answer.gaps.toSorted((a, b) => urgency(a) - urgency(b) || newestFirst(a.to, b.to)), isNew);
  pending.show(answer.pending, isNew);
  rows.show(answer.readings.toSorted((a, b) => newestFirst(a.time, b.time)), isNew);
}
