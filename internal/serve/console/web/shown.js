// @ts-check
// The answer that is on the page, and what a note can keep of it.
import { get, messageOf } from './api.js';
import { byId } from './dom.js';
import { count, dated, places, unitOf } from './format.js';

/** @import {Answer, EntryCounts} from './types.js' */

/** What a note would keep, in words. Without a ticket nothing can be kept, and the words say why. @typedef {{text: string, ticket?: string}} Offer */

/** @type {{query: string, answer: Answer} | undefined} */
let latest;

/** The query that asks for an answer's own window. @param {URLSearchParams} query @param {Answer} answer */
export function fixedQuery(query, { from, to }) {
  const fixed = new URLSearchParams({ ...Object.fromEntries(query), from, to });
  fixed.delete('last');
  return String(fixed);
}

/** @param {URLSearchParams} query @param {Answer} answer */
export const setShown = (query, answer) => (latest = { query: fixedQuery(query, answer), answer });

/** Asks for an answer with the ticket by which a note can keep it. @param {URLSearchParams | string} query @returns {Promise<Answer>} */
export const askKeepable = (query) => get('v1/readings', new URLSearchParams(`${query}&keepable=true`), 60000);

/** @param {string} query @param {Answer} answer @returns {Offer} */
function offerOf(query, { label, readings, gaps, pending, keepable }) {
  if (!keepable?.ticket) return { text: `It cannot be kept: ${keepable?.reason}.` };
  const had = entriesText({ readings: readings.length, gaps: gaps.length, pending: pending.length });
  const cut = keepable.left_out ? ` It is too large to keep whole: the file will lack ${entriesText(keepable.left_out)}.` : '';
  return { ticket: keepable.ticket, text: `${questionText(query)}: ${label}, ${had}.${cut}` };
}

/**
 * Offers the answer that is on the page now, if there is one. An answer that the page has added up from a stream was
 * never served whole, and has no ticket. Then its window is asked for, and the offer says so before anything is saved.
 * @returns {Promise<Offer | undefined>}
 */
export async function offerAnswer() {
  if (!latest || byId('answer').hidden) return undefined;
  const { query, answer: shown } = latest;
  if (shown.keepable) return offerOf(query, shown);
  try {
    const served = await askKeepable(query);
    const labels = new Map(served.subregions.map((p) => [p.subregion, p.label]));
    const changed = shown.subregions.filter((p) => labels.get(p.subregion) !== p.label).map((p) => p.subregion);
    const differs = changed.length ? ` Its label DIFFERS from the page's in ${places(changed)}.` : '';
    const offer = offerOf(query, served);
    if (!offer.ticket) return offer;
    return { ...offer, text: `A live answer cannot be signed, so its window was asked for just now.${differs} This is kept in its place: ${offer.text}` };
  } catch (error) {
    return { text: `A live answer cannot be signed, and asking for its window failed, so nothing can be kept. ${messageOf(error)}` };
  }
}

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
