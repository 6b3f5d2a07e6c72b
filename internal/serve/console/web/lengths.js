// @ts-check
// Where an alarm is along the levee. One alarm covers a block, so it may hold lengths that are far apart, and its km are only their hull.
import { count } from './format.js';
import { status } from './link.js';
import { membersOf } from './runs.js';
import { names } from './view.js';

/** @import {Alarm, KM} from './types.js' */

/** Lengths that are nearer than so many km are one to a patrol. */
const leastApart = 0.35;

/** @param {KM} km @param {number} [point] */
export const contains = ({ from, to }, point = NaN) => from <= point && point <= to;

/** @param {KM} km */
export const middleOf = ({ from, to }) => (from + to) / 2;

/** The subregions that a length lies in. @param {KM} km */
export function subregionsAt({ from, to }) {
  const first = Math.floor((1000 * from) / status.length + 1e-6);
  return membersOf([[first, Math.max(first, Math.ceil((1000 * to) / status.length - 1e-6) - 1)]]);
}

/** The alarm's cells that stand. A danger's closed cells are listed while they ask, and have no level. @param {Alarm} alarm */
const standing = ({ kind, cells = [] }) => cells.filter((run) => kind !== 'danger' || run.level);

/** The separate lengths of an alarm that has cells, that of its peak first. @param {Alarm} alarm */
export function lengthsOf(alarm) {
  /** @type {KM[]} */
  const lengths = [];
  for (const { km } of standing(alarm)) {
    const last = lengths.at(-1);
    if (last && km.from <= last.to + leastApart) last.to = Math.max(last.to, km.to);
    else lengths.push({ ...km });
  }
  return lengths.sort((a, b) => Number(contains(b, alarm.peak?.km)) - Number(contains(a, alarm.peak?.km)));
}

/** The cells that are as bad as those at an alarm's peak, such as a boil within a flood. @param {Alarm} alarm */
export const coreOf = (alarm) => standing(alarm).find((run) => contains(run.km, alarm.peak?.km))?.km;

/** A length to 10 m, rounded outwards. @param {KM} km */
export const kmText = ({ from, to }) => `km ${(Math.floor(100 * from + 1e-6) / 100).toFixed(2)}–${(Math.ceil(100 * to - 1e-6) / 100).toFixed(2)}`;

/**
 * Names a length by its stretches and km. A stretch's own km are those on its marker posts.
 * @param {Pick<Alarm, 'stretches' | 'partly_in' | 'km' | 'stretch_km'>} place
 */
function placeText({ stretches = [], partly_in: partly = [], km, stretch_km: own = [] }) {
  const named = stretches.filter((name) => !own.some((o) => o.stretch === name)).map((name) => (partly.includes(name) ? `partly ${name}` : name));
  const allOwn = own.length === 1 && !partly.includes(own[0].stretch);
  return [...own.map((o) => `${o.stretch} ${kmText(o)}`), ...named, ...(km && !allOwn ? [kmText(km)] : [])].join(', ');
}

/** The stretches that hold any of a length. @param {KM} km */
const stretchesAt = (km) => names.stretches.filter((stretch) => subregionsAt(km).some((s) => stretch.subregions.includes(s)));

/** Is placeText for one of an alarm's lengths, of which the server names only the hull. @param {KM} km */
export function lengthText(km) {
  const stretches = stretchesAt(km);
  const partly = stretches.filter((stretch) => !subregionsAt(km).every((s) => stretch.subregions.includes(s)));
  const own = stretches.filter((stretch) => !partly.includes(stretch)).flatMap(({ name, km: origin, subregions }) => {
    const shift = (origin ?? NaN) - (subregions[0] * status.length) / 1000;
    return origin === undefined ? [] : [{ stretch: name, from: km.from + shift, to: km.to + shift }];
  });
  return placeText({ km, stretches: stretches.map((s) => s.name), partly_in: partly.map((s) => s.name), stretch_km: own });
}

/**
 * Where to send a patrol first, and what that protects. It is a length at the alarm's level. The others are those apart from it.
 * @param {Alarm} alarm @returns {{text: string, protects: string[], others: KM[]}}
 */
export function placesOf(alarm) {
  const all = lengthsOf(alarm);
  const [first = all[0]] = lengthsOf({ ...alarm, cells: alarm.cells?.filter((run) => run.level === alarm.level) });
  if (all.every((km) => km.from === first.from && km.to === first.to)) return { text: placeText(alarm), protects: alarm.protects ?? [], others: [] };
  const others = all.filter((km) => !contains(km, middleOf(first)));
  const rest = others.length ? `+${count(others.length, 'place')}` : 'and around';
  return { text: `${lengthText(first)} ${rest}`, protects: [...new Set(stretchesAt(first).flatMap((stretch) => stretch.protects ?? []))], others };
}

/** The level at which a length of a danger stands. @param {Alarm} alarm @param {KM} km */
export const levelAt = (alarm, km) => (standing(alarm).some((run) => run.level === 'action' && contains(km, middleOf(run.km))) ? 'action' : 'warning');
