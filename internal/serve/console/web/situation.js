// @ts-check
// What the page knows of the whole levee, and which of several alarms or places is the worst.
import { labels } from './format.js';

/** @import {Alarm, Label} from './types.js' */

/**
 * One subregion over the last two minutes. Alarming counts readings beyond a limit, those known only by their
 * band included, and missing the slots with no reading. Blind means that more could be alarming, and dark that too little is heard to tell.
 * Excusing means that it has retired sensors.
 * @typedef {{subregion: number, label: Label, reason: string, alarming: number, share: number, silent: number, missing: number,
 *   highest: number | null, blind: boolean, dark: boolean, excusing: boolean}} Cell
 */

/**
 * The open danger alarms, gravest first or null while they are not known, any reason to doubt that list, and every subregion's cell.
 * @type {{dangers: Alarm[] | null, doubt: string, cells: Cell[]}}
 */
export const situation = { dangers: null, doubt: '', cells: [] };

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
  return subregions.flatMap((s) => situation.cells[s] ?? []).sort(descending(keys))[0]?.subregion ?? subregions[0];
}
