// @ts-check
// Alarms, those that need someone first.
import { get, poll } from './api.js';
import { byId, html, update } from './dom.js';
import { count, coverage, dated, places } from './format.js';
import { age } from './link.js';
import { actionButton, showFailure } from './operator.js';
import { askAbout } from './query.js';

/** @import {Action, Alarm} from './types.js' */

/** @type {Record<string, [string, string]>} */
const kinds = {
  misbehaviour: ['suspect', '! Misbehaviour'],
  'node-down': ['unavailable', '✕ Node down'],
  'control-down': ['unavailable', '✕ Replica down'],
  silence: ['gaps-explained', '≈ Silence'],
  clock: ['gaps-explained', '◷ Clock'],
  disk: ['gaps-explained', '▤ Disk'],
};

const closedShown = 20;

/** @param {Alarm} alarm */
const placeOf = (alarm) => [...(alarm.subregions.length ? [places(alarm.subregions)] : []), ...alarm.processes].join(' and ');

/** @param {Action} ack */
const acknowledgement = (ack) => html('p', { class: 'note', title: `${dated(ack.at)} UTC` },
  'Acknowledged by ', html('bdi', {}, ack.by), ' ', html('q', {}, html('bdi', {}, ack.comment)));

/** @param {Alarm} alarm */
function card(alarm) {
  const [tone, title] = kinds[alarm.kind] ?? ['', alarm.kind];
  const { acknowledged: seen, closed, raised, affected } = alarm;
  const proven = alarm.proven ?? [];
  const suspects = (alarm.suspects ?? []).filter((s) => !proven.includes(s));
  const recovered = affected.filter((s) => !alarm.subregions.includes(s));
  const path = `v1/alarms/${encodeURIComponent(alarm.id)}`;
  const subject = `the alarm in ${placeOf(alarm)}`;
  const shown = { shown: { raised, affected } }; // the alarm may grow while the dialog is open
  return html('article', { class: `alarm ${tone}${seen ? ' seen' : ''}`, 'data-kind': alarm.kind },
    html('div', { class: 'line' },
      html('h3', {}, `${title} in ${placeOf(alarm)}`),
      html('small', { title: `Alarm ${alarm.id}, opened ${dated(alarm.opened)} UTC` }, closed ? 'closed ' : '', age(closed ?? alarm.opened), ' ago')),
    html('p', {}, alarm.reason),
    recovered.length > 0 && html('p', { class: 'quiet' }, `Recovered: ${places(recovered)}.`),
    proven.length > 0 && html('p', {}, html('b', {}, 'Proven by signatures: '), proven.join(', ')),
    suspects.length > 0 && html('p', {}, html('b', {}, 'Suspects: '), suspects.join(', ')),
    alarm.acknowledgements.map(acknowledgement),
    html('div', { class: 'buttons' },
      !seen && html('b', { class: 'new' }, alarm.acknowledgements.length ? ['Worse since then, ', age(raised), ' ago'] : 'New'),
      alarm.subregions.length > 0 && html('button', { onclick: () => askAbout(alarm.subregions) }, 'Readings'),
      !seen && actionButton('Acknowledge', subject, 'This records that you have seen it. It stays open, and asks again if it spreads or grows.', [`${path}/ack`], shown),
      seen && !closed && alarm.kind === 'misbehaviour' &&
        actionButton('Clear', subject, 'Clear it once the node has been dealt with. The evidence is kept.', [`${path}/clear`], shown)));
}

export function watchAlarms() {
  byId('unseen').addEventListener('click', () => byId('alarms').scrollIntoView());
  poll(2000, async () => {
    /** @type {{alarms: Alarm[], unreachable?: number[]}} */
    const list = await get('v1/alarms');
    const alarms = list.alarms.toSorted((a, b) => Number(!!a.acknowledged) - Number(!!b.acknowledged) || b.raised.localeCompare(a.raised));
    const [open, closed] = [alarms.filter((a) => !a.closed), alarms.filter((a) => a.closed)];
    const unseen = closed.filter((a) => !a.acknowledged).length;
    const waiting = open.filter((a) => !a.acknowledged).length;
    byId('unseen').hidden = waiting === 0;
    byId('unseen').textContent = `${count(waiting, 'alarm')} to acknowledge`;
    update(byId('alarms'), list, () => [
      coverage(list),
      open.length ? open.map(card) : html('p', { class: 'quiet' }, 'No alarm is open.'),
      closed.length > 0 && html('details', { id: 'closed-alarms' },
        html('summary', {}, count(closed.length, 'closed alarm'), unseen > 0 && `, ${unseen} never acknowledged`),
        closed.slice(0, closedShown).map(card),
        closed.length > closedShown && html('p', { class: 'quiet' }, 'For the rest, see ', html('code', {}, 'levee alarms'))),
    ]);
  }, showFailure('alarms'));
}
