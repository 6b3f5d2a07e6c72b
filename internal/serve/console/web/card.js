// @ts-check
// One alarm: two lines that say what, where and how bad, and the rest a click away.
import { html } from './dom.js';
import { clock, dated, measure, places, unitOf, whereText } from './format.js';
import { contains, coreOf, kmText, lengthsOf, lengthText, middleOf, placesOf, subregionsAt } from './lengths.js';
import { age, now, status } from './link.js';
import { askAbout, openMap } from './navigate.js';
import { actionButton } from './operator.js';
import { endOf, situation, worstOf } from './situation.js';
import { mayActOn } from './view.js';

/** @import {Action, Alarm, KM, Peak} from './types.js' */

/** The tone and the title of each kind. A title begins with its sign. @type {Record<string, [string, string]>} */
export const kinds = {
  danger: ['danger', '▲ Danger'],
  misbehaviour: ['suspect', '! Misbehaviour'],
  'node-down': ['unavailable', '✕ Node down'],
  'control-down': ['unavailable', '✕ Replica down'],
  silence: ['gaps-explained', '≈ Silence'],
  clock: ['gaps-explained', '◷ Clock'],
  disk: ['gaps-explained', '▤ Disk'],
  certificate: ['gaps-explained', '▣ Certificate'],
  'instrument-limit': ['danger', '▲ Instrument limit'],
  'instrument-silent': ['gaps-explained', '≈ Instrument silent'],
};

/** The kinds that may stand until someone clears them, and what that does. @type {Record<string, string>} */
const clearing = {
  danger: 'Clear it once the place is known to be safe. It opens again if a rule is still met.',
  silence: 'Clear it once you know why the sensors are silent. They stay gaps in answers until they are retired.',
  misbehaviour: 'Clear it once the node has been dealt with. The evidence is kept.',
  disk: 'Clear it once the disk has been dealt with.',
};

/** A rate that is older than so many milliseconds is not given as the present one. */
const rateLasts = 180000;

/** @param {Alarm} alarm */
const placeOf = (alarm) => [...(alarm.subregions.length ? [places(alarm.subregions, 3)] : []), ...alarm.processes].join(' and ');

/** A danger or a silence is a length of levee. Any other trouble is a node's, a sensor's or a process's. @param {Alarm} alarm */
const isLength = ({ kind, km }) => !!km && (kind === 'danger' || kind === 'silence');

/** @param {Alarm} alarm */
export const shortPlace = (alarm) => (isLength(alarm) ? placesOf(alarm).text : placeOf(alarm));

/** @param {Peak} peak */
const peakValue = (peak) => `Peak ${measure(peak.value, unitOf(peak.kind))}${peak.by_band ? ' or beyond' : ''}`;

/** @param {Peak} peak */
export const peakText = (peak) => `${peakValue(peak)} at ${clock(peak.time)}, sensor ${peak.sensor}, ${whereText(peak)}.`;

/** When the danger was, if it was found only afterwards. Later readings may be missing still, so it is never called over. @param {Alarm} alarm */
export const lateText = (alarm) => alarm.late && alarm.during &&
  `Found late: danger from ${dated(alarm.during.from)} to ${dated(alarm.during.to)} UTC${endOf(alarm) ? '' : ', and it stands now'}. `;

/** The alarm's rate, if it is rising now. @param {Alarm} alarm */
const riseOf = ({ rate }) => (rate?.direction === 'rising' && now() - Date.parse(rate.to) < rateLasts ? rate : undefined);

/** Asks for what raised an alarm, with the trend of the place that its rate is of. @param {Alarm} alarm @param {KM} [length] by default all of it */
function askAboutAlarm(alarm, length) {
  const [{ kind, peak, rate, during, opened }, end] = [alarm, endOf(alarm)];
  const km = length ?? (kind === 'danger' ? alarm.km : undefined);
  const withinLimit = peak && (peak.kind !== 'pressure' || peak.low || peak.value <= (status.limits.pressure.high ?? Infinity));
  askAbout(length ? subregionsAt(length) : alarm.subregions, {
    ...(withinLimit ? { kind: peak.kind, above: '' } : null),
    ...(km ? { km: `${km.from}-${km.to}` } : null),
    ...(rate && km && contains(km, middleOf(rate.km)) ? { trend: `${rate.km.from}-${rate.km.to}` } : null),
    ...(end || during ? { last: '', from: new Date(Math.min(...[opened, during?.from ?? opened].map(Date.parse)) - 300000).toISOString(), to: end ?? '' } : null),
  });
}

