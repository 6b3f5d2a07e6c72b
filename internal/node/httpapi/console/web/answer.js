// @ts-check
// An answer: its label, watermark and meaning first, then the plot, the gaps and the rows.
import { follow } from './address.js';
import { byId, fill, html, patch } from './dom.js';
import { download, stamp } from './download.js';
import { openEvidence } from './evidence.js';
import { followButton, followed, highestOf, showFollowed } from './follow.js';
import { badge, bandText, clock, count, dated, labels, measure, number, places, unitOf } from './format.js';
import { age, status } from './link.js';
import { drawPlot } from './plot.js';
import { pagedTable } from './table.js';
import { showTrend, stepFor } from './trend.js';

/** @import {Column} from './table.js' */
/** @import {Answer, Gap, Label, Part, Pending, Reading} from './types.js' */

/** @param {URLSearchParams} query */
function rangeText(query) {
  const words = { above: 'above', min: 'of at least', below: 'below', max: 'of at most' };
  const bounds = Object.entries(words).filter(([name]) => query.has(name)).map(([name, word]) => `${word} ${query.get(name)}`);
  return bounds.length ? ` ${bounds.join(' and ').replace('and of ', 'and ')} ${unitOf(query.get('kind'))}` : '';
}

/** @param {Answer} answer */
const filterText = ({ query }) => `${query.km ? `, at km ${query.km}` : ''}${query.sensors ? `, from sensors ${query.sensors}` : ''}`;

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
    `Found ${count(answer.readings.length, `${query.get('kind')} reading`)}${rangeText(query)} in ${places(answer.subregions.map((p) => p.subregion))}${filterText(answer)}.`,
    unavailable.length && `Nobody can vouch for ${places(unavailable)}: readings may be missing there without being listed.`,
    suspect.length && `There are signs of misbehaviour in ${places(suspect)}.`,
    withheld.length && `Storage withheld ${count(withheld.length, 'reading')}; ${number(withheld.filter((g) => g.recovered).length)} recovered.`,
    banded.length && `${count(banded.length, 'reading')} that may belong here never arrived.`,
    silent.size && `${count(silent.size, 'silent sensor')} could have measured anything, in ${count(answer.totals.silent, 'missing reading')}.`,
    excusing.length && `Nothing was expected of retired sensors in ${places(excusing)}.`,
    answer.subregions.some((p) => p.retired) && `Nothing was expected of retired sensors in ${places(answer.subregions.filter((p) => p.retired).map((p) => p.subregion))}.`,
    answer.label === 'complete' && 'Nothing that belongs here is missing, up to the watermark.',
    answer.from < answer.started && `The network started at ${dated(answer.started)}; nothing is known of the time before.`,
    answer.pending.length && `${number(answer.pending.length)} more on the way, known so far only by band.`,
  ].filter(Boolean).join(' ');
}

/** Saves the same window as the server writes it, with label, watermark and gaps inside. @param {URLSearchParams} query @param {Answer} answer */
function exportCSV(query, answer) {
  const fixed = new URLSearchParams({ ...Object.fromEntries(query), from: answer.from, to: answer.to, format: 'csv' });
  fixed.delete('last');
  download(`v1/readings?${fixed}`, `levee-${query.get('kind')}-${stamp(answer.to)}.csv`, byId('export-progress'));
}

let unit = '';

/** @param {string} time */
const exact = (time) => time.slice(0, -1).replace('T', ' ');

/** @type {Record<string, Column<Gap | Pending | Reading>>} */
const place = {
  Subregion: [(e) => e.subregion],
  km: [(e) => e.km ?? -1, (e) => e.km?.toFixed(3) ?? 'unknown'],
  Sensor: [(e) => e.sensor, (e) => followButton(e.sensor)],
};

/** @type {ReturnType<typeof pagedTable<Part>>} */
const parts = pagedTable('parts', 'Subregions that are not complete', 5, {
  Subregion: [(p) => p.subregion], Label: [(p) => p.label, (p) => badge(p.label)], Why: [(p) => p.reason ?? ''],
  Delivered: [(p) => p.delivered, (p) => `${number(p.delivered)} of ${number(p.expected)}`],
});

