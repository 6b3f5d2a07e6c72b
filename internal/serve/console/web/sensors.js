// @ts-check
// Silent sensors, by where they were last heard, and the lone ones that are only for maintenance.
import { byId, html, update } from './dom.js';
import { count, coverage, none, stateOf } from './format.js';
import { age } from './link.js';
import { followButton, openMap } from './navigate.js';
import { actionButton, showFailure } from './operator.js';
import { table } from './table.js';
import { emptyOnLeaving, mayActOn, pollView, view } from './view.js';

/** @import {Coverage, Sensor} from './types.js' */

const groupsShown = 30;

/** @param {Sensor[]} sensors */
const subjectOf = (sensors) => (sensors.length === 1 ? `sensor ${sensors[0].sensor}` : count(sensors.length, 'sensor'));

/** @param {Sensor[]} sensors */
const retire = (sensors) => mayActOn(sensors.map((s) => s.home)) && actionButton('Retire', subjectOf(sensors),
  `${sensors.some((s) => s.unheard) ? 'This one is only unheard, and may well be working: retire it only if you know that it is dead. ' : ''}` +
  'A retired sensor owes no readings from now on; those it has missed stay gaps. Drowned sensors can mean a breach: look first. Any sign of life makes the excuse void.',
  sensors.map((s) => `v1/sensors/${s.sensor}/retire`));

/** @param {Sensor} sensor */
const enroll = (sensor) => mayActOn([sensor.home]) && actionButton('Enroll', subjectOf([sensor]),
  'It will owe a reading every period, and be listed as silent until it reports.', [`v1/sensors/${sensor.sensor}/enroll`]);

/** @type {Record<string, (sensor: Sensor) => import('./dom.js').Child>} */
const columns = {
  Sensor: (s) => followButton(s.sensor, s.subregion),
  Kind: (s) => s.kind,
  'Last heard': (s) => (s.last_heard ? [age(s.last_heard), ' ago'] : 'unknown'),
  '': (s) => [s.unheard && html('span', { class: 'quiet' }, 'unheard '), s.state === 'silent' ? retire([s]) : enroll(s)],
};

/** @param {Sensor[]} sensors */
export const sensorTable = (sensors) => table(sensors, { Sensor: columns.Sensor, State: (s) => html('span', { class: `state ${s.state}` }, stateOf(s)), ...columns });

/** Only those that would be heard if they lived can be retired together. @param {[number, Sensor[]]} group */
function groupOf([subregion, sensors]) {
  const audible = sensors.filter((s) => !s.unheard);
  const unheard = sensors.length - audible.length;
  return html('details', { id: `silent-${subregion}` },
    html('summary', {}, html('b', {}, `Subregion ${subregion}`), `: ${count(sensors.length, 'sensor')}`, unheard > 0 && `, ${audible.length ? unheard : 'all'} unheard`),
    html('div', { class: 'buttons' },
      html('button', { onclick: () => openMap(subregion) }, 'Map'),
      audible.length > 1 && [html('span', { class: 'quiet' }, `${unheard ? 'The other' : 'All'} ${audible.length}:`), retire(audible)]),
    table(sensors, columns));
}

/** @param {Sensor[]} sensors */
export const unheardNote = (sensors) => sensors.some((s) => s.unheard) &&
  html('p', {}, 'Unheard sensors may well be working: a storage node near them is out, or was until lately.');

/** Polls a list of sensors. In a surge, that of a wide view would have a third of a million. @param {string} id @param {Parameters<typeof pollView>[1]} step */
function watchList(id, step) {
  emptyOnLeaving(id);
  const decline = async () => update(byId(id), 'wide', () => html('p', { class: 'quiet' }, 'Choose a smaller part of the levee for its sensors.'));
  pollView(10000, (get) => (view.wide ? decline() : step(get)), showFailure(id));
}

export function watchSilent() {
  watchList('silent', async (get) => {
    /** @type {{sensors: Sensor[]} & Coverage} */
    const list = await get('v1/sensors', { state: 'silent' });
    const groups = [...Map.groupBy(list.sensors, (s) => s.subregion)].sort((a, b) => b[1].length - a[1].length || a[0] - b[0]);
    update(byId('silent'), list, () => [
      coverage(list),
      unheardNote(list.sensors),
      groups.length ? groups.slice(0, groupsShown).map(groupOf) : none(list, 'No sensor is silent.'),
      groups.length > groupsShown &&
        html('p', { class: 'quiet' }, `And ${count(groups.length - groupsShown, 'more subregion')}: see `, html('code', {}, 'levee sensors')),
    ]);
  });
}

export function watchMaintenance() {
  watchList('maintenance', async (get) => {
    /** @type {{sensors: Sensor[]} & Coverage} */
    const list = await get('v1/maintenance');
    const longestFirst = list.sensors.toSorted((a, b) => (a.last_heard ?? '').localeCompare(b.last_heard ?? ''));
    update(byId('maintenance'), list, () => [
      coverage(list),
      unheardNote(list.sensors),
      list.sensors.length === 0 ? none(list, 'No sensor needs a visit.') : html('details', { id: 'lone-sensors' },
        html('summary', {}, count(list.sensors.length, 'lone silent sensor'), ', with no alarm'),
        table(longestFirst, { Subregion: (s) => s.subregion, ...columns })),
    ]);
  });
}
