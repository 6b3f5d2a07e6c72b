// @ts-check
// A subregion from above. Pressure and silence come from the control center;
// routes come from the radio simulator, since no real node knows them all.
import { go } from './address.js';
import { keySymbol } from './axes.js';
import { html, patch, svg } from './dom.js';
import { stateText } from './follow.js';
import { clock, highestOf, measure, stateOf, whereText } from './format.js';
import { status } from './link.js';
import { followedSensor, peakKM } from './navigate.js';

/** @import {Answer, RadioMap, Reading, Sensor, Station} from './types.js' */

const [width, margin] = [1400, 14];

/** @param {number} share */
const percent = (share) => `${(100 * share).toFixed(3)}%`;

/** @param {number} x @param {number} y */
const cross = (x, y) => `M${x - 5} ${y - 5}l10 10m0 -10l-10 10`;

/** A dot grows with the pressure, and beyond the limit it is a red triangle. @param {[number, number]} at @param {Reading | undefined} reading */
function dot([x, y], reading) {
  const limit = status.limits.pressure.high ?? 80;
  const r = reading ? Math.max(2.5, Math.min(15, 7 * (reading.value / limit) ** 2)) : 2.5;
  if (reading && reading.value > limit) return { class: 'station alarming', d: `M${x} ${y - r}l${r} ${1.8 * r}h${-2 * r}z` };
  return { class: reading ? 'station' : 'station other', d: `M${x - r} ${y}a${r} ${r} 0 1 0 ${2 * r} 0a${r} ${r} 0 1 0 ${-2 * r} 0` };
}

/**
 * While a subregion is unavailable its readings age out of the answer, and the highest of the rest would seem to fall.
 * So only the newest one beyond the limit is named then, which may have come along the levee.
 * @param {Answer} answer @param {Reading | undefined} highest
 */
function highestText({ label, subregions: [part], readings }, highest) {
  /** @param {Reading} r */
  const text = (r) => `${measure(r.value, 'kPa')} at ${clock(r.time)}, ${whereText(r)}.`;
  if (label === 'unavailable') {
    const alarming = readings.findLast((r) => r.value > (status.limits.pressure.high ?? Infinity));
    return [html('b', {}, 'Highest now: unknown'), `, since ${part.reason}.`, alarming && ` Last heard beyond the limit: sensor ${alarming.sensor}, ${text(alarming)}`];
  }
  const doubt = label !== 'complete' && ' A missing reading could be higher.';
  return highest ? [html('b', {}, `Highest now: sensor ${highest.sensor}, `), text(highest), doubt] : [html('b', {}, 'Highest now: unknown'), ', since no recent reading has come.'];
}

