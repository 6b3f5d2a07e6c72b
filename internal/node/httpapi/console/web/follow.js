// @ts-check
// The sensor that the user follows through an answer, and the way to its place.
import { go, params } from './address.js';
import { html, patch } from './dom.js';
import { clock, count, measure, signed, whereText } from './format.js';
import { askAbout } from './query.js';

/** @import {Answer, Reading} from './types.js' */

/** @param {Reading[]} readings @returns {Reading | undefined} */
export const highestOf = (readings) => readings.reduce((a, b) => (b.value > a.value ? b : a), readings[0]);

/** The followed sensor's readings, oldest first. @param {Answer} answer */
export function followed(answer) {
  const sensor = Number(params().get('follow') ?? NaN);
  return answer.readings.filter((r) => r.sensor === sensor).sort((a, b) => a.time.localeCompare(b.time));
}

/** @param {number} sensor */
export const followButton = (sensor) =>
  html('button', { class: 'plain', 'aria-label': `Follow sensor ${sensor}`, onclick: () => go({ follow: String(sensor) }) }, sensor);

/** Names the followed sensor, or else the highest reading. @param {HTMLElement} element @param {URLSearchParams} query @param {Answer} answer */
export function showFollowed(element, query, answer) {
  const own = followed(answer);
  const named = own.at(-1) ?? highestOf(answer.readings);
  if (!named) return patch(element);
  const { unit } = answer.query;
  const sensor = String(named.sensor);
  const minutes = own.length > 1 ? (Date.parse(named.time) - Date.parse(own[0].time)) / 60000 : 0;
  const { last = '', from = '', to = '', kind } = Object.fromEntries(query);
  return patch(element,
    html('p', {}, html('b', {}, own.length ? `Sensor ${sensor}, latest: ` : `Highest: sensor ${sensor}, `),
      `${measure(named.value, unit)} at ${clock(named.time)}, ${whereText(named)}.`,
      minutes > 0 && ` ${signed((named.value - own[0].value) / minutes)} ${unit} a minute over ${count(own.length, 'reading')}.`),
    html('button', { id: 'follow', onclick: () => go({ follow: own.length ? '' : sensor }) }, own.length ? 'Stop following' : 'Follow'),
    html('button', { id: 'own-readings', onclick: () => askAbout([], { kind, above: '', sensors: sensor, last, from, to, follow: sensor }) }, 'All its readings'),
    html('button', { id: 'to-map', onclick: () => go({ follow: sensor, map: String(named.subregion) }) }, 'Map'));
}