/** The alarm's rate, if it is rising in the length that its title names. @param {Alarm} alarm */
function ownRiseOf(alarm) {
  const rise = riseOf(alarm);
  return rise && !placesOf(alarm).others.some((km) => contains(km, middleOf(rise.km))) ? rise : undefined;
}

/** Names the lengths that an alarm's title only counts. @param {Alarm} alarm */
export function othersText(alarm) {
  const [{ others }, rise] = [placesOf(alarm), riseOf(alarm)];
  return others.length > 0 && `Also at ${others.map((km) => `${lengthText(km)}${rise && contains(km, middleOf(rise.km)) ? ' (rising)' : ''}`).join('; ')}.`;
}

/** The length that an alarm's second line is about: from around its peak to where it is rising. @param {Alarm} alarm */
function focusOf(alarm) {
  const [core, rising] = [coreOf(alarm), ownRiseOf(alarm)?.km];
  return core && rising ? { from: Math.min(core.from, rising.from), to: Math.max(core.to, rising.to) } : core;
}

/** Opens the subregion in which the alarm is rising, or else that in which it is worst. @param {Alarm} alarm */
function showSubregion(alarm) {
  const rising = ownRiseOf(alarm);
  const subregion = rising ? Math.floor((1000 * middleOf(rising.km)) / status.length) : worstOf(alarm);
  const peak = alarm.peak?.subregion === subregion ? alarm.peak : undefined;
  openMap(subregion, peak?.sensor, peak?.km);
}

/** Leads to the readings of each length that the button beside the two lines leaves out. @param {Alarm} alarm */
function lengthButtons(alarm) {
  const [lengths, focus] = [lengthsOf(alarm), focusOf(alarm)];
  return (lengths.length > 1 || (!!focus && kmText(focus) !== kmText(lengths[0]))) && html('p', { class: 'line' }, 'Readings at',
    lengths.map((km) => html('button', { class: 'plain', 'data-key': `length ${km.from}`, onclick: () => askAboutAlarm(alarm, km) }, lengthText(km))));
}

/** @param {Alarm} alarm */
const historyOf = ({ id, history = [], peak }) => history.length > 1 && html('details', { 'data-key': `history-${id}` }, html('summary', {}, 'History'),
  history.map((s) => html('p', {}, html('small', {}, clock(s.at)), s.level ? ` ${s.level} in ${s.subregions}, peak ${measure(s.peak, unitOf(peak?.kind ?? null))}` : ' over')));

/** @param {Action} ack */
const acknowledgement = (ack) => html('p', { class: 'note', title: `${dated(ack.at)} UTC` },
  'Acknowledged by ', html('bdi', {}, ack.by), ' ', html('q', {}, html('bdi', { class: 'words' }, ack.comment)));

/** The second line. @param {Alarm} alarm */
function gist(alarm) {
  const { acknowledged: seen, acknowledgements, closed, peak } = alarm;
  const { protects } = placesOf(alarm);
  const again = !seen && acknowledgements.length > 0;
  const news = [peak && `${peakValue(peak)}${ownRiseOf(alarm) ? ', rising' : ''}`, protects.length > 0 && `protects ${protects.join(' and ')}`,
    again && alarm.why, othersText(alarm), !peak && alarm.reason];
  return html('p', { class: 'gist' },
    !seen && html('b', { class: 'new' }, again ? 'Asked again' : 'New'),
    html('span', { class: 'quiet' }, seen && '✓ ', closed && 'closed ', age(closed ?? (again ? alarm.raised : alarm.opened)), ' '),
    news.filter(Boolean).join(' · '));
}

