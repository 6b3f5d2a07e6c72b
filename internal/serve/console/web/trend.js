// @ts-check
// How all of one subregion's readings have gone, step by step, each step with its label.
import { get, renewing } from './api.js';
import { axes, keySymbol } from './axes.js';
import { html, patch, svg } from './dom.js';
import { clock, dated, rateText } from './format.js';
import { status } from './link.js';

/** @import {Series} from './types.js' */

const height = 170;

/** How the window ends. The rate names its own times, since the window need not reach to now. @param {Series} series */
function riseText({ subregions: [{ rate, steps }], query }) {
  if (!rate) return 'There are too few readings for a rate at the end.';
  const doubt = steps.some((s) => s.to > rate.from && s.label === 'unavailable') ? ', but readings may be missing' : '';
  if (doubt && ['steady', 'falling'].includes(rate.direction)) return 'Readings may be missing at the end, so the rate is unknown.';
  return `The mean was ${rateText(rate, query.unit)}${doubt}.`;
}

/** @param {HTMLElement} element @param {Series} series */
function draw(element, series) {
  const [{ subregion, started, steps }, { unit, kind, km }] = [series.subregions[0], series.query];
  const width = Math.max(300, element.clientWidth);
  const values = steps.flatMap((s) => (s.lowest === null || s.highest === null ? [] : [s.lowest, s.highest]));
  const { x, y, lane, grid, limitLines } = axes({ width, height, unit, values, from: series.from, to: series.to, limits: status.limits[kind] });
  // A step without readings is left blank: no line is carried across it.
  const spread = steps.map((s) => (s.lowest === null || s.highest === null ? '' : `M${x(s.from)} ${y(s.lowest)}V${y(s.highest)}H${x(s.to)}V${y(s.lowest)}z`));
  const mean = steps.map((s, i) => (s.mean === null ? '' : `${(steps[i - 1]?.mean ?? null) === null ? 'M' : 'L'}${x(s.from)} ${y(s.mean)}H${x(s.to)}`));
  patch(element,
    html('h3', {}, `Trend of all ${kind} readings in subregion ${subregion}${km ? `, at km ${km}` : ''}`),
    html('p', { class: 'rate' }, riseText(series)),
    svg('svg', { width, height, role: 'img', 'aria-label': `The lowest, mean and highest ${kind} in subregion ${subregion}` },
      grid, svg('path', { class: 'spread', d: spread.join('') }), svg('path', { class: 'mean', d: mean.join('') }), limitLines,
      steps.map((s) => svg('rect', { class: `step ${s.label}`, x: x(s.from), y: lane - 4, width: x(s.to) - x(s.from), height: 8 },
        svg('title', {}, `${clock(s.from)} to ${clock(s.to)}: ${s.label}${s.reason ? `, ${s.reason}` : ''}`)))),
    html('div', { class: 'key' },
      html('span', {}, keySymbol(svg('path', { class: 'mean', d: 'M0 7H14' })), 'mean'),
      html('span', {}, keySymbol(svg('path', { class: 'spread', d: 'M0 1H14V13H0z' })), 'lowest to highest'),
      html('span', {}, keySymbol(svg('rect', { class: `step ${series.label}`, y: 3, width: 14, height: 8 })), `each step's label; the worst${started ? ` since the subregion began, at ${dated(started)},` : ''} is ${series.label}`)));
}

/** A step of whole periods that cuts the network's part of a window into 60 at most. @param {string | number} from @param {string | number} to */
export function stepFor(from, to) {
  const seconds = (new Date(to).getTime() - Math.max(new Date(from).getTime(), Date.parse(status.start))) / 1000;
  return `${Math.max(1, Math.ceil(seconds / 60 / status.period_seconds)) * status.period_seconds}s`;
}

/** Returns a function that fetches a trend and draws it in an element. @param {HTMLElement} element */
export const trendIn = (element) => renewing((params) => get('v1/series', params, 30000), (series, failure) =>
  (series ? draw(element, series) : patch(element, failure !== '' && html('p', { class: 'quiet' }, `No trend: ${failure}`))));
