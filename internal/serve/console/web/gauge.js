// @ts-check
// How one instrument's readings have gone, drawn as a trend is, so that the two can be read together.
import { get, messageOf } from './api.js';
import { html, patch } from './dom.js';
import { badge, spanText } from './format.js';
import { stepFigure } from './steps.js';

/** @import {Instrument, InstrumentPart} from './types.js' */
/** @typedef {{from: string, to: string}} Window */

const mostSteps = 120;

/** A mean has any number of digits. @param {number} value @param {string} unit */
export const valueText = (value, unit) => `${Number(value.toPrecision(6))} ${unit}`;

/** @type {Record<string, number>} */
const secondsIn = { h: 3600, m: 60, s: 1 };

/** @param {Instrument} instrument whose interval is written like 1h30m */
export const intervalOf = ({ interval }) => 1000 * [...interval.matchAll(/([\d.]+)([hms])/g)].reduce((sum, [, n, unit]) => sum + Number(n) * secondsIn[unit], 0);

/**
 * A step is whole intervals, so that each owes a reading. One is from before the window, which may be too short to have any.
 * @param {Instrument} instrument @param {Window} window @returns {Promise<InstrumentPart | undefined>}
 */
async function load(instrument, { from, to }) {
  const step = intervalOf(instrument) * Math.max(1, Math.ceil((Date.parse(to) - Date.parse(from)) / mostSteps / intervalOf(instrument)));
  const first = new Date((Math.floor(Date.parse(from) / step) - 1) * step).toISOString();
  const params = { names: instrument.name, subregions: String(instrument.subregion), step: `${step / 1000}s`, from: first, to };
  return (await get('v1/instruments/readings', params, 30000)).instruments[0];
}

/** @param {InstrumentPart} part */
function account({ steps = [], label, reason, unit }) {
  const last = steps.findLast((s) => s.mean !== null);
  const value = last?.mean == null ? 'No reading.' : `Last ${last.count > 1 ? 'mean' : 'reading'}: ${valueText(last.mean, unit)}, ${spanText(last.from, last.to)}.`;
  return html('p', {}, badge(label), reason && ` ${reason}.`, ` ${value} `, html('span', { class: 'quiet' }, 'No witness stands behind an instrument.'));
}

/** @param {InstrumentPart} part @param {Window} window @param {number} width */
function picture(part, { from, to }, width) {
  const { name, quantity, km, unit, above = null, below = null } = part;
  const steps = (part.steps ?? []).filter((s) => s.to > from).map((s) => ({ ...s, lowest: s.min, highest: s.max }));
  return [
    html('h3', {}, html('bdi', {}, name), `: ${quantity} at km ${km}`), account(part),
    steps.some((s) => s.mean !== null) &&
      stepFigure(`The ${quantity} at ${name}`, steps, { from, to, width, height: 150, unit, finest: 0.01, limits: { low: below, high: above } }),
  ];
}

/** Returns a function that draws an instrument in an element, or empties the element if it is given nothing. @param {HTMLElement} element */
export function gaugeIn(element) {
  /** @type {{instrument: Instrument, window: Window} | undefined} */
  let latest;
  /** @param {typeof latest} [wanted] */
  return async (wanted) => {
    if (wanted?.instrument.name !== latest?.instrument.name) patch(element);
    latest = wanted;
    if (!wanted) return;
    const drawn = await load(wanted.instrument, wanted.window).then((part) => part && picture(part, wanted.window, element.clientWidth),
      (error) => html('p', { class: 'quiet' }, `No readings of ${wanted.instrument.name}: ${messageOf(error)}`));
    if (latest === wanted) patch(element, drawn);
  };
}
