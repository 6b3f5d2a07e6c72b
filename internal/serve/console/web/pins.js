// @ts-check
// What stands on the map: a pin for the alarms at each place, and the names of districts, stretches and km as far as there is room.
import { card, kinds, shortPlace } from './card.js';
import { kmOf, locate, runsWithin } from './crest.js';
import { byId, focusOn, html, patch, update } from './dom.js';
import { count, measure, unitOf } from './format.js';
import { contains, lengthsOf, levelAt, middleOf, subregionsAt } from './lengths.js';
import { status } from './link.js';
import { holds } from './runs.js';
import { situation, worstOf } from './situation.js';
import { parts } from './tiles.js';
import { names, showView, view } from './view.js';

/** @import {Child} from './dom.js' */
/** @import {Alarm} from './types.js' */

/** Something to put on the map. Its box is the pixels that it takes, from its point. @typedef {{key: string, at: L.LatLng, box: L.Bounds, content: Child}} Mark */

/** The place of a pin. Its alarms are gravest first, and it is the nth point of the first. @typedef {{at: L.LatLng, pixel: L.Point, nth: number, level?: string, alarms: Alarm[]}} Spot */

/** Alarms that are nearer than so many pixels share a pin. */
const pinRoom = 34;

/** So many of a pin's alarms are shown when it is pressed. */
const cardsPicked = 3;

const ruler = /** @type {CanvasRenderingContext2D} */ (document.createElement('canvas').getContext('2d'));
ruler.font = 'bold 14px system-ui, sans-serif';

/** The most pixels that a mark with some text takes. A value that the map's edge cut short would read as a lower one. @param {string} text */
const widthOf = (text) => ruler.measureText(text).width + 12;

/** The ids of the alarms whose pin was pressed, and that pin. @type {{ids: string[], pin?: Element | null}} */
let picked = { ids: [] };

function showPicked() {
  const alarms = situation.open.filter((alarm) => picked.ids.includes(alarm.id));
  byId('picked').hidden = alarms.length === 0;
  update(byId('picked-alarms'), alarms, () => [
    alarms.slice(0, cardsPicked).map(card),
    alarms.length > cardsPicked && html('p', { class: 'quiet' }, `And ${count(alarms.length - cardsPicked, 'more alarm')} here. Zoom in to tell them apart.`),
  ]);
}

function closePicked() {
  const { pin } = picked;
  picked = { ids: [] };
  showPicked();
  focusOn(pin?.isConnected ? pin : byId('atlas'));
}

export function watchPicked() {
  addEventListener('dangers', showPicked);
  byId('picked-close').onclick = closePicked;
  byId('picked').onkeydown = (event) => event.key === 'Escape' && closePicked();
}

/** @param {Spot} spot @returns {Mark} */
function pin({ alarms, at, nth, level = '' }) {
  const [worst] = alarms;
  const [tone, title] = kinds[worst.kind] ?? ['', `? ${worst.kind}`];
  const unseen = alarms.some((alarm) => !alarm.acknowledged);
  /** @param {MouseEvent} event */
  const onclick = (event) => {
    event.stopPropagation();
    picked = { ids: alarms.map((alarm) => alarm.id), pin: /** @type {Element} */ (event.currentTarget) };
    showPicked();
    focusOn(byId('picked').querySelector('[data-key=readings]') ?? byId('picked'));
  };
  const label = `${title.slice(2)}: ${shortPlace(worst)}${alarms.length > 1 ? `, and ${count(alarms.length - 1, 'more alarm')}` : ''}${unseen ? ', not acknowledged' : ''}`;
  const content = html('button', { class: `pin ${tone} ${level}${unseen ? ' unseen' : ''}`, 'aria-label': label, title: label, onclick },
    title[0], alarms.length > 1 && html('small', {}, alarms.length));
  return { key: `pin ${worst.id} ${nth}`, at, box: L.bounds([-15, -42], [15, -6]), content };
}

/** The ways to put words beside a danger's pin, the best first. @param {Alarm} alarm @param {L.LatLng} at @returns {Mark[]} */
function caption({ id, peak }, at) {
  if (!peak || !holds(view.runs, peak.subregion)) return [];
  const stretches = names.stretches.filter((stretch) => stretch.subregions.includes(peak.subregion));
  const [value, name] = [measure(peak.value, unitOf(peak.kind)), stretches.find((stretch) => stretch.protects)?.protects ?? stretches[0]?.name];
  return (name ? [`${value} · ${name}`, value] : [value]).flatMap((text) => {
    const width = widthOf(text);
    const sides = { right: L.bounds([17, -38], [17 + width, -16]), left: L.bounds([-17 - width, -38], [-17, -16]), above: L.bounds([-width / 2, -70], [width / 2, -48]) };
    return Object.entries(sides).map(([side, box]) => ({ key: `caption ${id}`, at, box, content: html('span', { class: `caption ${side}` }, text) }));
  });
}

/** Where an alarm's pins stand: one where it is worst in the view, and one on each of its other lengths. @param {Alarm} alarm */
function pointsOf(alarm) {
  const shown = alarm.subregions.filter((s) => holds(view.runs, s));
  const subregion = worstOf(shown.length ? { ...alarm, subregions: shown } : alarm);
  const peak = alarm.peak?.subregion === subregion ? alarm.peak.km : undefined;
  const others = lengthsOf(alarm).filter((km) => (peak === undefined ? !subregionsAt(km).includes(subregion) : !contains(km, peak)));
  return [
    { at: locate(subregion, peak), level: alarm.level },
    ...others.map((km) => ({ at: locate(Math.floor((1000 * middleOf(km)) / status.length), middleOf(km)), level: alarm.level && levelAt(alarm, km) })),
  ];
}

