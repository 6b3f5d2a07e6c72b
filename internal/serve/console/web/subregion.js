// @ts-check
// One subregion: its storage node, the map of its sensors, and its trend.
import { follow, go, params } from './address.js';
import { get, messageOf, poll, refresh } from './api.js';
import { byId, fill, focusOn, html, patch, reveal, update } from './dom.js';
import { count, coverage, runs, stateOf } from './format.js';
import { now, status } from './link.js';
import { drawMap } from './map.js';
import { askAbout } from './navigate.js';
import { sensorTable, unheardNote } from './sensors.js';
import { stepFor, trendIn } from './trend.js';
import { names } from './view.js';

/** @import {Answer, Coverage, RadioMap, Sensor, Status} from './types.js' */

/** Sensors are listed by their first subregion, and roam. This many on each side are searched. */
const reach = 2;

const [heading, facts, map, trend, idle] = [html('div', { class: 'line' }), html('div'), html('div', { id: 'map' }), html('div', { id: 'local-trend' }), html('div')];

const gauge = html('div', { id: 'local-gauge' });

const showTrend = trendIn(trend, gauge);

/** @type {string | null} */
let opened = null;

/** What had the focus when the panel was asked for. It gets it back. @type {Element | null} */
let opener = null;

/** Whether the panel has been asked for since it was last drawn. It grows then, and must be brought into sight again. */
let awaited = false;

function close() {
  const back = opener?.checkVisibility() && opener !== document.body ? opener : document.querySelector(`.cell[data-subregion="${opened}"]`);
  go({ map: '', peak: '' });
  if (!back) return;
  focusOn(back);
  back.scrollIntoView({ block: 'nearest' });
}

/** @param {number} subregion */
function drawHeading(subregion) {
  /** @param {number} to @param {string} text */
  const neighbour = (to, text) => to >= 0 && to < status.subregions && html('button', { 'data-key': to - subregion, onclick: () => go({ map: String(to) }) }, text);
  const km = [subregion, subregion + 1].map((s) => ((s * status.length) / 1000).toFixed(1));
  const stretches = names.stretches.filter((s) => s.subregions.includes(subregion)).map((s) => `, ${s.name}${s.protects ? ` (protects ${s.protects})` : ''}`);
  patch(heading,
    html('h3', {}, `Subregion ${subregion}${stretches.join('')}, km ${km[0]} to ${km[1]}`),
    neighbour(subregion - 1, `‹ ${subregion - 1}`), neighbour(subregion + 1, `${subregion + 1} ›`),
    html('button', { onclick: () => askAbout([subregion]) }, 'Readings'),
    html('button', { onclick: close }, 'Close'));
}

async function look() {
  const asked = opened;
  if (asked === null) return;
  const subregion = Number(asked);
  /** @type {Status} */
  const { nodes: [node] } = await get('v1/status', { subregions: asked, only: 'nodes' });
  /** @type {[{sensors: Sensor[]} & Coverage, Answer, RadioMap | null]} */
  const [list, pressure, radio] = await Promise.all([
    get('v1/sensors', { subregions: `${Math.max(0, subregion - reach)}-${Math.min(status.subregions - 1, subregion + reach)}` }),
    get('v1/readings', { kind: 'pressure', subregions: asked, last: `${2 * status.period_seconds}s` }),
    get('simulator/map', { subregion: asked }).catch(() => null), // the map is drawn without it, and says so
  ]);
  if (asked !== opened) return;
  const here = list.sensors.filter((s) => s.subregion === subregion);
  const states = Map.groupBy(here, stateOf);
  const [silent, resting] = [here.filter((s) => s.state === 'silent'), here.filter((s) => s.state === 'retired' || s.state === 'spare')];
  patch(facts, coverage(list), html('p', {},
    'Storage node ', html('b', {}, node.state), node.reason ? ` (${node.reason})` : '', `, its log on ${count(node.copies, 'node')}. Sensors: `,
    [...states].sort().map(([state, members]) => `${members.length} ${state}`).join(', '), '.',
    node.dropped ? ` With their flash full, they have dropped ${count(node.dropped, 'reading')}.` : ''), unheardNote(here));
  drawMap(map, subregion, here, pressure, radio);
  showTrend({ kind: 'pressure', subregions: asked, last: '30m', step: stepFor(now() - 1800000, now()) });
  update(idle, [silent, resting], () => [
    silent.length > 0 && html('details', { id: 'hushed' }, html('summary', {}, `${count(silent.length, `${['silent', 'unheard'].filter((state) => states.has(state)).join(' or ')} sensor`)}: ${runs(silent.map((s) => s.sensor), 20)}`), sensorTable(silent)),
    resting.length > 0 && html('details', { id: 'resting' },
      html('summary', {}, ['retired', 'spare'].filter((state) => states.has(state)).map((state) => count(states.get(state)?.length ?? 0, `${state} sensor`)).join(' and ')), sensorTable(resting)),
  ]);
  if (awaited) reveal(byId('subregion'));
  awaited = false;
}

/** @param {string} text */
function showInstead(text) {
  fill(facts, html('p', { class: 'quiet' }, text));
  fill(map);
  fill(trend);
  fill(gauge);
  update(idle, null, () => null);
}

export function watchSubregion() {
  const panel = byId('subregion');
  fill(panel, heading, facts, map, idle, trend, gauge);
  panel.addEventListener('keydown', (event) => event.key === 'Escape' && close());
  addEventListener('show-map', () => {
    if (!panel.contains(document.activeElement)) opener = document.activeElement;
    [awaited, panel.hidden] = [true, false];
    focusOn(panel);
    reveal(panel);
  });
  follow(() => {
    const wanted = params().get('map')?.match(/^\d{1,5}$/)?.[0] ?? null;
    if (wanted !== null) refresh(); // another sensor may be followed
    if (opened === wanted) return;
    opened = wanted;
    panel.hidden = opened === null;
    if (opened === null) return;
    drawHeading(Number(opened));
    showInstead('Fetching…');
    awaited = true;
  });
  poll(3000, look, (error) => showInstead(`Unknown. ${messageOf(error)}`));
}
