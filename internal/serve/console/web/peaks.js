// @ts-check
// Where a past window was worst, and what its gaps could hide.
import { messageOf } from './api.js';
import { byId, html } from './dom.js';
import { download, stamp } from './download.js';
import { badge, count, dated, measure, places } from './format.js';
import { gapTable } from './gaps.js';
import { askAbout } from './navigate.js';
import { askSlowly, choice, filledIn, kindChoice, lengthText, verdict } from './review.js';
import { pagedTable } from './table.js';

/** @import {Question} from './review.js' */
/** @import {PeakPlace, Peaks} from './types.js' */

const mostPlaces = 200;

/** The readings of a peak are shown for so many milliseconds on each side of it. */
const around = 300000;

const [kind, limit] = [kindChoice(), html('input', { name: 'above', inputmode: 'decimal', size: 6, placeholder: 'alarm' })];
const by = choice('by', [['peak', 'peak'], ['over', 'time over the limit'], ['rise', 'rise']]);

/** The reply that the tables are of. @type {Peaks} */
let shown;

/** @param {PeakPlace} place */
function hiddenText({ hidden, silent }) {
  if (!hidden) return 'no';
  const bound = hidden.at_most === null ? silent > 0 && `yes: ${count(silent, 'silent slot')}` : `up to ${hidden.at_most}`;
  return [hidden.above !== undefined && `was above ${hidden.above}`, bound].filter(Boolean).join(', ') || 'yes';
}

/** @param {PeakPlace} place */
const peakText = ({ peak }) => (peak ? `${measure(peak.value, shown.query.unit)} at km ${peak.km.toFixed(3)}` : 'no reading');

/** @param {PeakPlace} place */
function peakButton(place) {
  const { peak, subregion } = place;
  if (!peak) return peakText(place);
  const [from, to] = [-around, around].map((ms) => new Date(Date.parse(peak.time) + ms).toISOString());
  const onclick = () => askAbout([subregion], { kind: shown.query.kind, above: '', last: '', from, to });
  return html('button', { class: `plain${peak.value > (shown.query.above ?? Infinity) ? ' beyond' : ''}`, title: 'Show the readings around it', onclick }, peakText(place));
}

/** @type {ReturnType<typeof pagedTable<PeakPlace>>} */
const ranking = pagedTable('peaks', 'Worst first', 10, {
  Subregion: { text: (p) => `${p.subregion}${p.stretches ? ` ${p.stretches.join(', ')}` : ''}${p.protects ? ` → ${p.protects.join(', ')}` : ''}`, order: (p) => p.subregion },
  Peak: { text: peakText, order: (p) => p.peak?.value ?? -Infinity, cell: peakButton },
  'Time (UTC)': { text: (p) => (p.peak ? dated(p.peak.time) : '') },
  'Time over': { text: ({ over }) => (over ? `${lengthText(1000 * over.seconds)} at km ${over.km.from}–${over.km.to}` : '–'), order: (p) => p.over?.seconds ?? 0 },
  Rise: {
    text: ({ rise }) => (rise ? `+${rise.amount.toFixed(1)} in ${lengthText(Date.parse(rise.to) - Date.parse(rise.from))} at km ${rise.km.from}–${rise.km.to}` : '–'),
    order: (p) => p.rise?.amount ?? 0,
  },
  'Could be higher': { text: hiddenText },
  Label: { text: (p) => p.label, cell: (p) => badge(p.label) },
});

const gaps = gapTable('peak-gaps', 'The worst gaps that could hide a higher peak', () => shown.query.unit);

/** @param {Peaks} peaks @param {Record<string, string>} params */
function show(peaks, params) {
  shown = peaks;
  ranking.show(peaks.places, 'new');
  gaps.show(peaks.places.flatMap((p) => p.hidden?.gaps ?? []), 'new');
  const { above, unit } = peaks.query;
  const save = () => download(`v1/peaks?${filledIn({ ...params, last: '', from: peaks.from, to: peaks.to, format: 'csv' })}`,
    `levee-peaks-${stamp(peaks.to)}.csv`, byId('storm-progress'), peaks.label);
  return [
    verdict(peaks, [
      above !== undefined && `A length of 100 m is over the limit while a quarter of its readings are above ${above} ${unit}.`,
      peaks.places.length < peaks.subregions.length && ` Only the worst ${peaks.places.length} are listed.`,
      peaks.hiding.length > 0 && ` Gaps in ${places(peaks.hiding)} could hide a higher peak than some of those.`,
    ], html('button', { id: 'save-peaks', onclick: save }, 'Export CSV')),
    ranking.element, gaps.element,
  ];
}

/** @type {Question} */
export const peaksQuestion = {
  title: 'Where was it worst?',
  fields: html('div', {}, html('label', {}, 'Kind', kind), html('label', {}, 'Rank by', by), html('label', {}, 'Limit', limit)),
  async ask(scope, signal) {
    const params = { ...scope, kind: kind.value, by: by.value, above: limit.value.trim() };
    const peaks = await askSlowly('v1/peaks', { ...params, top: String(mostPlaces) }, signal).catch((error) => {
      throw new Error(messageOf(error).replace(/^From value/, 'Limit')); // which is what the query's form calls that parameter
    });
    return () => show(peaks, params);
  },
};