/** @type {ReturnType<typeof pagedTable<Gap>>} */
const gaps = pagedTable('gaps', 'Gaps', 8, {
  'Time (UTC)': [(g) => exact(g.from), (g) => (g.from === g.to ? dated(g.from) : `${dated(g.from)} to ${clock(g.to)}`)],
  ...place,
  Measured: [(g) => g.value ?? g.band?.[0] ?? -Infinity, (g) => (g.value !== undefined ? measure(g.value, unit) : g.band ? bandText(g.band, unit) : 'unknown')],
  Cause: [(g) => g.cause, (g) => [html('b', {}, g.cause), g.recovered && ', recovered', g.out_of_range && ', out of range']],
  Why: [(g) => g.reason],
  '': [() => '', (g) => html('button', { class: 'evidence', onclick: () => openEvidence(g, unit) }, 'Evidence')],
});

/** @type {ReturnType<typeof pagedTable<Pending>>} */
const pending = pagedTable('pending', 'On the way', 5, {
  'Time (UTC)': [(p) => exact(p.time)], ...place, Measured: [(p) => p.band[0] ?? -Infinity, (p) => bandText(p.band, unit)],
});

/** @type {ReturnType<typeof pagedTable<Reading>>} */
const rows = pagedTable('rows', 'Readings', 15, {
  'Time (UTC)': [(r) => exact(r.time)], ...place, Value: [(r) => r.value, (r) => measure(r.value, unit)],
});

/** Withheld first, then those whose band is known, then silence. @param {Gap} g */
const urgency = (g) => (g.out_of_range ? 3 : g.cause === 'withheld' ? 0 : g.band ? 1 : 2);

/** Times of one format sort as text. @param {string} a @param {string} b */
const newestFirst = (a, b) => (a < b ? 1 : a > b ? -1 : 0);

/** The trend is that of the subregion where the followed sensor, or else the highest reading, is. @param {URLSearchParams} query @param {Answer} answer */
function drawFigures(query, answer) {
  drawPlot(byId('plot'), answer, unit, status.limits[answer.query.kind]);
  showFollowed(byId('followed'), query, answer);
  const { subregion } = followed(answer).at(-1) ?? highestOf(answer.readings) ?? answer.subregions[0];
  const window = [...query].filter(([name]) => ['kind', 'km', 'last', 'from', 'to'].includes(name));
  showTrend(byId('trend'), { ...Object.fromEntries(window), subregions: String(subregion), step: stepFor(answer.from, answer.to) });
}

let redraw = () => {};
addEventListener('resize', () => redraw());
follow(() => byId('answer').hidden || redraw());

/** @param {URLSearchParams} query @param {Answer} answer @param {boolean} isNew false if the same query was asked again */
export function showAnswer(query, answer, isNew) {
  unit = answer.query.unit;
  byId('verdict').className = answer.label;
  if (isNew) byId('export-progress').textContent = '';
  patch(byId('verdict'),
    html('div', { class: 'line' },
      badge(answer.label),
      html('span', {}, 'Watermark ', html('b', {}, `${dated(answer.watermark)} UTC`), ', ', age(answer.watermark), ' ago'),
      html('button', { id: 'export', onclick: () => exportCSV(query, answer) }, 'Export CSV')),
    html('p', {}, sentence(query, answer)));
  redraw = () => drawFigures(query, answer);
  redraw();

  const lists = byId('answer-lists');
  if (!lists.firstChild) fill(lists, [parts, gaps, pending, rows].map((table) => table.element));
  parts.show(answer.subregions.filter((p) => p.label !== 'complete').sort((a, b) => labels.indexOf(a.label) - labels.indexOf(b.label)), isNew);
  gaps.show(answer.gaps.toSorted((a, b) => urgency(a) - urgency(b) || newestFirst(a.to, b.to)), isNew);
  pending.show(answer.pending, isNew);
  rows.show(answer.readings.toSorted((a, b) => newestFirst(a.time, b.time)), isNew);
}
