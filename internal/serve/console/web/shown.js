// @ts-check
// The answer that is on the page. What is saved or kept of it is asked for again, and may differ.
import { byId } from './dom.js';
import { count, dated, unitOf } from './format.js';

/** @import {Answer, EntryCounts, ShownAnswer} from './types.js' */

/** @type {ShownAnswer | undefined} */
let latest;

/** Sums an answer up, with the query that asks for the same window. @param {URLSearchParams} query @param {Answer} answer @returns {ShownAnswer} */
export function asShown(query, { from, to, label, readings, gaps, pending }) {
  const fixed = new URLSearchParams({ ...Object.fromEntries(query), from, to });
  fixed.delete('last');
  return { query: String(fixed), label, had: { readings: readings.length, gaps: gaps.length, pending: pending.length } };
}

/** @param {ShownAnswer} shown */
export const setShown = (shown) => (latest = shown);

export const onPage = () => (byId('answer').hidden ? undefined : latest);

/** @param {URLSearchParams} query */
export function rangeText(query) {
  const words = { above: 'above', min: 'of at least', below: 'below', max: 'of at most' };
  const bounds = Object.entries(words).filter(([name]) => query.has(name)).map(([name, word]) => `${word} ${query.get(name)}`);
  return bounds.length ? ` ${bounds.join(' and ').replace('and of ', 'and ')} ${unitOf(query.get('kind'))}` : '';
}

/** A query with a fixed window, in words. @param {string} text */
export function questionText(text) {
  const query = new URLSearchParams(text);
  /** @param {string} name @param {string} words */
  const part = (name, words) => (query.get(name) ? `${words} ${query.get(name)}` : '');
  const place = `${part('subregions', 'subregions') || 'the whole levee'}${part('km', ', at km')}${part('sensors', ', from sensors')}`;
  return `${query.get('kind')}${rangeText(query)} in ${place}, from ${dated(query.get('from') ?? '')} to ${dated(query.get('to') ?? '')} UTC`;
}

/** @param {EntryCounts} c */
export const entriesText = (c) => `${count(c.readings, 'reading')}, ${count(c.gaps, 'gap')}${c.pending ? `, ${c.pending} pending` : ''}`;
