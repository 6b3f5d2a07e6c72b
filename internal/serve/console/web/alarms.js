// @ts-check
// Alarms, those that need someone first.
import { get, poll } from './api.js';
import { byId, focusOn, html, reveal, update } from './dom.js';
import { clock, count, coverage, dated, doubtOf, measure, none, places, unitOf, whereText } from './format.js';
import { age, status } from './link.js';
import { askAbout, openMap } from './navigate.js';
import { actionButton, showFailure } from './operator.js';
import { descending, endOf, gravity, situation, worstOf } from './situation.js';

/** @import {Action, Alarm, Coverage, Paged, Peak} from './types.js' */

/** @type {Record<string, [string, string]>} */
const kinds = {
  danger: ['danger', '▲ Danger'],
  misbehaviour: ['suspect', '! Misbehaviour'],
  'node-down': ['unavailable', '✕ Node down'],
  'control-down': ['unavailable', '✕ Replica down'],
  silence: ['gaps-explained', '≈ Silence'],
  clock: ['gaps-explained', '◷ Clock'],
  disk: ['gaps-explained', '▤ Disk'],
  certificate: ['gaps-explained', '▣ Certificate'],
};

/** The kinds that may stand until someone clears them, and what that does. @type {Record<string, string>} */
const clearing = {
  danger: 'Clear it once the place is known to be safe. It opens again if a rule is still met.',
  silence: 'Clear it once you know why the sensors are silent. They stay gaps in answers until they are retired.',
  misbehaviour: 'Clear it once the node has been dealt with. The evidence is kept.',
  disk: 'Clear it once the disk has been dealt with.',
};

const closedShown = 20;

/** @param {Alarm} alarm */
const placeOf = (alarm) => [...(alarm.subregions.length ? [places(alarm.subregions)] : []), ...alarm.processes].join(' and ');

/** Where to send a patrol, if more is known than the subregions. @param {Alarm} alarm */
export const stretchOf = ({ stretches = [], partly_in = [], km }) =>
  [...stretches.map((name) => (partly_in.includes(name) ? `partly ${name}` : name)), ...(km ? [`km ${km.from} to ${km.to}`] : [])].join(', ');

/** @param {Peak} peak */
export const peakText = (peak) => `Peak ${measure(peak.value, unitOf(peak.kind))}${peak.by_band ? ' or beyond' : ''} at ${clock(peak.time)}, sensor ${peak.sensor}, ${whereText(peak)}.`;

/** When the danger was, if it was found only afterwards. Later readings may be missing still, so it is never called over. @param {Alarm} alarm */
export const lateText = (alarm) => alarm.late && alarm.during &&
  `Found late: danger from ${dated(alarm.during.from)} to ${dated(alarm.during.to)} UTC${endOf(alarm) ? '' : ', and it stands now'}. `;

/** The query that shows what raised an alarm, where it did. @param {Alarm} alarm @returns {Record<string, string>} */
function readingsOf(alarm) {
  const [{ kind, peak, km, during, opened }, end] = [alarm, endOf(alarm)];
  const withinLimit = peak && (peak.kind !== 'pressure' || peak.low || peak.value <= (status.limits.pressure.high ?? Infinity));
  return {
    ...(withinLimit ? { kind: peak.kind, above: '' } : null),
    ...(km && kind === 'danger' ? { km: `${km.from}-${km.to}` } : null),
    ...(end || during ? { last: '', from: new Date(Math.min(...[opened, during?.from ?? opened].map(Date.parse)) - 300000).toISOString(), to: end ?? '' } : null),
  };
}

/** @param {Alarm} alarm */
function showOnMap(alarm) {
  const subregion = worstOf(alarm);
  const peak = alarm.peak?.subregion === subregion ? alarm.peak : undefined;
  openMap(subregion, peak?.sensor, peak?.km);
}

/** @param {Alarm} alarm */
const historyOf = ({ id, history = [], peak }) => history.length > 1 && html('details', { id: `history-${id}` }, html('summary', {}, 'History'),
  history.map((s) => html('p', {}, html('small', {}, clock(s.at)), s.level ? ` ${s.level} in ${s.subregions}, peak ${measure(s.peak, unitOf(peak?.kind ?? null))}` : ' over')));

/** @param {Alarm[] | null} open */
function setDangers(open, doubt = '') {
  situation.doubt = doubt;
  situation.dangers = open?.filter((a) => a.kind === 'danger').sort(descending(gravity)) ?? null;
  dispatchEvent(new Event('dangers'));
}

/** @param {Action} ack */
const acknowledgement = (ack) => html('p', { class: 'note', title: `${dated(ack.at)} UTC` },
  'Acknowledged by ', html('bdi', {}, ack.by), ' ', html('q', {}, html('bdi', { class: 'words' }, ack.comment)));

