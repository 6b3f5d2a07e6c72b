// @ts-check
// What stands behind one gap: the witnesses, the challenges and the signed replies.
import { get, messageOf } from './api.js';
import { byId, fill, focusOn, html } from './dom.js';
import { bandText, clock, count, dated } from './format.js';

/** @import {Evidence, Gap, Reply} from './types.js' */

/** @param {string} title @param {string} base64 */
const signedBytes = (title, base64) => html('details', {}, html('summary', {}, title), html('code', { class: 'bytes' }, base64));

/** @param {Reply} reply */
const exchange = (reply) => html('div', { class: 'exchange' },
  html('p', {}, html('b', {}, reply.challenge ? 'Challenge' : 'Audit'), ` to storage ${reply.node}: its readings from ${clock(reply.from)} to ${clock(reply.to)}.`),
  html('p', {}, html('b', {}, 'Reply'), `: a signed list of ${count(reply.rows, 'row')}, without this reading.`),
  signedBytes(`The signed statement, of incarnation ${reply.incarnation}`, reply.signed));

/** @param {Evidence} evidence */
const findings = ({ witnesses, replies, batch }) => [
  html('h3', {}, 'Witnesses'),
  html('p', {}, witnesses?.length ? `${count(witnesses.length, 'sensor')} carried its digest to storage: ${witnesses.join(', ')}.` : 'No witness record of it is held.'),
  batch ? html('div', {},
    html('h3', {}, 'What the primary signed for'),
    html('p', {}, 'The reading is in a batch that its primary signed. With a reply that lacks it, that is proof of withholding.'),
    signedBytes('The signed batch', batch)) : null,
  html('h3', {}, 'Challenges and replies'),
  html('div', {}, replies?.length ? replies.map(exchange) : html('p', {}, 'No storage node has signed a statement about it.')),
];

/** The findings about the gap's own version of the slot. @param {Gap} gap @param {Evidence} evidence */
function findingsAbout(gap, evidence) {
  const versions = [evidence, ...evidence.others ?? []];
  const own = versions.find((v) => v.subregion === gap.subregion && String(v.band) === String(gap.band) && v.value === gap.value);
  return [
    versions.length > 1 && html('p', {}, `The sensor gave ${versions.length} versions of this reading that are missing or withheld. Each has its own evidence.`),
    ...findings(own ?? { subregion: gap.subregion, witnesses: [], replies: [] }),
  ];
}

/** @param {Gap} gap @param {string} unit */
function measured(gap, unit) {
  if (gap.value === undefined) return gap.band ? `It measured ${bandText(gap.band, unit)}.` : 'What it measured is unknown.';
  const where = gap.out_of_range || !gap.recovered ? 'It is outside the range asked for, so it is not among the rows.' : 'It is among the rows.';
  return `The reading was recovered: ${gap.value.toFixed(1)} ${unit}. ${where}`;
}

// The browser gives the focus back to the button that opened the dialog, unless a renewal has taken that away.
byId('evidence').addEventListener('close', () => document.activeElement === document.body && focusOn(byId('doubts')));

/** @param {Gap} gap @param {string} unit */
export async function openEvidence(gap, unit) {
  const found = html('div', {}, 'Fetching the evidence…');
  const when = gap.from === gap.to ? `at ${dated(gap.from)}` : `from ${dated(gap.from)} to ${dated(gap.to)}`;
  fill(byId('evidence-body'),
    html('h2', {}, `Sensor ${gap.sensor} in subregion ${gap.subregion}, ${when} UTC`),
    html('p', {}, html('b', {}, gap.cause), `: ${gap.reason}`),
    html('p', {}, measured(gap, unit)),
    found);
  byId('evidence', HTMLDialogElement).showModal();
  try {
    fill(found, findingsAbout(gap, await get('v1/evidence', { sensor: String(gap.sensor), subregion: String(gap.subregion), time: gap.from })));
  } catch (error) {
    fill(found, html('p', { class: 'error' }, `No evidence could be fetched: ${messageOf(error)}`));
  }
}
