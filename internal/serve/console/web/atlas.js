// @ts-check
// The map of the levee. It needs no tiles: it draws the crest, with the labels as a casing and the danger as its core.
import { follow, params } from './address.js';
import { messageOf, poll } from './api.js';
import { along, between, fetchLines, kmOf, lines, madeUp, nearest, refine, sea } from './crest.js';
import { byId, fill, html, svg, update } from './dom.js';
import { places } from './format.js';
import { status } from './link.js';
import { openMap } from './navigate.js';
import { drawPins, watchPicked } from './pins.js';
import { holds, membersOf, runsOf } from './runs.js';
import { cellText, situation, widespread } from './situation.js';
import { partHolding } from './tiles.js';
import { districtOf, names, showView, view } from './view.js';

/** @import {Cell} from './situation.js' */
/** @import {Alarm} from './types.js' */

/** The strokes that follow from the subregions' cells, with what each means. @type {[string, string, (cell: Cell) => boolean][]} */
const cellStrokes = [
  ['gaps-explained', 'gaps-explained', (c) => c.label === 'gaps-explained'],
  ['suspect', 'suspect', (c) => c.label === 'suspect'],
  ['unavailable', 'unavailable', (c) => c.label === 'unavailable'],
  ['dark', 'mostly silent', (c) => c.dark && c.label !== 'unavailable'],
  ['high', 'many alarming readings', widespread],
];

/** Every stroke, from the bottom up. Danger is on top, so that nothing hides it. */
const strokeOrder = ['beyond', 'opened', 'gaps-explained', 'suspect', 'unavailable', 'crest', 'dark', 'high', 'warning', 'action'];

/** A pointer is on the levee within so many pixels. A subregion that is drawn shorter than leastToOpen cannot be told from the next. */
const [reach, leastToOpen] = [16, 4];

/** @type {L.Map} */
let map;

/** @type {Map<string, L.Polyline>} */
const strokes = new Map();

/** What each stroke was last drawn from. @type {Map<string, string>} */
const drawnFrom = new Map();

/** Whether the map still shows just the view, and so follows a change of its own size. */
let fitted = true;

/** @template T @param {string} name @param {T} data @param {(data: T) => L.LatLng[][]} trace */
function drawStroke(name, data, trace) {
  if (drawnFrom.get(name) === JSON.stringify(data)) return;
  drawnFrom.set(name, JSON.stringify(data));
  strokes.get(name)?.setLatLngs(trace(data));
}

/** About how long a subregion is drawn. */
const subregionPixels = () => (100 * status.length) / map.distance(map.containerPointToLatLng([0, 0]), map.containerPointToLatLng([100, 0]));

/** The km at which a danger stands at a level. @param {Alarm} alarm @param {string} level */
function kmAt({ cells, level: worst, km, subregions }, level) {
  if (cells) return cells.filter((run) => run.level === level).map((run) => [run.km.from, run.km.to]);
  return worst !== level ? [] : runsOf(subregions).map(([first, last]) => [Math.max(kmOf(first), km?.from ?? 0), Math.min(kmOf(last + 1), km?.to ?? Infinity)]);
}

function draw() {
  byId('atlas-unknown').hidden = situation.cells.size > 0 && situation.dangers !== null;
  byId('atlas-unknown').textContent = `? ${situation.cells.size > 0 ? 'The alarms are' : 'The readings and labels are'} not known`;
  if (lines.length === 0) return;
  byId('atlas').classList.toggle('far', subregionPixels() < 1);
  const [cells, opened] = [[...situation.cells.values()], Number(params().get('map') ?? NaN)];
  drawStroke('beyond', status.subregions, (count) => along([[0, count - 1]]));
  // A subregion of which nothing is known keeps the faint line of those beyond the view.
  drawStroke('crest', runsOf(cells.map((c) => c.subregion)), along);
  drawStroke('opened', runsOf(Number.isNaN(opened) ? [] : [opened]), along);
  for (const [name, , has] of cellStrokes) drawStroke(name, runsOf(cells.filter(has).map((c) => c.subregion)), along);
  for (const level of ['warning', 'action']) {
    drawStroke(level, situation.dangers?.flatMap((alarm) => kmAt(alarm, level)) ?? [], (all) => all.flatMap(([from, to]) => between(from, to)));
  }
  drawPins(map, status.length / 1000 / subregionPixels());
}

/** A map that lacks a part of the levee must say so, or that part would seem calm. @param {string} [failure] */
function showCaveats(failure = '') {
  const onMap = lines.map(({ first, last }) => /** @type {[number, number]} */ ([first, last]));
  const unmapped = lines.length ? membersOf(view.runs).filter((s) => !holds(onMap, s)) : [];
  update(byId('atlas-caveats'), [failure, unmapped, madeUp], () => [
    failure !== '' && html('b', {}, `No map: ${failure}`),
    unmapped.length > 0 && html('b', {}, `Not on this map, for lack of a line: ${places(unmapped, 4)}`),
    madeUp && html('span', { title: 'No stretch has a line yet. See docs/maps.md.' }, 'A made-up coast'),
  ]);
}

