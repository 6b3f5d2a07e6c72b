// @ts-check
// A series whose steps follow the calendar, as a table and as files.
import { byId, html } from './dom.js';
import { download, stamp } from './download.js';
import { badge, number } from './format.js';
import { askSlowly, choice, filledIn, kindChoice, verdict } from './review.js';
import { pagedTable } from './table.js';

/** @import {Question} from './review.js' */
/** @import {Column} from './table.js' */
/** @import {Series, Step} from './types.js' */
/** @typedef {Step & {subregion: number, begins: string}} Row */

const kind = kindChoice();
const step = choice('step', [['1d', 'day'], ['1h', 'hour'], ['1w', 'week'], ['1mo', 'month']]);
const zone = html('input', { name: 'zone', size: 18, list: 'zones', placeholder: Intl.DateTimeFormat().resolvedOptions().timeZone });

/** @param {'lowest' | 'mean' | 'highest'} name @returns {Column<Row>} */
const figure = (name) => ({ text: (row) => row[name]?.toFixed(1) ?? '–', order: (row) => row[name] ?? -Infinity });

/** @param {'count' | 'over' | 'missing'} name @returns {Column<Row>} */
const tally = (name) => ({ text: (row) => number(row[name]), order: (row) => row[name] });

/** @param {Row} row */
const hoursOf = (row) => (Date.parse(row.to) - Date.parse(row.from)) / 3600000;

/** @type {ReturnType<typeof pagedTable<Row>>} */
const steps = pagedTable('steps', 'Steps', 12, {
  Subregion: { text: (row) => String(row.subregion), order: (row) => row.subregion },
  From: { text: (row) => row.begins, order: (row) => row.from },
  Hours: { text: (row) => String(Number(hoursOf(row).toFixed(2))), order: hoursOf },
  Lowest: figure('lowest'), Mean: figure('mean'), Highest: figure('highest'),
  Readings: tally('count'), Over: tally('over'), Missing: tally('missing'),
  Label: { text: (row) => row.label, cell: (row) => html('span', { title: row.reason ?? '' }, badge(row.label)) },
});

/** @param {Series} series @param {Record<string, string>} params */
function show(series, params) {
  // Swedish writes a date as ISO 8601 does.
  const clocks = new Intl.DateTimeFormat('sv', { timeZone: series.zone, dateStyle: 'short', timeStyle: 'short' });
  const begins = series.subregions[0].steps.map((s) => clocks.format(Date.parse(s.from)));
  steps.show(series.subregions.flatMap(({ subregion, steps }) => steps.map((s, i) => ({ ...s, subregion, begins: begins[i] }))), 'new');
  /** @param {string} format @param {string} name */
  const saving = (format, name) => html('button', {
    id: `save-series-${format}`,
    onclick: () => download(`v1/series?${filledIn({ ...params, last: '', from: series.from, to: series.to, format })}`, `levee-series-${stamp(series.to)}.${format}`, byId('storm-progress'), series.label),
  }, `Export ${name}`);
  return [
    verdict(series, [`Values are in ${series.query.unit}, and the steps’ times in ${series.zone}. The first and the last step may be short.`], [saving('csv', 'CSV'), saving('arrow', 'Arrow')]),
    steps.element,
  ];
}

/** @type {Question} */
export const calendarQuestion = {
  title: 'Day by day',
  fields: html('div', {}, html('label', {}, 'Kind', kind), html('label', {}, 'Each', step), html('label', {}, 'Time zone', zone),
    html('datalist', { id: 'zones' }, Intl.supportedValuesOf('timeZone').map((value) => html('option', { value })))),
  async ask(scope, signal) {
    const params = { ...scope, kind: kind.value, step: step.value, zone: zone.value.trim() || zone.placeholder };
    const series = await askSlowly('v1/series', params, signal);
    return () => show(series, params);
  },
};