/** @param {HTMLElement} element @param {number} subregion @param {Sensor[]} known @param {Answer} pressure with its readings oldest first @param {RadioMap | null} radio */
export function drawMap(element, subregion, known, pressure, radio) {
  const scale = (width - 2 * margin) / status.length;
  const depth = Math.min(400, status.width * scale);
  const start = subregion * status.length;
  /** @param {{x: number, y: number}} at in metres from the subregion's corner @returns {[number, number]} */
  const point = (at) => [margin + at.x * scale, margin + (at.y / status.width) * depth];
  const heard = known.filter((s) => s.last_heard).map((s) => ({ ...s, x: s.x - start }));
  const latest = new Map(pressure.readings.map((r) => [r.sensor, r]));
  const simulated = new Map(radio?.sensors.map((s) => [s.sensor, s]));
  // A value is drawn where it was taken, wherever its sensor has walked since.
  /** @type {Station[]} */
  const stations = heard.filter((s) => s.state === 'reporting').map((s) => ({ transmit_share: 0, ...simulated.get(s.sensor), ...s }));
  const byNumber = new Map(stations.map((s) => [s.sensor, s]));
  const storage = { x: status.length / 2, y: status.width / 2 };
  const [sx, sy] = point(storage);

  const routes = stations.map((s) => {
    const next = s.storage === subregion ? storage : byNumber.get(s.via ?? -1);
    return next ? `M${point(s)}L${point(next)}` : '';
  });
  /** @param {Station} s @param {Reading | undefined} r */
  const describe = (s, r) => `Sensor ${s.sensor}${r ? `: ${measure(r.value, 'kPa')} at ${clock(r.time)}, ${whereText(r)}` : ''}` +
    (radio ? `; on the air ${percent(s.transmit_share)} of the time` : '');
  const busiest = radio?.sensors.toSorted((a, b) => b.transmit_share - a.transmit_share)[0];
  const highest = highestOf([...latest.values()]);
  const named = known.find((s) => s.sensor === followedSensor());
  const [followed, itsLatest] = [heard.find((s) => s.sensor === named?.sensor), latest.get(followedSensor())];
  // Only the km of a peak is known, so its ring goes across the levee. Its sensor may have walked far since.
  const along = 1000 * peakKM() - start;
  const peak = along >= 0 && along <= status.length && { x: along, y: status.width / 2 };
  const ringed = peak ? `ring-km-${peakKM()}` : followed && `ring-${followed.sensor}`;

  /** @param {SVGElement} symbol @param {string} meaning */
  const entry = (symbol, meaning) => html('span', {}, keySymbol(symbol), meaning);
  const [isNew, wasRinged] = [!element.firstChild, element.querySelector('svg > .ring[id]')?.id];
  patch(element,
    html('p', {}, highestText(pressure, highest)),
    named && html('p', { 'data-key': 'followed' }, html('b', {}, `Following sensor ${named.sensor}: `),
      itsLatest && named.state === 'reporting' ? `${measure(itsLatest.value, 'kPa')} at ${clock(itsLatest.time)}, ${whereText(itsLatest)}.` : stateText(named)),
    html('div', { class: pressure.label === 'unavailable' ? 'scroll old' : 'scroll', 'data-key': 'ground' },
      svg('svg', { viewBox: `0 0 ${width} ${depth + 2 * margin + 10}`, role: 'img', 'aria-label': `Map of subregion ${subregion}` },
        svg('rect', { class: 'ground', x: margin, y: margin, width: width - 2 * margin, height: depth }),
        [0, 1, 2, 3, 4, 5].map((i) => svg('text', { x: margin + (i * (width - 2 * margin)) / 5, y: depth + margin + 18, 'text-anchor': ['start', 'middle', 'end'][Math.ceil(i / 4)] },
          `km ${((start + (i * status.length) / 5) / 1000).toFixed(2)}`)),
        svg('path', { class: 'route', d: routes.join('') }),
        stations.map((s) => svg('path', { ...dot(point(s), latest.get(s.sensor)), 'data-key': s.sensor, onclick: () => go({ follow: String(s.sensor) }) },
          svg('title', {}, describe(s, latest.get(s.sensor))))),
        svg('rect', { class: 'storage', x: sx - 8, y: sy - 8, width: 16, height: 16 }, svg('title', {}, `Storage ${subregion}`)),
        heard.filter((s) => s.state === 'silent').map((s) =>
          svg('path', { class: s.unheard ? 'hushed unheard' : 'hushed', d: cross(...point(s)), 'data-key': s.sensor, onclick: () => go({ follow: String(s.sensor) }) },
            svg('title', {}, `Sensor ${s.sensor}, ${stateOf(s)} since ${clock(s.last_heard ?? 0)}`))),
        peak && svg('ellipse', { class: 'ring', id: String(ringed), cx: point(peak)[0], cy: point(peak)[1], rx: 14, ry: depth / 2 + 6 }),
        followed && svg('circle', { class: 'ring', id: `ring-${followed.sensor}`, cx: point(followed)[0], cy: point(followed)[1], r: 18 }))),
    html('div', { class: 'key' },
      entry(svg('path', { class: 'station', d: 'M2 7a5 5 0 1 0 10 0a5 5 0 1 0 -10 0' }), 'latest pressure, by size'),
      entry(svg('path', { class: 'station alarming', d: 'M7 1l6 12h-12z' }), 'beyond the limit'),
      entry(svg('path', { class: 'hushed', d: cross(7, 7) }), 'silent, where last heard'),
      known.some((s) => s.unheard) && entry(svg('path', { class: 'hushed unheard', d: cross(7, 7) }), 'unheard'),
      entry(svg('rect', { class: 'storage', x: 2, y: 2, width: 10, height: 10 }), 'storage'),
      peak && entry(svg('ellipse', { class: 'ring', cx: 7, cy: 7, rx: 3, ry: 6 }), `where the alarm's peak was, km ${peakKM()}`),
      followed && entry(svg('circle', { class: 'ring', cx: 7, cy: 7, r: 5 }), `sensor ${followed.sensor}, where last heard`),
      radio && entry(svg('path', { class: 'route', d: 'M0 12L14 2' }), 'last route'),
      html('span', { class: 'readout' }, radio
        ? `${busiest ? `Busiest: sensor ${busiest.sensor}, on the air ${percent(busiest.transmit_share)} of the last 5 min. ` : ''}Routes and load are the radio simulator's.`
        : 'The radio simulator did not answer, so routes and load are not shown.')));

  // On a narrow screen the map scrolls sideways, to what is newly ringed or at first to the highest.
  const centre = ringed ? wasRinged !== ringed && (peak || followed) : isNew && byNumber.get(highest?.sensor ?? -1);
  const ground = element.querySelector('.scroll');
  if (centre && ground) ground.scrollLeft = (point(centre)[0] / width) * ground.scrollWidth - ground.clientWidth / 2;
}