function fit() {
  const shown = along(view.runs).flat();
  const points = shown.length ? shown : along([[0, status.subregions - 1]]).flat();
  if (points.length) map.fitBounds(L.latLngBounds(points), { padding: [Math.min(70, map.getSize().x / 10), 56], animate: false });
  fitted = true;
}

/** The place on the levee that an event of the pointer is at, if any. @param {L.LeafletMouseEvent} event */
function pointedAt({ latlng, containerPoint }) {
  const place = nearest(latlng);
  return place && map.latLngToContainerPoint(place.at).distanceTo(containerPoint) <= reach ? place : undefined;
}

/** @param {L.LeafletMouseEvent} event */
function describe(event) {
  const place = pointedAt(event);
  map.getContainer().classList.toggle('on-levee', !!place);
  if (!place) return fill(byId('atlas-readout'));
  const { subregion, km } = place;
  const stretches = names.stretches.filter((s) => s.subregions.includes(subregion)).map((s) => (s.protects ? `${s.name}, which protects ${s.protects}` : s.name));
  const where = [`km ${km.toFixed(2)}`, districtOf(subregion)?.name, ...stretches].filter(Boolean).join(' · ');
  const cell = situation.cells.get(subregion);
  return fill(byId('atlas-readout'), html('b', {}, where), ' ', cell ? cellText(cell) : `Subregion ${subregion} is not in this view.`);
}

/** A click goes one step down: to the district or part that was hit, and from there to a subregion. @param {L.LeafletMouseEvent} event */
function choose(event) {
  const place = pointedAt(event);
  if (!place) return;
  const { subregion } = place;
  const part = holds(view.runs, subregion) ? subregionPixels() < leastToOpen && partHolding(subregion) : districtOf(subregion)?.name ?? 'all';
  if (part) showView(part);
  else openMap(subregion);
}

function drawKey() {
  /** @param {string} name @param {string} meaning */
  const entry = (name, meaning) => html('span', {},
    svg('svg', { width: 30, height: 14 }, svg('path', { class: `stroke ${name}`, d: 'M7 7H23' })), meaning);
  fill(byId('atlas-key'), entry('action', 'danger (action)'), entry('warning', 'danger (warning)'),
    cellStrokes.toReversed().map(([name, meaning]) => entry(name, meaning)), entry('crest', 'complete'), entry('beyond', 'not known here'));
}

export function watchAtlas() {
  const ground = byId('atlas');
  // The wheel zooms only once the map has the focus, so that it does not catch someone who is scrolling the page.
  map = L.map(ground, { zoomControl: false, attributionControl: false, scrollWheelZoom: false, zoomSnap: 0, minZoom: 1, maxZoom: 19, center: [0, 0], zoom: 2 });
  map.on('focus', () => map.scrollWheelZoom.enable()).on('blur', () => map.scrollWheelZoom.disable());
  L.control.scale({ imperial: false, position: 'bottomright' }).addTo(map);
  const water = L.polygon([], { className: 'sea', interactive: false }).addTo(map);
  for (const name of strokeOrder) strokes.set(name, L.polyline([], { className: `stroke ${name}`, interactive: false, smoothFactor: 0.5 }).addTo(map));
  drawKey();

  const redraw = () => {
    drawnFrom.clear();
    water.setLatLngs(sea());
    draw();
  };
  map.on('mousemove', describe).on('mouseout', () => fill(byId('atlas-readout'))).on('click', choose);
  map.on('movestart', () => (fitted = false));
  map.on('moveend', async () => {
    draw();
    if (await refine(map.getBounds().pad(0.3)).catch(() => false)) redraw(); // without the fine lines, the coarse ones do
  });
  new ResizeObserver(() => {
    const refit = fitted;
    map.invalidateSize({ animate: false });
    if (refit) fit();
  }).observe(ground);
  byId('zoom-in').onclick = () => map.zoomIn();
  byId('zoom-out').onclick = () => map.zoomOut();
  byId('zoom-fit').onclick = fit;

  for (const event of ['cells', 'dangers']) addEventListener(event, draw);
  addEventListener('view', () => [fit, showCaveats].forEach((step) => step()));
  follow(draw);
  watchPicked();
  let edition = NaN;
  poll(1000, async () => {
    const wanted = status.edition;
    if (edition === wanted) return;
    await fetchLines();
    edition = wanted;
    if (fitted) fit();
    redraw();
    showCaveats();
  }, (error) => showCaveats(messageOf(error)));
}
