// @ts-check
// How all of one subregion's readings have gone, step by step, each step with its label.
import { get, renewing } from './api.js';
import { keySymbol } from './axes.js';
import { html, patch, svg } from './dom.js';
import { dated, rateText } from './format.js';
import { gaugeIn } from './gauge.js';
import { gaugeNear } from './instruments.js';
import { status } from './link.js';
import { stepFigure } from './steps.js';

/** @import {Series} from './types.js' */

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
  const frame = { width: element.clientWidth, height: 170, unit, from: series.from, to: series.to, limits: status.limits[kind] };
  patch(element,
    html('h3', {}, `Trend of all ${kind} readings in subregion ${subregion}${km ? `, at km ${km}` : ''}`),
    html('p', { class: 'rate' }, riseText(series)),
    stepFigure(`The lowest, mean and highest ${kind} in subregion ${subregion}`, steps, frame),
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

/**
 * Returns a function that fetches a trend and draws it in an element. Under a trend of pressure goes the nearest river gauge, in the same window.
 * @param {HTMLElement} element @param {HTMLElement} beneath
 */
export function trendIn(element, beneath) {
  const showGauge = gaugeIn(beneath);
  /** @type {Series | null} */
  let shown = null;
  const drawGauge = () => {
    const instrument = shown?.query.kind === 'pressure' ? gaugeNear(shown.subregions[0].subregion, shown) : undefined;
    showGauge(instrument && shown ? { instrument, window: shown } : undefined);
  };
  addEventListener('instruments', drawGauge);
  return renewing((params) => get('v1/series', params, 30000), (series, failure) => {
    shown = series;
    if (series) draw(element, series);
    else patch(element, failure !== '' && html('p', { class: 'quiet' }, `No trend: ${failure}`));
    drawGauge();
  });
}