/** @param {Alarm} alarm */
function card(alarm) {
  const [tone, title] = kinds[alarm.kind] ?? ['', alarm.kind];
  const { acknowledged: seen, closed, raised, affected, asks } = alarm;
  const proven = alarm.proven ?? [];
  const suspects = (alarm.suspects ?? []).filter((s) => !proven.includes(s));
  const recovered = affected.filter((s) => !alarm.subregions.includes(s));
  const path = `v1/alarms/${encodeURIComponent(alarm.id)}`;
  const subject = `the ${alarm.kind} alarm in ${placeOf(alarm)}`;
  const shown = { shown: { raised, affected, asks } }; // the alarm may grow while the dialog is open
  return html('article', { class: `alarm ${tone}${seen ? ' seen' : ''}`, 'data-kind': alarm.kind, 'data-key': alarm.id },
    html('div', { class: 'line' },
      html('h3', {}, `${title}${alarm.level ? ` (${alarm.level}${alarm.late ? ', late' : ''})` : ''} in ${placeOf(alarm)}`),
      html('small', { title: `Alarm ${alarm.id}, opened ${dated(alarm.opened)} UTC` }, closed ? 'closed ' : '', age(closed ?? alarm.opened), ' ago')),
    stretchOf(alarm) !== '' && html('p', {}, html('b', {}, stretchOf(alarm))),
    alarm.late && html('p', {}, html('b', {}, lateText(alarm))),
    html('p', {}, [alarm.reason, alarm.detail].filter(Boolean).join(' ')),
    alarm.peak && html('p', {}, peakText(alarm.peak)),
    historyOf(alarm),
    recovered.length > 0 && html('p', { class: 'quiet' }, `Recovered: ${places(recovered)}.`),
    proven.length > 0 && html('p', {}, html('b', {}, 'Proven by signatures: '), proven.join(', ')),
    suspects.length > 0 && html('p', {}, html('b', {}, 'Suspects: '), suspects.map((s) => (alarm.weights?.[s] ? `${s} (${Math.round(100 * alarm.weights[s])}%)` : s)).join(', ')),
    alarm.acknowledgements.map(acknowledgement),
    !seen && alarm.acknowledgements.length > 0 && html('p', { class: 'why' }, html('b', {}, 'Since then: '), alarm.why ?? 'It has spread or grown.'),
    html('div', { class: 'buttons' },
      !seen && html('b', { class: 'new' }, alarm.acknowledgements.length ? ['Asked again ', age(raised), ' ago'] : 'New'),
      alarm.subregions.length > 0 && [
        html('button', { 'data-key': 'map', onclick: () => showOnMap(alarm) }, 'Map'),
        html('button', { 'data-key': 'readings', onclick: () => askAbout(alarm.subregions, readingsOf(alarm)) }, 'Readings'),
      ],
      !seen && actionButton('Acknowledge', subject, `This records that you have seen it. It ${closed ? 'has closed' : endOf(alarm) ? 'then closes' : 'stays open, and asks again if it spreads or grows'}.`, [`${path}/ack`], shown),
      seen && !closed && alarm.kind in clearing && actionButton('Clear', subject, clearing[alarm.kind], [`${path}/clear`], shown)));
}

export function watchAlarms() {
  byId('unseen').addEventListener('click', () => {
    const first = byId('alarms').querySelector('article:not(.seen)') ?? byId('alarms');
    reveal(first);
    focusOn(first.querySelector('[data-key=Acknowledge]') ?? first);
  });
  poll(1000, async () => {
    /** @type {{alarms: Alarm[]} & Coverage & Paged} */
    const list = await get('v1/alarms', { limit: String(closedShown) });
    const alarms = list.alarms.toSorted(descending((a) => [Number(!a.acknowledged), ...gravity(a), Date.parse(a.raised)]));
    const [open, closed] = [alarms.filter((a) => !a.closed), alarms.filter((a) => a.closed)];
    setDangers(open, doubtOf(list));
    const unseen = closed.filter((a) => !a.acknowledged).length + (list.more?.unacknowledged ?? 0);
    const waiting = open.filter((a) => !a.acknowledged).length;
    byId('unseen').hidden = waiting === 0;
    byId('unseen').textContent = `${count(waiting, 'alarm')} to acknowledge`;
    update(byId('alarms'), list, () => [
      coverage(list),
      open.length ? open.map(card) : none(list, 'No alarm is open.'),
      closed.length > 0 && html('details', { id: 'closed-alarms' },
        html('summary', {}, count(closed.length + (list.more?.alarms ?? 0), 'closed alarm'), unseen > 0 && `, ${unseen} never acknowledged`),
        closed.map(card),
        list.more && html('p', { class: 'quiet' }, 'For the rest, see ', html('code', {}, 'levee alarms'))),
    ]);
  }, (error) => {
    setDangers(null);
    showFailure('alarms')(error);
  });
}
