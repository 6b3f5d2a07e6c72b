// @ts-check
// Readings over time. A missing reading is drawn as the band that it must lie
// in, and silence in a lane of its own, since it has no value.
import { go } from './address.js';
import { axes, keySymbol } from './axes.js';
import { html, patch, svg } from './dom.js';
import { openEvidence } from './evidence.js';
import { bandText, clock, highestOf, measure, whereText } from './format.js';

/** @import {Axes} from './axes.js' */
/** @import {Answer, Band, Gap, Limits, Pending, Reading} from './types.js' */

/**
 * A box on the plot, and what pointing at it says.
 * @typedef {{style: string, x0: number, x1: number, y0: number, y1: number, entry: Gap | Pending | Reading, time: string, text: () => string}} Mark
 */

const height = 250;

const meanings = { reading: 'reading', missing: 'missing, by its band', withheld: 'withheld, and its value', pending: 'on the way', silent: 'silence: value unknown' };

/** @param {Answer} answer @param {string} unit @param {Axes} on @returns {Mark[]} */
function marksOf(answer, unit, { x, y, top, bottom, lane }) {
  /** @param {string} time @param {Band} band */
  const box = (time, [low, high]) => ({ x0: x(time) - 3, x1: x(time) + 3, y0: high === null ? top : y(high), y1: low === null ? bottom : y(low) });
  /** @param {Gap} gap */
  const measured = (gap) => (gap.value !== undefined ? measure(gap.value, unit) : gap.band ? bandText(gap.band, unit) : 'value unknown');
  return [
    ...answer.gaps.map((gap) => ({
      entry: gap, time: gap.from,
      style: gap.cause === 'withheld' ? 'withheld' : gap.band ? 'missing' : 'silent',
      ...(gap.band ? box(gap.from, gap.band) : { x0: x(gap.from) - 1, x1: x(gap.to) + 1, y0: lane - 4, y1: lane + 4 }),
      text: () => `${measured(gap)} · ${gap.cause}`,
    })),
    ...answer.pending.map((p) => ({ style: 'pending', entry: p, time: p.time, ...box(p.time, p.band), text: () => `${bandText(p.band, unit)} · on the way` })),
    ...answer.readings.map((r) => ({
      style: 'reading', entry: r, time: r.time, x0: x(r.time), x1: x(r.time), y0: y(r.value), y1: y(r.value), text: () => measure(r.value, unit),
    })),
  ];
}

/** One path draws all marks of a style, each pixel once, so a huge answer costs little more than a full plot. @param {Mark[]} marks @param {Axes} on */
function pathOf(marks, { y }) {
  const shapes = marks.map((m) => {
    const [x0, x1, y0, y1] = [m.x0, m.x1, m.y0, m.y1].map(Math.round);
    if (m.style === 'reading') return `M${x0} ${y0}h0`;
    const value = 'value' in m.entry && m.entry.value !== undefined ? `M${x0 - 2} ${Math.round(y(m.entry.value))}H${x1 + 2}` : '';
    return `M${x0} ${y0}H${x1}V${y1}H${x0}z${value}`;
  });
  return [...new Set(shapes)].join('');
}

/** @param {Mark[]} marks @param {PointerEvent} event */
function nearest(marks, event) {
  const corner = /** @type {Element} */ (event.currentTarget).getBoundingClientRect();
  const [x, y] = [event.clientX - corner.left, event.clientY - corner.top];
  let [best, least] = [/** @type {Mark | undefined} */ (undefined), event.pointerType === 'touch' ? 24 : 8];
  for (const m of marks) {
    const distance = Math.max(m.x0 - x, x - m.x1, m.y0 - y, y - m.y1, 0);
    if (distance < least) [best, least] = [m, distance];
  }
  return best;
}

/** The sensor and time of the mark that was last pointed at. It outlasts a renewal. */
let pointed = '';

/** @param {Mark} m */
const keyOf = (m) => `${m.entry.sensor} ${m.time} ${m.style}`;

/** Left and right go through the marks by time, up and down by value. The first key goes to the highest. @param {Mark[]} marks @param {string} key */
function stepFrom(marks, key) {
  const byValue = key === 'ArrowUp' || key === 'ArrowDown';
  const at = marks.find((m) => keyOf(m) === pointed);
  const order = marks.toSorted((a, b) => (byValue || !at ? b.y0 - a.y0 : a.x0 - b.x0));
  return at ? order[order.indexOf(at) + (key === 'ArrowUp' || key === 'ArrowRight' ? 1 : -1)] ?? at : order.at(-1);
}