/** @param {L.Map} map @returns {Mark[][]} the pins, and then their captions */
function alarmMarks(map) {
  /** @type {Spot[]} */
  const spots = [];
  for (const alarm of situation.open.filter((a) => a.subregions.length > 0)) {
    pointsOf(alarm).forEach(({ at, level }, nth) => {
      if (!at) return;
      const pixel = map.latLngToContainerPoint(at);
      const near = spots.find((spot) => spot.pixel.distanceTo(pixel) < pinRoom);
      if (!near) spots.push({ at, pixel, nth, level, alarms: [alarm] });
      else Object.assign(near, { alarms: [...new Set([...near.alarms, alarm])], level: level === 'action' ? level : near.level });
    });
  }
  return [spots.map(pin), spots.flatMap(({ alarms, at, nth }) => (nth === 0 ? caption(alarms[0], at) : []))];
}

/**
 * The places for a name below some subregions, the best first.
 * @param {string} key @param {number[]} subregions @param {string} text @param {HTMLElement} content @returns {Mark[]}
 */
const nameAt = (key, subregions, text, content) => [0.5, 0.3, 0.7, 0.1, 0.9].flatMap((share) => {
  const at = locate(subregions[Math.floor(share * subregions.length)]);
  return at ? [{ key, at, box: L.bounds([-widthOf(text) / 2, 12], [widthOf(text) / 2, 34]), content }] : [];
});

/** The tiles do the same as these buttons, so the tab key passes them by. */
function districtMarks() {
  const tiles = new Map(parts().map((part) => [part.key, part]));
  const shown = names.districts.filter(({ name }) => name !== view.key).map(({ name, subregions }) => ({ name, subregions, dangers: tiles.get(name)?.dangers ?? 0 }));
  return shown.sort((a, b) => b.dangers - a.dangers).flatMap(({ name, subregions, dangers }) => {
    const text = dangers ? `▲${dangers} ${name}` : name;
    const onclick = (/** @type {Event} */ event) => [event.stopPropagation(), showView(name)];
    return nameAt(`district ${name}`, subregions, text, html('button', { class: `name${dangers ? ' danger' : ''}`, tabindex: -1, onclick }, text));
  });
}

/** A stretch is named once it is long enough to be seen. @param {number} kmInPixel */
const stretchMarks = (kmInPixel) => names.stretches.filter((s) => kmOf(s.subregions.length) > 8 * kmInPixel).flatMap(({ name, subregions, protects }) => {
  const text = protects ? `${name} → ${protects}` : name;
  return nameAt(`stretch ${name}`, subregions, text, html('span', { class: 'name' }, text));
});

/** Round km, well apart. @param {L.Map} map @param {number} kmInPixel @returns {Mark[]} */
function kmMarks(map, kmInPixel) {
  const step = [0.1, 0.2, 0.5, 1, 2, 5, 10, 20, 50, 100, 200, 500].find((km) => km > 130 * kmInPixel) ?? Infinity;
  return runsWithin(map.getBounds()).flatMap(([first, last]) => {
    const [from, to] = [Math.ceil(kmOf(first) / step), Math.floor(kmOf(last + 1) / step)];
    return Array.from({ length: Math.min(200, to - from + 1) }, (_, i) => Number(((from + i) * step).toFixed(1))).flatMap((km) => {
      const [at, text] = [locate(Math.min(last, Math.floor((1000 * km) / status.length)), km), `km ${km}`];
      return at ? [{ key: text, at, box: L.bounds([-widthOf(text) / 2, 8], [widthOf(text) / 2, 26]), content: html('span', { class: 'post' }, text) }] : [];
    });
  });
}

/** The marks that are on the map. Each keeps its element, and with that the focus. @type {Map<string, L.Marker>} */
const markers = new Map();

/** @param {L.Map} map @param {number} kmInPixel */
export function drawPins(map, kmInPixel) {
  const screen = L.bounds([0, 0], map.getSize());
  const [pins, captions] = alarmMarks(map);
  /** @type {L.Bounds[]} */
  const taken = [];
  /** @type {Set<string>} */
  const keys = new Set();
  // A pin is always drawn. The rest give way to those before them.
  const shown = [...pins, ...districtMarks(), ...captions, ...stretchMarks(kmInPixel), ...kmMarks(map, kmInPixel)].filter((mark, i) => {
    const pixel = map.latLngToContainerPoint(mark.at);
    const box = L.bounds(pixel.add(mark.box.getTopLeft()), pixel.add(mark.box.getBottomRight()));
    const fits = i < pins.length ? screen.intersects(box) : screen.contains(box) && !taken.some((other) => other.overlaps(box));
    return fits && !keys.has(mark.key) && keys.add(mark.key) && taken.push(box);
  });
  for (const [key, marker] of markers) if (!keys.has(key) && markers.delete(key)) marker.remove();
  shown.forEach(({ key, at, content }, i) => {
    const marker = markers.get(key) ?? L.marker(at, { icon: L.divIcon({ className: 'mark', iconSize: [0, 0] }), keyboard: false, interactive: false }).addTo(map);
    markers.set(key, marker.setLatLng(at).setZIndexOffset(1000 * (shown.length - i)));
    patch(/** @type {HTMLElement} */ (marker.getElement()), content);
  });
}
