// @ts-check
// The frame that the plot and the trend share: time across, and a value upwards.
import { svg } from './dom.js';
import { clock, dated } from './format.js';

/** @import {Limits} from './types.js' */

const timeSteps = [1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 10800, 21600, 86400, 604800].map((s) => s * 1000);

/** @param {number} low @param {number} high @param {number} step */
const ticks = (low, high, step) =>
  Array.from({ length: Math.floor(high / step) - Math.ceil(low / step) + 1 }, (_, i) => (Math.ceil(low / step) + i) * step);

/** The least of 1, 2, 5, 10, 20 and so on, or of their tenths, that is no less than a number. @param {number} x */
function roundUp(x) {
  const power = 10 ** Math.floor(Math.log10(x));
  return power * ([1, 2, 5].find((n) => n * power >= x) ?? 10);
}

/** @param {number} time @param {number} step */
function tickText(time, step) {
  if (step < 10800000) return clock(time).slice(0, step < 60000 ? 8 : 5);
  return dated(time).slice(step < 604800000 ? 5 : 0, step < 86400000 ? 16 : 10);
}

/**
 * Axes in round numbers that hold every value and limit, with a lane under them for what has no value.
 * No two ticks are nearer than finest, which is a power of ten.
 * @param {{width: number, height: number, from: string, to: string, values: number[], limits: Limits, unit: string, finest?: number}} figure
 */
export function axes({ width, height, values, limits, unit, finest = 1, ...window }) {
  const [left, right, top, bottom] = [44, width - 8, 20, height - 42];
  const [from, to] = [Date.parse(window.from), Date.parse(window.to)];
  const lines = [limits.low, limits.high].filter((limit) => limit !== null);
  const all = values.concat(lines);
  const [least, most] = all.length ? [all.reduce((a, b) => Math.min(a, b)), all.reduce((a, b) => Math.max(a, b))] : [0, 100];
  const step = roundUp(Math.max(finest, ((most - least) * 42) / height));
  const [low, high] = [least - step / 2, most + step / 2]; // room for a limit's name, and for a band with an open end
  const timeStep = timeSteps.find((s) => (to - from) / s <= width / 90) ?? (to - from) / 5;
  /** @param {string | number} time */
  const x = (time) => left + (right - left) * Math.max(0, Math.min(1, (new Date(time).getTime() - from) / (to - from)));
  /** @param {number} value */
  const y = (value) => bottom - ((bottom - top) * (value - low)) / (high - low);
  const grid = svg('g', {},
    svg('text', { x: left - 6, y: top - 9, 'text-anchor': 'end' }, unit),
    ticks(low, high, step).map((v) => [
      svg('path', { class: 'grid', d: `M${left} ${y(v)}H${right}` }),
      svg('text', { x: left - 6, y: y(v) + 4, 'text-anchor': 'end' }, Number(v.toPrecision(12))),
    ]),
    ticks(from, to, timeStep).map((t) => [
      svg('path', { class: 'grid', d: `M${x(t)} ${top}V${bottom}` }),
      x(t) < right - 20 && svg('text', { x: x(t), y: height - 10, 'text-anchor': 'middle' }, tickText(t, timeStep)),
    ]));
  const limitLines = svg('g', {}, lines.map((limit) => [
    svg('path', { class: 'limit', d: `M${left} ${y(limit)}H${right}` }),
    svg('text', { class: 'limit', x: left + 4, y: y(limit) + (limit === limits.high ? 13 : -5) }, `limit ${limit} ${unit}`),
  ]));
  return { left, right, top, bottom, lane: bottom + 10, x, y, grid, limitLines };
}

/** @typedef {ReturnType<typeof axes>} Axes */

/** An entry of a figure's key. @param {SVGElement} symbol */
export const keySymbol = (symbol) => svg('svg', { width: 14, height: 14 }, symbol);