/** @param {HTMLElement} element @param {Answer} answer @param {string} unit @param {Limits} limits @param {Reading[]} followed one sensor's readings, in range or not */
export function drawPlot(element, answer, unit, limits, followed) {
  const joined = followed.filter((r) => answer.from < r.time && r.time <= answer.to);
  const width = Math.max(300, element.clientWidth);
  const edges = [...answer.gaps, ...answer.pending].flatMap((g) => g.band ?? []).filter((edge) => edge !== null);
  const on = axes({
    width, height, limits, unit, to: answer.to, values: answer.readings.concat(joined).map((r) => r.value).concat(edges),
    // An empty stretch before the network's start would look like a quiet one.
    from: answer.from < answer.started && answer.started < answer.to ? answer.started : answer.from,
  });
  const { x, y, left, right, top, bottom } = on;
  const marks = marksOf(answer, unit, on);
  const styles = Map.groupBy(marks, (m) => m.style);
  const watermark = x(answer.watermark);
  const highest = highestOf(answer.readings);

  /** @param {Mark | undefined} m */
  const cursorOf = (m) => (m ? `M${m.x0 - 5} ${m.y0 - 5}H${m.x1 + 5}V${m.y1 + 5}H${m.x0 - 5}z` : '');
  /** @param {Mark | undefined} m */
  const readoutOf = (m) => (m ? `${clock(m.time)} · sensor ${m.entry.sensor} · ${whereText(m.entry)} · ${m.text()}` : '');
  /** @param {Mark | undefined} m */
  function point(m) {
    pointed = m ? keyOf(m) : '';
    element.querySelector('.cursor')?.setAttribute('d', cursorOf(m));
    element.querySelector('.readout')?.replaceChildren(readoutOf(m));
  }
  /** @param {Mark | undefined} m */
  function choose(m) {
    point(m);
    if (m && 'cause' in m.entry) openEvidence(m.entry, unit);
    else go({ follow: m ? String(m.entry.sensor) : '' });
  }
  const current = () => (pointed ? marks.find((m) => keyOf(m) === pointed) : undefined);

  const figure = svg('svg', {
    width, height, tabindex: 0, role: 'application', 'aria-label': 'The readings and gaps over time. Arrow keys move among them, and Enter follows a sensor or opens the evidence.',
    onpointermove: (event) => point(nearest(marks, event)),
    onclick: (event) => choose(nearest(marks, event)),
    onkeydown: (event) => {
      if (event.key.startsWith('Arrow')) point(stepFrom(marks, event.key));
      else if (event.key === 'Enter' || event.key === 'Escape') choose(event.key === 'Enter' ? current() : undefined);
      else return;
      event.preventDefault();
    },
  },
  watermark < right && svg('g', {},
    svg('rect', { class: 'unaudited', x: watermark, y: top, width: right - watermark, height: bottom - top }),
    svg('path', { class: 'watermark', d: `M${watermark} ${top - 14}V${bottom}` }),
    svg('text', { x: Math.max(watermark - 4, left + 80), y: top - 6, 'text-anchor': 'end' }, 'watermark')),
  on.grid,
  // Readings go underneath, so that no number of them can hide a gap or a limit.
  Object.keys(meanings).map((style) => styles.has(style) && svg('path', { class: `mark ${style}`, d: pathOf(styles.get(style) ?? [], on) })),
  on.limitLines,
  joined.length > 0 && svg('g', { class: 'followed' },
    svg('path', { d: `M${joined.map((r) => [x(r.time), y(r.value)]).join('L')}` }),
    joined.map((r) => svg('circle', { cx: x(r.time), cy: y(r.value), r: 4 }))),
  highest && svg('text', {
    class: 'highest', y: y(highest.value) + 4, ...(x(highest.time) > width / 2 ? { x: x(highest.time) - 8, 'text-anchor': 'end' } : { x: x(highest.time) + 8 }),
  }, `sensor ${highest.sensor}: ${highest.value.toFixed(1)}`),
  svg('path', { class: 'cursor', d: cursorOf(current()) }));
  element.classList.toggle('dense', answer.readings.length > 5000);

  const key = Object.entries(meanings).filter(([style]) => styles.has(style)).map(([style, meaning]) =>
    html('span', {}, keySymbol(svg('path', { class: `mark ${style}`, d: style === 'reading' ? 'M6 7h0' : 'M3 1H9V13H3z' })), meaning));
  patch(element, figure, html('div', { class: 'key' }, key, html('output', { class: 'readout' }, readoutOf(current()))));
}
