// @ts-check
// The answers that are kept with actions.
import { go } from './address.js';
import { get } from './api.js';
import { byId, html } from './dom.js';
import { download } from './download.js';
import { dated } from './format.js';
import { entriesText, questionText } from './shown.js';

/** @import {Action, Answer, Kept} from './types.js' */

/** The most ids in one request. */
const idsAsked = 200;

/** @type {Map<string, Kept>} */
export const known = new Map();

/** Asks about those that may yet change. A failure only leaves them undescribed, since the log matters more. @param {string[]} ids @param {() => void} show */
export async function describeKept(ids, show, again = true) {
  const unsettled = ids.filter((id) => !['whole', 'cut'].includes(known.get(id)?.state ?? ''));
  while (unsettled.length > 0) {
    /** @type {{kept: Kept[]}} */
    const list = await get('v1/kept', { ids: unsettled.splice(-idsAsked).join() }).catch(() => ({ kept: [] }));
    for (const k of list.kept) known.set(k.id, k);
  }
  show();
  const taking = ids.filter((id) => known.get(id)?.state === 'taking');
  if (!again || taking.length === 0) return;
  await new Promise((resolve) => setTimeout(resolve, 1000));
  await describeKept(taking, show, false);
}

/** What the file lacks. @param {Kept} k */
function lackText({ state, reason, left_out: left }) {
  if (state === 'summary') return ' Only this summary is at hand.';
  return left ? ` Cut ${reason ? 'under load' : 'to fit'}: the file lacks ${entriesText(left)}.` : '';
}

/** @param {Kept} k */
function inWords(k) {
  if (k.state === 'taking') return 'The answer is being taken.';
  const about = k.query ? `About ${questionText(k.query)}. ` : '';
  const shown = k.shown && `${k.shown.label}, ${entriesText(k.shown.had)}`;
  if (!k.had) return `${about}${shown ? `Shown then: ${shown}. ` : ''}${k.late ? 'Only a late summary' : 'No answer'} is kept: ${k.reason}.`;
  const signed = `${k.label}, ${entriesText(k.had)}`;
  if (k.served) return `${about}As served at ${dated(k.taken ?? '')}: ${signed}.${lackText(k)} `;
  if (!shown) return `${about}Known then: ${signed}.${lackText(k)} `;
  const likeness = shown === signed ? 'may differ in all but this' : 'differs';
  return `${about}Shown then: ${shown}. The signed answer, asked for again at ${dated(k.taken ?? '')}, ${likeness}: ${signed}.${lackText(k)} `;
}

/** Fetches a kept answer, with its query and the words that say what it is and lacks. @param {string} id */
export async function keptAnswer(id) {
  /** @type {[Answer, {kept: Kept[]}]} */
  const [answer, { kept: [k] }] = await Promise.all([get(`v1/kept/${encodeURIComponent(id)}`, {}, 30000), get('v1/kept', { ids: id })]);
  return { answer, query: new URLSearchParams(k.query), account: inWords(k) };
}

/** @param {string} id */
function open(id) {
  go({ kept: id, live: '', follow: '', trend: '' });
  dispatchEvent(new Event('show-query'));
}

/** What was known at an action, if an answer was to be kept. @param {Action} a */
export function keptLine({ kept: id }) {
  if (!id) return false;
  const k = known.get(id);
  const save = () => download(`v1/kept/${id}`, `${id}.json`, byId('report-progress'));
  return html('small', { class: 'kept', title: k?.query ?? false }, k ? inWords(k) : 'Its kept answer has yet to be looked up.',
    !!k?.had && html('button', { 'aria-label': `Save the signed answer ${id}`, 'data-key': id, onclick: save }, 'Save'), ' ',
    !!k?.had && html('button', { 'aria-label': `Open the kept answer ${id}`, 'data-key': 'open', onclick: () => open(id) }, 'Open'));
}
