// @ts-check
// An answer: its label, watermark and meaning first, then the plot, the gaps and the rows.
import { follow, go, params } from './address.js';
import { byId, fill, focusOn, html, patch, reveal } from './dom.js';
import { download, stamp } from './download.js';
import { showFollowed, trackOf } from './follow.js';
import { field } from './form.js';
import { badge, bandText, count, dated, highestOf, labels, measure, number, places, spanText } from './format.js';
import { gapTable, place } from './gaps.js';
import { age, now, status } from './link.js';
import { actionButton } from './operator.js';
import { drawPlot } from './plot.js';
import { fixedQuery, rangeText, setShown } from './shown.js';
import { descending } from './situation.js';
import { pagedTable } from './table.js';
import { stepFor, trendIn } from './trend.js';
import { mayActOn } from './view.js';

/** @import {Occasion} from './table.js' */
/** @import {Answer, Gap, Label, Part, Pending, Reading} from './types.js' */

/** @param {Answer} answer */
const filterText = ({ query }) => `${query.km ? `, at km ${query.km}` : ''}${query.sensors ? `, from sensors ${query.sensors}` : ''}`;

/** One that was recovered has a value, but is marked so only if it is among the rows. @param {Gap[]} withheld @param {Answer} answer */
function withheldText(withheld, { query }) {
  const recovered = withheld.filter((g) => g.value !== undefined);
  const outside = recovered.filter((g) => !g.recovered).length;
  const where = outside ? `, ${number(outside)} of them from outside km ${query.km}` : '';
  return `Storage withheld ${count(withheld.length, 'reading')}; ${number(recovered.length)} recovered${where}.`;
}

/** What the answer means, worst news first. @param {URLSearchParams} query @param {Answer} answer */
function sentence(query, answer) {
  /** @param {Label} label */
  const labelled = (label) => answer.subregions.filter((p) => p.label === label).map((p) => p.subregion);
  const unavailable = labelled('unavailable');
  // A cheat that keeps its log back is unavailable, which outranks suspect.
  const suspect = answer.subregions.filter((p) => p.label === 'suspect' || p.reason?.includes(' is accused of cheating')).map((p) => p.subregion);
  const gaps = answer.gaps.filter((g) => !g.out_of_range);
  const withheld = gaps.filter((g) => g.cause === 'withheld');
  const banded = gaps.filter((g) => g.band && g.cause !== 'withheld');
  const silent = new Set(gaps.filter((g) => !g.band && g.cause !== 'withheld').map((g) => g.sensor));
  const excusing = answer.subregions.filter((p) => p.retired > 0).map((p) => p.subregion);
  return [
    `Found ${count(answer.readings.length, `${query.get('kind')} reading`)}${rangeText(query)} in ${places(answer.subregions.map((p) => p.subregion))}${filterText(answer)}.`,
    `The window is ${spanText(answer.from, answer.to)}.`,
    Date.parse(answer.from) >= now() && 'All of that lies in the future, so nothing is known of it yet.',
    unavailable.length && `Nobody can vouch for ${places(unavailable)}: readings may be missing there without being listed.`,
    suspect.length && `There are signs of misbehaviour in ${places(suspect)}.`,
    withheld.length && withheldText(withheld, answer),
    banded.length && `${count(banded.length, 'reading')} that may belong here never arrived.`,
    silent.size && `${count(silent.size, 'silent sensor')} could have measured anything, in ${count(answer.totals.silent, 'missing reading')}.`,
    excusing.length && `Nothing was expected of retired sensors in ${places(excusing)}.`,
    answer.label === 'complete' && 'Nothing that belongs here is missing, up to the watermark.',
    answer.from < answer.started && `The network started at ${dated(answer.started)}; nothing is known of the time before.`,
    ...[...new Set(answer.subregions.map((p) => p.started))].map((at) =>
      at && `Nothing is known of ${places(answer.subregions.filter((p) => p.started === at).map((p) => p.subregion))} before the start there, at ${dated(at)}.`),
    answer.pending.length && `${number(answer.pending.length)} more on the way, known so far only by band.`,
  ].filter(Boolean).join(' ');
}

/**
 * Saves the same window as the server writes it, with label, watermark and gaps inside.
 * @param {URLSearchParams} query @param {Answer} answer @param {'csv' | 'proof'} form
 */
