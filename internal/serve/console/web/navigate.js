// @ts-check
// The ways from one part of the page to another. Each only changes the address and names
// its intent, so the parts need not import each other.
import { go, params } from './address.js';
import { html } from './dom.js';
import { status } from './link.js';
import { runsOf, runsText } from './runs.js';

/** These say what the page shows. Every other parameter goes to the server, which refuses one that is misspelt. */
const viewNames = ['live', 'map', 'follow', 'peak', 'view', 'trend', 'kept'];

/** The query's parameters in the address. */
export const given = () => [...params()].filter(([name]) => !viewNames.includes(name));

/** The query for alarming pressure over the last ten minutes. @param {string} subregions @returns {Record<string, string>} */
export const alarming = (subregions) => ({ kind: 'pressure', above: String(status.limits.pressure.high ?? ''), subregions, last: '10m' });

/** Replaces the query, and asks it even if it is the same. @param {Record<string, string>} query */
export const askFor = (query) => go({ ...Object.fromEntries(given().map(([name]) => [name, ''])), trend: '', kept: '', ...query }, 'ask');

/** Asks for the alarming readings of some subregions, unless the changes say otherwise. @param {number[]} subregions @param {Record<string, string>} [changes] */
export function askAbout(subregions, changes) {
  askFor({ ...alarming(runsText(runsOf(subregions))), follow: '', ...changes });
  dispatchEvent(new Event('show-query'));
}

/** Opens a subregion's panel. @param {number} subregion @param {number} [sensor] to follow @param {number} [peak] the km of an alarm's */
export const openMap = (subregion, sensor, peak) =>
  go({ map: String(subregion), peak: String(peak ?? ''), ...(sensor === undefined ? null : { follow: String(sensor) }) }, 'show-map');

/** The number of the sensor that is followed, or NaN. */
export const followedSensor = () => Number(params().get('follow') ?? NaN);

/** The km of the peak whose alarm opened the map, or NaN. */
export const peakKM = () => Number(params().get('peak') ?? NaN);

/** A sensor's number. Pressing it follows the sensor in the plot, or on a subregion's map. @param {number} sensor @param {number} [subregion] */
export const followButton = (sensor, subregion) => html('button', {
  class: 'plain', 'aria-label': `Follow sensor ${sensor}`,
  onclick: () => (subregion === undefined ? go({ follow: String(sensor) }, 'show-plot') : openMap(subregion, sensor)),
}, sensor);
