// @ts-check
// What the page knows of its view, and which of several alarms or places is the worst.
import { count, labels } from './format.js';

/** @import {Alarm, DistrictAlarms, Label} from './types.js' */

/**
 * One subregion over the last two minutes. Alarming counts readings beyond a limit, those known only by their
 * band included, and missing the slots with no reading. Blind means that more could be alarming, and dark that too little is heard to tell.
 * Excusing means that it has retired sensors. A cell of a wide view is rough: its alarming is not known, and its share only as high or not.
 * @typedef {{subregion: number, label: Label, reason: string, alarming: number | null, share: number, silent: number, missing: number,
 *   highest: number | null, blind: boolean, dark: boolean, excusing: boolean}} Cell
 */

/**
 * Open has the open alarms that are listed, gravest first, and dangers those of that kind, or null while they are not known. Doubt is any reason to doubt
 * that list. If the list is short, byDistrict counts all of the alarms. Unfolded has the ids of those that are shown in full. The cells are by subregion, in order.
 * @type {{open: Alarm[], dangers: Alarm[] | null, doubt: string, byDistrict: DistrictAlarms[], unfolded: Set<string>, cells: Map<number, Cell>}}
 */
export const situation = { open: [], dangers: null, doubt: '', byDistrict: [], unfolded: new Set(), cells: new Map() };

/** With so many alarming readings, they are no longer isolated ones. The server's short overview goes by the same share. */
export const highShare = 0.1;

/** @param {Cell} cell */
export const widespread = (cell) => cell.share >= highShare;

/** All that a cell's colours and signs say, in words. @param {Cell} cell */
export function cellText(cell) {
  const { subregion, alarming, highest, label, reason } = cell;
  const danger = situation.dangers?.find((alarm) => alarm.subregions.includes(subregion));
  const readings = alarming === null ? widespread(cell) && 'many alarming readings' : count(alarming, 'alarming reading');
  const facts = [danger && `danger alarm (${danger.level})`, readings, highest !== null && `highest ${highest.toFixed(1)} kPa`, cell.blind && 'more could be hidden'].filter(Boolean);
  return `Subregion ${subregion}: ${facts.length ? `${facts.join(', ')}.\n` : ''}${label}${reason && `: ${reason}`}`;
}

/** A sort order: the greatest first by the first key, then by the next. @template T @param {(item: T) => number[]} keys @returns {(a: T, b: T) => number} */
export const descending = (keys) => (a, b) => {
  const others = keys(a);
  return keys(b).map((key, i) => key - others[i]).find(Boolean) ?? 0;
};

/** When an alarm's trouble ended, if it has. A late alarm stays open after that, until it is acknowledged. @param {Alarm} alarm */
export const endOf = ({ closed, history = [] }) => (history.at(-1)?.level === '' ? history[history.length - 1].at : closed);

/** Keys by which the greater is the graver: danger, then that it still stands, then its level, then its peak. The report has the same order. @param {Alarm} alarm */
export const gravity = (alarm) => {
  const { kind, level, peak } = alarm;
  const ranks = [kind === 'danger', !endOf(alarm), level === 'action', peak?.kind === 'pressure', peak?.low !== true];
  return [...ranks.map(Number), peak ? (peak.low ? -peak.value : peak.value) : 0];
};

/** The subregion where an alarm is at its worst. @param {Alarm} alarm */
export function worstOf({ kind, peak, subregions }) {
  if (peak && subregions.includes(peak.subregion)) return peak.subregion;
  /** @param {Cell} c */
  const keys = (c) => (kind === 'danger' ? [c.share] : kind === 'silence' ? [c.silent] : [-labels.indexOf(c.label), c.missing]);
  return subregions.flatMap((s) => situation.cells.get(s) ?? []).sort(descending(keys))[0]?.subregion ?? subregions[0];
}