function save(query, answer, form) {
  const fixed = fixedQuery(query, answer);
  const name = `${query.get('kind')}-${stamp(answer.to)}`;
  if (form === 'csv') download(`v1/readings?${fixed}&format=csv`, `levee-${name}.csv`, byId('export-progress'), answer.label);
  else download(`v1/proof?${fixed}`, `levee-proof-${name}.json`, byId('export-progress'), answer.label);
}

let unit = '';

/** @param {string} time */
const exact = (time) => time.slice(0, -1).replace('T', ' ');

/** @type {ReturnType<typeof pagedTable<Part>>} */
const parts = pagedTable('parts', 'Subregions that are not complete', 5, {
  Subregion: { text: (p) => String(p.subregion), order: (p) => p.subregion },
  Label: { text: (p) => p.label, cell: (p) => badge(p.label) },
  Why: { text: (p) => p.reason ?? '' },
  Delivered: { text: (p) => `${number(p.delivered)} of ${number(p.expected)}`, order: (p) => p.delivered },
});

const gaps = gapTable('gaps', 'Gaps', () => unit);

/** @type {ReturnType<typeof pagedTable<Pending>>} */
const pending = pagedTable('pending', 'On the way', 5, {
  'Time (UTC)': { text: (p) => exact(p.time) }, ...place, Measured: { text: (p) => bandText(p.band, unit), order: (p) => p.band[0] ?? -Infinity },
});

/** @type {ReturnType<typeof pagedTable<Reading>>} */
const rows = pagedTable('rows', 'Readings', 15, {
  'Time (UTC)': { text: (r) => exact(r.time) }, ...place, Value: { text: (r) => measure(r.value, unit), order: (r) => r.value },
});

/** Withheld first, then those whose band is known, then silence. @param {Gap} g */
const urgency = (g) => (g.out_of_range ? 3 : g.cause === 'withheld' ? 0 : g.band ? 1 : 2);

/** Times of one format sort as text. @param {string} a @param {string} b */
const newestFirst = (a, b) => (a < b ? 1 : a > b ? -1 : 0);

/** The least trusted first, and of those the one that lacks most. @type {(a: Part, b: Part) => number} */
const worstFirst = descending((p) => [-labels.indexOf(p.label), p.expected - p.delivered]);

const showTrend = trendIn(byId('trend'), byId('gauge'));

/**
 * The subregion whose readings together go furthest beyond the alarm limits. Which has the highest one is chance.
 * A flood moves on, so a reading counts half as much for each fifth of the window that it is old. @param {Answer} answer
 */
function worstPlace({ query, readings, from, to, started }) {
  const { low, high } = status.limits[query.kind];
  const end = Math.min(Date.parse(to), now());
  const halfLife = (end - Math.max(Date.parse(from), Date.parse(started))) / 5;
  /** @type {Map<number, number>} */
  const sums = new Map();
  for (const { subregion, value, time } of readings) {
    const beyond = Math.max(value - (high ?? Infinity), (low ?? -Infinity) - value);
    if (beyond > 0) sums.set(subregion, (sums.get(subregion) ?? 0) + beyond * 2 ** ((Date.parse(time) - end) / halfLife));
  }
  return [...sums].map(([subregion, sum]) => ({ subregion, sum })).sort(descending((p) => [p.sum])).at(0);
}

/** The window that the figures are of. Only a live answer moves on with the present. @param {URLSearchParams} query @param {Answer} answer @returns {Record<string, string>} */
const windowShown = (query, { query: { kind }, from, to }) => (field('live').checked ? { kind, last: query.get('last') ?? '' } : { kind, from, to });

/**
 * Chooses the place whose trend is shown, and says why. It is the followed sensor's, or that which the address names, as
 * an alarm's link does, or else the worst place, or that of the highest reading, or the worst part.
 * @param {Answer} answer @param {Reading[]} followed
 */
function trendPlace(answer, followed) {
  const [asked, { km = '' }, named] = [answer.subregions.map((p) => p.subregion), answer.query, params().get('trend') ?? ''];
  const [walked, worst, highest] = [followed.findLast((r) => asked.includes(r.subregion)), worstPlace(answer), highestOf(answer.readings)];
  const middle = Math.floor((500 * named.split('-').reduce((sum, end) => sum + Number(end || NaN), 0)) / status.length);
  if (walked) return { subregion: walked.subregion, km, why: '' };
  if (asked.includes(middle)) return { subregion: middle, km: named, why: '' };
  if (worst) return { subregion: worst.subregion, km, why: 'Its readings together go furthest beyond the limit.' };
  return { subregion: (highest ?? answer.subregions.toSorted(worstFirst)[0]).subregion, km, why: '' };
}

