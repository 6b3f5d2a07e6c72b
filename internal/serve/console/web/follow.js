// @ts-check
// The sensor that the user follows. Its readings are asked for on their own: an answer
// has only those within its bounds, so a sensor that has fallen below them would seem to stay high.
import { go } from './address.js';
import { get, renewing } from './api.js';
import { html, patch } from './dom.js';
import { badge, clock, dated, highestOf, measure, rateText, whereText } from './format.js';
import { age, now, status } from './link.js';
import { askAbout, followedSensor, openMap } from './navigate.js';

/** @import {Answer, Rate, Reading, Sensor, Series} from './types.js' */

/**
 * One sensor in a window. Its readings are oldest first. Its entry in the roster is
 * fetched only if they do not tell how and where it is. Only a live answer has it renewed, so it says when it was asked for.
 * @typedef {{answer: Answer, readings: Reading[], asked: string, rate?: Rate, entry?: Sensor}} Track
 */

const periodsForRate = 16;

/** @param {Record<string, string>} params @returns {Promise<Track>} */
async function fetchTrack(params) {
  const asked = new Date(now()).toISOString();
  /** @param {string} kind @returns {Promise<Answer>} */
  const ask = (kind) => get('v1/readings', { ...params, kind }, 30000);
  // A map has sensors of both kinds, and the server refuses a query for the wrong one.
  const answer = await ask(params.kind).catch((error) => (error.status === 400 ? ask(params.kind === 'pressure' ? 'moisture' : 'pressure') : Promise.reject(error)));
  const readings = answer.readings.toSorted((a, b) => a.time.localeCompare(b.time));
  const latest = readings.at(-1);
  // A rate needs eight readings, and one sensor gives only four in the usual two minutes. So it is that of a long step, and names its times.
  const step = `${periodsForRate * status.period_seconds}s`;
  /** @type {Series | undefined} */
  const series = latest && await get('v1/series', { ...params, kind: answer.query.kind, subregions: String(latest.subregion), step }, 30000);
  const rate = series?.subregions[0].steps.findLast((s) => s.rate)?.rate;
  if (latest && !missingAfter(answer, readings)) return { answer, readings, asked, rate };
  /** @type {{sensors: Sensor[]}} */
  const { sensors } = await get('v1/sensors', { subregions: answer.subregions.map((p) => p.subregion).join() });
  return { answer, readings, asked, rate, entry: sensors.find((s) => String(s.sensor) === params.sensors) };
}

/** @param {Answer} answer @param {Reading[]} readings */
const missingAfter = ({ gaps }, readings) => gaps.some((gap) => gap.to > (readings.at(-1)?.time ?? ''));

/** @type {{track: Track | null, failure: string}} */
let known = { track: null, failure: '' };

const renew = renewing(fetchTrack, (track, failure) => {
  known = { track, failure };
  dispatchEvent(new Event('track'));
});

/** Returns what is known of the followed sensor, and announces any news of it with a track event. @param {Record<string, string>} window with the kind */
export function trackOf(window) {
  if (Number.isNaN(followedSensor())) return null;
  renew({ ...window, sensors: String(followedSensor()) });
  return known.track;
}

/** How a sensor stands in the roster. @param {Sensor} sensor @param {boolean} [present] whether that is kept up to date */
export const stateText = ({ kind, state, unheard, last_heard: heard, subregion, x }, present = true) => [`It is a ${kind} sensor, ${present ? '' : 'and was then '}${state}. `,
  ...(heard ? ['It was last heard ', ...(present ? [age(heard), ' ago'] : [`at ${dated(heard)}`]), `, at ${whereText({ subregion, km: x / 1000 })}.`] : ['No reading of it is on record.']),
  unheard && ' It may well be working, and unheard because of an outage.'];

/** Two readings are mostly noise, so the rate is the server's, from all of them. @param {Track} track */
function changeText({ answer: { query: { unit } }, readings, rate }) {
  const before = readings.at(-2);
  return `${before ? ` Before that, ${measure(before.value, unit)} at ${clock(before.time)}.` : ''}${rate ? ` Its readings were ${rateText(rate, unit)}.` : ''}`;
}

/** @param {number} sensor @param {Track} track @param {boolean} endsNow */
function trackText(sensor, track, endsNow) {
  const { answer, readings, asked, entry } = track;
  const [latest, { kind, unit }] = [readings.at(-1), answer.query];
  return [
    (endsNow || entry) && html('span', { class: 'quiet' }, `As of ${clock(asked)}, `, age(asked), ' ago: '),
    html('b', {}, `Sensor ${sensor}`, latest ? `, ${endsNow ? 'latest' : 'last in this window'}: ` : ': '),
    latest ? `${measure(latest.value, unit)} at ${clock(latest.time)}, ${whereText(latest)}.` : `no ${kind} reading in this window.`,
    latest && changeText(track),
    latest && missingAfter(answer, readings) && ' Its later readings are missing.',
    entry && html('span', {}, ' ', stateText(entry, false)),
    answer.label !== 'complete' && html('span', {}, ' ', badge(answer.label)),
  ];
}

/** Describes the followed sensor, or else names the highest reading. @param {HTMLElement} element @param {Record<string, string>} window the one shown, with the kind @param {Answer} answer @param {Track | null} track */
export function showFollowed(element, window, answer, track) {
  const following = !Number.isNaN(followedSensor());
  const highest = highestOf(answer.readings);
  const sensor = following ? followedSensor() : highest?.sensor;
  if (sensor === undefined) return patch(element);
  const place = following ? track?.entry ?? track?.readings.at(-1) : highest;
  const { last = '', from = '', to = '', kind } = window;
  return patch(element,
    html('p', {},
      !following && highest && [html('b', {}, `Highest: sensor ${sensor}, `), `${measure(highest.value, answer.query.unit)} at ${dated(highest.time)}, ${whereText(highest)}.`],
      following && (track ? trackText(sensor, track, 'last' in window) : [html('b', {}, `Sensor ${sensor}: `), known.failure ? `unknown. ${known.failure}` : 'fetching its readings…'])),
    html('button', { id: 'follow', onclick: () => go({ follow: following ? '' : String(sensor) }, 'show-plot') }, following ? 'Stop following' : 'Follow'),
    html('button', { id: 'own-readings', onclick: () => askAbout([], { kind: track?.answer.query.kind ?? kind, above: '', sensors: String(sensor), last, from, to, follow: String(sensor) }) }, 'All its readings'),
    place && html('button', { id: 'to-map', onclick: () => openMap(place.subregion, sensor) }, 'Map'));
}
