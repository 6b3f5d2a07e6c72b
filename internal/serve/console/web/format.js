// @ts-check
// The console's words, numbers and signs.
import { html } from './dom.js';
import { runsOf } from './runs.js';

/** @import {Band, Coverage, Label, Rate, Reading, Sensor} from './types.js' */

/** Each label has a sign and a word as well as a colour. Worst first. @type {Record<Label, string>} */
export const signs = { unavailable: '✕', suspect: '!', 'gaps-explained': '≈', complete: '✓' };

export const labels = /** @type {Label[]} */ (Object.keys(signs));

/** @param {Label} label */
export const badge = (label) => html('span', { class: `badge ${label}` }, html('b', { 'aria-hidden': 'true' }, signs[label]), label);

/** @param {string | null} kind */
export const unitOf = (kind) => (kind === 'moisture' ? '%' : 'kPa');

/** @param {number} n */
export const number = (n) => n.toLocaleString('en');

/** @param {number} n @param {string} noun */
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? '' : 's'}`;

/** @param {string | number} time */
export const clock = (time) => new Date(time).toISOString().slice(11, 19);

/** @param {string | number} time */
export const dated = (time) => new Date(time).toISOString().slice(0, 19).replace('T', ' ');

/** @param {string} from @param {string} to */
export const fromTo = (from, to) => `${dated(from)} to ${from.slice(0, 10) === to.slice(0, 10) ? clock(to) : dated(to)}`;

/** @param {string} from @param {string} to */
export const spanText = (from, to) => `${fromTo(from, to)} UTC`;

/** @param {number} ms */
export function duration(ms) {
  const s = Math.max(0, Math.round(ms / 1000));
  if (s < 120) return `${s} s`;
  if (s < 7200) return `${Math.floor(s / 60)} min`;
  return s < 172800 ? `${Math.floor(s / 3600)} h` : `${Math.floor(s / 86400)} days`;
}

/** @param {number} value @param {string} unit */
export const measure = (value, unit) => `${value.toFixed(1)} ${unit}`;

/** The server's estimate, in the words of the Go type. A figure that chance could explain is given only as a bound. @param {Rate} rate @param {string} unit */
export function rateText({ direction, per_minute: perMinute, margin, from, to }, unit) {
  /** @param {number} x */
  const figure = (x) => x.toFixed(Math.max(1, -Math.floor(Math.log10(margin))));
  const [size, bound] = [figure(Math.abs(perMinute)), figure(Math.abs(perMinute) + margin)];
  const words = direction === 'steady' ? `steady to within ${bound}` : direction === 'unclear' ? `too scattered to show a change of under ${bound}` : `${direction} by ${size} ± ${figure(margin)}`;
  return `${words} ${unit} a minute from ${spanText(from, to)}`;
}

/** @param {Reading[]} readings @returns {Reading | undefined} */
export const highestOf = (readings) => readings.reduce((a, b) => (b.value > a.value ? b : a), readings[0]);

/** @param {{subregion: number, km?: number}} entry */
export const whereText = ({ subregion, km }) => `${km === undefined ? '' : `km ${km.toFixed(3)} in `}subregion ${subregion}`;

/** A silent sensor that an outage may hide is called unheard. @param {Sensor} sensor */
export const stateOf = ({ state, unheard }) => (unheard ? 'unheard' : state);

/** @param {Band} band @param {string} unit */
export function bandText([low, high], unit) {
  if (low === null) return `up to ${high} ${unit}`;
  return high === null ? `above ${low} ${unit}` : `${low} to ${high} ${unit}`;
}

/** Writes ascending numbers as "2, 44–51", cut short after so many runs. @param {number[]} numbers */
export function runs(numbers, most = 8) {
  const found = runsOf(numbers);
  const shown = found.slice(0, most).map(([a, b]) => (a === b ? a : `${a}–${b}`)).join(', ');
  const rest = found.slice(most).reduce((sum, [a, b]) => sum + b - a + 1, 0);
  return rest ? `${shown} and ${number(rest)} more` : shown;
}

/** @param {number[]} numbers @param {number} [most] */
export const places = (numbers, most) => `subregion${numbers.length === 1 ? '' : 's'} ${runs(numbers, most)}`;

/** Why a list may be short or old, or nothing if it is whole. @param {Coverage} list */
export const doubtOf = ({ unreachable, degraded }) => (unreachable
  ? `No control process that is up to date answers for ${places(unreachable)}`
  : degraded ? 'The control process that answers is cut off or behind' : '');

/** @param {Coverage} list */
export const coverage = (list) => doubtOf(list) !== '' && html('p', { class: 'error' }, `${doubtOf(list)}, so this list may be short or old.${list.unreachable ? ' Bring back or replace the processes that are down.' : ''}`);

/** Says that a list is empty, if that is known. @param {Coverage} list @param {string} text */
export const none = (list, text) => doubtOf(list) === '' && html('p', { class: 'quiet' }, text);
