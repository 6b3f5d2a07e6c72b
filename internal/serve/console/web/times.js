// @ts-check
// The ends of a window as people type them, in UTC. The command line reads the same forms.
import { dated } from './format.js';

const day = 86400000;

/** A longer window that passes midnight, such as 23:00 to 22:00, more likely has its ends swapped. */
const longestNight = 18 * 3600000;

/**
 * Makes RFC 3339 of a typed time, or throws if it is none.
 * @param {string} text @param {string} name what the form calls it @param {number} latest a time of day alone is the last such up to this
 */
function instant(text, name, latest) {
  const [, date, hour, minute, seconds = ':00', zone = 'Z'] =
    text.toUpperCase().replace(/^\d{4}-\d\d-\d\d$/, '$& 0:00').replace(/ *UTC$/, '').match(/^(?:(\d{4}-\d\d-\d\d)[ T]+)?(\d\d?):(\d\d)(:\d\d(?:\.\d+)?)? *(Z|[+-]\d\d:\d\d)?$/) ?? [];
  /** @param {string} on */
  const written = (on) => `${on}T${hour?.padStart(2, '0')}:${minute}${seconds}${zone}`;
  const dates = date ? [date] : [1, 0, -1, -2].map((days) => dated(latest + days * day).slice(0, 10));
  // Date.parse would take 30 February for 2 March, and 24:00.
  const real = dates.find((on) => hour !== '24' && Date.parse(written(on)) <= (date ? Infinity : latest) && dated(on).startsWith(on));
  if (!real) throw new Error(`${name} “${text}”: use a time in UTC, such as 9:43 or ${dated(latest).slice(0, 10)} 09:43.`);
  return written(real);
}

/**
 * Reads a window's ends. A time of day alone is, for the start, the last such up to now. For the end it is the first
 * after the start, unless that is over half a day ahead: then it was meant for the past, and the server refuses the window.
 * @param {string} start @param {string} end @param {number} now
 */
export function windowOf(start, end, now) {
  const from = instant(start, 'Start', now);
  if (end === 'now') return { from, to: '' };
  const to = instant(end, 'End', Math.min(Date.parse(from) + day, now + day / 2));
  const length = Date.parse(to) - Date.parse(from);
  if (!/^\d{4}-/.test(end) && to.slice(0, 10) > from.slice(0, 10) && length > longestNight && length < day) {
    throw new Error(`End “${end}” is earlier in the day than the start. Swap them, or write ${dated(to).slice(0, 16)} for the next day.`);
  }
  return { from, to };
}

/** Makes the API's duration of a typed one, such as "10 min". @param {string} text */
export const lengthOf = (text) => text.replaceAll(' ', '').replace(/min$/, 'm').replace(/days?$/, 'd');