/** @param {URLSearchParams} query @param {Answer} answer */
function drawFigures(query, answer) {
  const window = windowShown(query, answer);
  const track = trackOf(window);
  drawPlot(byId('plot'), answer, unit, status.limits[answer.query.kind], track?.answer.query.kind === answer.query.kind ? track.readings : []);
  showFollowed(byId('followed'), window, answer, track);
  const [{ subregion, km, why }, highest] = [trendPlace(answer, track?.readings ?? []), highestOf(answer.readings)?.subregion];
  showTrend({ ...window, ...(km ? { km } : null), subregions: String(subregion), step: stepFor(answer.from, answer.to) });
  // The highest reading is named just above the trend, which must not pass for that of its place.
  const whole = (/** @type {number} */ s) => [s, s + 1].map((end) => (end * status.length) / 1000).join('-');
  patch(byId('other-trend'), !track && highest !== undefined && highest !== subregion && [
    html('p', {}, `The trend below is of subregion ${subregion}, and not of subregion ${highest}, which has the highest reading. ${why}`),
    html('button', { onclick: () => go({ trend: whole(highest) }) }, `Show that of ${highest}`)]);
}

// What is on the way comes and goes all the time, so it is last.
fill(byId('doubts'), parts.element, gaps.element);
fill(byId('findings'), rows.element, pending.element);

/**
 * While an answer is renewed, no part of it shrinks. So its rows move only to make room for more than there has been,
 * and a page that is scrolled to its foot stays where it is. @param {boolean} keep
 */
function keepHeights(keep) {
  const blocks = ['verdict', 'figure', 'trend', 'gauge', 'doubts', 'findings'].map((id) => byId(id));
  const heights = blocks.map((block) => (keep ? `${block.getBoundingClientRect().height}px` : ''));
  blocks.forEach((block, i) => (block.style.minHeight = heights[i]));
}
addEventListener('resize', () => keepHeights(false));

let redraw = () => {};
const redrawIfShown = () => byId('answer').hidden || redraw();
for (const event of ['resize', 'track']) addEventListener(event, redrawIfShown);
follow(redrawIfShown);
addEventListener('show-plot', () => {
  reveal(byId('figure'));
  if (!byId('figure').contains(document.activeElement)) focusOn(byId('followed'));
});

/** @param {URLSearchParams} query @param {Answer} answer @param {Occasion} occasion */
export function showAnswer(query, answer, occasion) {
  keepHeights(occasion === 'renewed');
  setShown(query, answer);
  unit = answer.query.unit;
  byId('verdict').className = answer.label;
  if (occasion === 'new') byId('export-progress').textContent = '';
  patch(byId('verdict'),
    html('div', { class: 'line' },
      badge(answer.label),
      html('span', {}, 'Watermark ', html('b', {}, `${dated(answer.watermark)} UTC`), ', ', age(answer.watermark), ' ago'),
      html('button', { id: 'export', onclick: () => save(query, answer, 'csv') }, 'Export CSV'),
      html('button', { id: 'proof', title: 'A signed answer with its evidence, for levee verify', onclick: () => save(query, answer, 'proof') }, 'Save proof'),
      !params().has('kept') && mayActOn(answer.subregions.map((p) => p.subregion)) &&
        actionButton('Keep', 'this answer', 'It is signed, and kept for good with your note in the operator log.', ['v1/notes'], [{ subregions: query.get('subregions') ?? '' }])),
    html('p', {}, sentence(query, answer)));
  redraw = () => drawFigures(query, answer);
  redraw();

  parts.show(answer.subregions.filter((p) => p.label !== 'complete').sort(worstFirst), occasion);
  gaps.show(answer.gaps.toSorted((a, b) => urgency(a) - urgency(b) || newestFirst(a.to, b.to)), occasion);
  pending.show(answer.pending, occasion);
  rows.show(answer.readings.toSorted((a, b) => newestFirst(a.time, b.time)), occasion);
}
