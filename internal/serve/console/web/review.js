// @ts-check
// What the questions about a past window share: how they are asked, and the head of each reply.
import { Problem, maxJSON, request, server, tooLarge } from './api.js';
import { html } from './dom.js';
import { badge, count, dated, places, spanText } from './format.js';
import { unexplained } from './words.js';

/** @import {Child} from './dom.js' */
/** @import {Label, Part} from './types.js' */

/**
 * One question. Its fields join the form, and ask returns what to show, given the window and the view.
 * @typedef {{title: string, fields: HTMLElement, open?: () => Promise<void>,
 *   ask: (scope: Record<string, string>, signal: AbortSignal) => Promise<() => Child>}} Question
 */

/** A trial of a long flood can take minutes. */
const patience = 600000;

/** Proxies refuse longer addresses, so more than this goes as a form. */
const longestQuery = 4000;

/** Parameters without the empty ones. @param {Record<string, string>} params */
export const filledIn = (params) => new URLSearchParams(Object.entries(params).filter(([, value]) => value));

/**
 * Asks the process in use. A nearer one would be given up before it had begun to answer.
 * @param {string} path @param {Record<string, string>} params @param {AbortSignal} signal @returns {Promise<any>}
 */
export async function askSlowly(path, params, signal) {
  const query = filledIn(params);
  const asForm = String(query).length > longestQuery;
  const { body } = await request(asForm ? path : `${path}?${query}`, patience, asForm ? { signal, method: 'POST', body: query } : { signal }, (size) => {
    if (size > maxJSON) throw tooLarge();
  }, server);
  if (!body.type.includes('json')) throw new Problem(0, unexplained(200));
  return JSON.parse(await body.text());
}

/**
 * The label, the window, and what weakens the label.
 * @param {{label: Label, from: string, to: string, watermark: string, subregions: Pick<Part, 'subregion' | 'label' | 'reason' | 'retired'>[]}} reply
 * @param {Child[]} sentences @param {Child} [buttons]
 */
export function verdict({ label, from, to, watermark, subregions }, sentences, buttons) {
  /** @param {Label} wanted @param {string} words */
  const trouble = (wanted, words) => {
    const parts = subregions.filter((p) => p.label === wanted);
    return parts.length > 0 && ` ${words} ${places(parts.map((p) => p.subregion))}${parts[0].reason ? `: ${parts[0].reason}` : ''}.`;
  };
  const excusing = subregions.filter((p) => p.retired > 0).map((p) => p.subregion);
  return html('div', { class: `verdict ${label}` },
    html('div', { class: 'line' }, badge(label), html('span', {}, `${count(subregions.length, 'subregion')}, ${spanText(from, to)}. Watermark ${dated(watermark)}.`), buttons),
    html('p', {}, ...sentences, trouble('unavailable', 'Nobody can vouch for'), trouble('suspect', 'There are signs of misbehaviour in'),
      excusing.length > 0 && ` Nothing was expected of retired sensors in ${places(excusing)}.`));
}

/** @param {string} name @param {[string, string][]} options each a value and its words */
export const choice = (name, options) => html('select', { name }, options.map(([value, words]) => html('option', { value }, words)));

export const kindChoice = () => choice('kind', [['pressure', 'pressure'], ['moisture', 'moisture']]);

/** A length of time to the minute, or to the second if it is short. @param {number} ms */
export function lengthText(ms) {
  const minutes = Math.round(ms / 60000);
  if (ms < 59500) return `${Math.round(ms / 1000)} s`;
  if (ms < 600000) return `${Math.floor(Math.round(ms / 1000) / 60)} min ${Math.round(ms / 1000) % 60} s`;
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}