/** @param {Alarm} alarm */
function rest(alarm) {
  const { proven, suspects, location, km } = alarm;
  const others = (suspects ?? []).filter((s) => !proven?.includes(s));
  const recovered = alarm.affected.filter((s) => !alarm.subregions.includes(s));
  const where = [alarm.district, ...(alarm.stretches ?? []), placeOf(alarm), km && kmText(km), location && !location.made_up && `at ${location.lat}, ${location.lon}`];
  return [
    html('p', {}, html('b', {}, where.filter(Boolean).join(', ')), alarm.protects && `. It protects ${alarm.protects.join(' and ')}.`),
    alarm.late && html('p', {}, html('b', {}, lateText(alarm))),
    html('p', {}, [alarm.reason, alarm.detail].filter(Boolean).join(' ')),
    alarm.peak && html('p', {}, peakText(alarm.peak)),
    lengthButtons(alarm),
    historyOf(alarm),
    recovered.length > 0 && html('p', { class: 'quiet' }, `Recovered: ${places(recovered)}.`),
    !!proven?.length && html('p', {}, html('b', {}, 'Proven by signatures: '), proven.join(', ')),
    others.length > 0 && html('p', {}, html('b', {}, 'Suspects: '), others.map((s) => (alarm.weights?.[s] ? `${s} (${Math.round(100 * alarm.weights[s])}%)` : s)).join(', ')),
    ...alarm.acknowledgements.map(acknowledgement),
    !alarm.acknowledged && alarm.acknowledgements.length > 0 && html('p', { class: 'why' }, html('b', {}, 'Since then: '), alarm.why ?? 'It has spread or grown.'),
    html('p', { class: 'line' }, html('small', {}, `Alarm ${alarm.id}, opened ${dated(alarm.opened)} UTC`),
      alarm.subregions.length > 0 && html('button', { 'data-key': 'map', onclick: () => showSubregion(alarm) }, 'Its sensors')),
  ];
}

/** @param {Alarm} alarm @param {string} verb */
const pathOf = (alarm, verb) => `v1/alarms/${encodeURIComponent(alarm.id)}/${verb}`;

/** An alarm may grow while the dialog is open, and the action is to cover only what was on the page. @param {Alarm} alarm */
const shownOf = ({ raised, affected, asks }) => ({ shown: { raised, affected, asks } });

/** The trouble of a process belongs to no district. @param {Alarm} alarm */
const isOurs = (alarm) => mayActOn(alarm.processes.length ? [] : alarm.subregions);

/** @param {Alarm} alarm */
const titleOf = (alarm) => `${(kinds[alarm.kind] ?? ['', alarm.kind])[1]}${alarm.level ? ` (${alarm.level}${alarm.late ? ', late' : ''})` : ''}${isLength(alarm) || alarm.subregions.length === 0 ? ':' : ' in'} ${shortPlace(alarm)}`;

/** One button for those of some alarms that wait, if there are several. Its dialog lists them. @param {Alarm[]} alarms */
export function acknowledgeAll(alarms) {
  const waiting = alarms.filter((alarm) => !alarm.acknowledged && isOurs(alarm));
  const effect = `This records that you have seen each of these. Each asks again if it spreads or grows.\n\n${waiting.map(titleOf).join('\n')}`;
  return waiting.length > 1 && actionButton(`Acknowledge ${waiting.length}`, 'alarms', effect, waiting.map((alarm) => pathOf(alarm, 'ack')), waiting.map(shownOf));
}

/** @param {Alarm} alarm */
export function card(alarm) {
  const { id, acknowledged: seen, closed } = alarm;
  const [subject, unfolded] = [`the ${alarm.kind} alarm in ${placeOf(alarm)}`, situation.unfolded.has(id)];
  const fate = closed ? 'has closed' : endOf(alarm) ? 'then closes' : 'stays open, and asks again if it spreads or grows';
  const toggle = () => {
    if (!situation.unfolded.delete(id)) situation.unfolded.add(id);
    dispatchEvent(new Event('unfolded'));
    // The card that was pressed may be the one on the map, which has no room for the rest.
    document.querySelector(`#alarms [data-key="${CSS.escape(id)}"]`)?.scrollIntoView({ block: 'nearest' });
  };
  return html('article', { class: `alarm ${kinds[alarm.kind]?.[0] ?? ''} ${alarm.level ?? ''}${seen ? ' seen' : ''}`, 'data-kind': alarm.kind, 'data-key': id },
    html('button', { class: 'lines', 'data-key': 'unfold', 'aria-expanded': String(unfolded), onclick: toggle }, html('b', { class: 'title' }, titleOf(alarm)), gist(alarm)),
    html('div', { class: 'acts' },
      alarm.subregions.length > 0 && html('button', { 'data-key': 'readings', onclick: () => askAboutAlarm(alarm, focusOf(alarm)) }, 'Readings'),
      isOurs(alarm) && [
        !seen && actionButton('Acknowledge', subject, `This records that you have seen it. It ${fate}.`, [pathOf(alarm, 'ack')], [shownOf(alarm)]),
        seen && !closed && alarm.kind in clearing && actionButton('Clear', subject, clearing[alarm.kind], [pathOf(alarm, 'clear')], [shownOf(alarm)]),
      ]),
    unfolded && html('div', { class: 'rest', 'data-key': 'rest' }, rest(alarm)));
}
