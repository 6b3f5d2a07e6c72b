// @ts-check
// Where it is worst now: the highest places with their trends, the highest sensors, and what is out of sight.
import { messageOf, refresh } from './api.js';
import { byId, html, patch } from './dom.js';
import { badge, bandText, count, measure, number, places, rateText } from './format.js';
import { age } from './link.js';
import { askAbout, followButton } from './navigate.js';
import { situation } from './situation.js';
import { table } from './table.js';
import { pollView, view } from './view.js';

/** @import {Census, LastReading, Latest, Place} from './types.js' */

const rowsShown = 5;

const arrows = { rising: '↗', steady: '→', falling: '↘', unclear: '?' };

/** A value is red and bold only beyond an alarm limit. @param {Latest} latest @param {number | null} value @param {string} text */
function marked({ limits: { low, high } }, value, text) {
  return html('span', { class: value !== null && (value > (high ?? Infinity) || value < (low ?? -Infinity)) && 'beyond' }, text);
}

/** @param {{census: Census}} place */
const isBlind = ({ census }) => census.reporting === 0 || census.silent + (census.unlocated ?? 0) > census.reporting;

/** @param {Latest} latest @param {Place} place */
function placeButton({ query }, { km, subregion, place_unknown: unknown }) {
  if (unknown) return html('button', { class: 'plain', 'aria-label': `Place unknown: show subregion ${subregion}`, onclick: () => askAbout([subregion], { kind: query.kind }) }, 'place unknown');
  const text = `${km.from.toFixed(3)}–${km.to.toFixed(3)}`;
  const onclick = () => askAbout([subregion], { kind: query.kind, above: '', km: `${km.from}-${km.to}` });
  return html('button', { class: 'plain', 'aria-label': `Show the readings at km ${text}`, onclick }, text);
}

/** @param {Latest} latest @param {Place} place */
function meanOf(latest, place) {
  const { mean, silent_mean: last, silent_time: time, census } = place;
  const shown = mean !== null && marked(latest, mean, measure(mean, latest.query.unit));
  if (place.place_unknown ? last === null : !isBlind(place)) return shown;
  const unheard = census.silent + (census.unlocated ?? 0);
  const known = last === null ? [] : [', last at ', marked(latest, last, last.toFixed(1)), ...(time ? [', ', age(time), ' ago'] : [])];
  return [shown, ` ? ${unheard ? `${number(unheard)} ${census.unlocated ? 'silent or unlocated' : 'silent'}` : 'no sensor heard'}`, ...known];
}

/** @param {Latest} latest */
function placeTable(latest) {
  const shown = latest.places.slice(0, rowsShown);
  const parts = view.wide ? [...situation.cells.values()].filter((s) => s.dark) : latest.subregions.filter((s) => s.label === 'unavailable' || isBlind(s));
  const blind = parts.map((s) => s.subregion);
  return html('div', { id: 'worst-places' },
    table(shown, {
      km: (p) => placeButton(latest, p),
      Subregion: (p) => [p.subregion, p.stretches && ` ${p.stretches.join(', ')}`, p.protects && ` → ${p.protects.join(', ')}`],
      Mean: (p) => meanOf(latest, p),
      Trend: (p) => html('span', { class: p.direction, title: p.rate ? rateText(p.rate, latest.query.unit) : 'Too few readings arrive.' }, `${arrows[p.direction]} ${p.direction}`),
      Label: (p) => badge(p.label),
    }),
    blind.length > 0 && html('p', {}, `? It could be worse in ${places(blind, 4)}.`));
}

/** @param {Latest} latest @param {LastReading} reading */
function valueOf(latest, { value, band }) {
  const { unit } = latest.query;
  if (band) return [marked(latest, band[1] ?? Infinity, bandText(band, unit)), ', witnessed'];
  return value === null ? 'unknown' : marked(latest, value, measure(value, unit));
}

/** @param {Latest} latest */
function sensorTable(latest) {
  const [highest] = latest.silent;
  return html('div', { id: 'worst-sensors' },
    table(latest.sensors, {
      Sensor: (r) => followButton(r.sensor, r.subregion),
      km: (r) => r.km?.toFixed(3) ?? `unknown, in subregion ${r.subregion}`,
      Value: (r) => valueOf(latest, r),
      Age: (r) => r.time && age(r.time),
    }),
    html('p', {}, badge(latest.label), ` ${number(latest.census.reporting)} reporting, ${count(latest.census.silent, 'silent sensor')}.`,
      highest?.time && html('span', {}, ' Of those, ', followButton(highest.sensor, highest.subregion), ' was highest: ', valueOf(latest, highest), ', ', age(highest.time), ' ago.')));
}

export function watchWorst() {
  const kind = byId('worst-kind', HTMLSelectElement);
  kind.addEventListener('change', refresh);
  addEventListener('view', () => patch(byId('worst'), html('p', { class: 'quiet' }, 'Fetching…')));
  pollView(5000, async (get) => {
    const params = { kind: kind.value, top: String(rowsShown), gaps: 'count', ...(view.wide ? { parts: 'none' } : null) };
    /** @type {Latest[]} */
    const [byPlace, bySensor] = await Promise.all([get('v1/latest', { ...params, by: 'place' }), get('v1/latest', params)]);
    patch(byId('worst'), placeTable(byPlace), sensorTable(bySensor));
  }, (error) => patch(byId('worst'), html('p', { class: 'headline unknown' }, '? Unknown'), html('p', {}, messageOf(error))));
}
