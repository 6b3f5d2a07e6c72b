// @ts-check
// Draws the lowest, mean and highest of some steps, with each step's label beneath it.
import { axes } from './axes.js';
import { svg } from './dom.js';
import { clock } from './format.js';

/**
 * @param {string} name for those who cannot see it
 * @param {{from: string, to: string, lowest: number | null, mean: number | null, highest: number | null, label: string, reason?: string}[]} steps
 * @param {Omit<Parameters<typeof axes>[0], 'values'>} frame
 */
export function stepFigure(name, steps, frame) {
  const [width, height] = [Math.max(300, frame.width), frame.height];
  const values = steps.flatMap((s) => (s.lowest === null || s.highest === null ? [] : [s.lowest, s.highest]));
  const { x, y, lane, grid, limitLines } = axes({ ...frame, width, values });
  // A step without readings is left blank: no line is carried across it.
  const spread = steps.map((s) => (s.lowest === null || s.highest === null ? '' : `M${x(s.from)} ${y(s.lowest)}V${y(s.highest)}H${x(s.to)}V${y(s.lowest)}z`));
  const mean = steps.map((s, i) => (s.mean === null ? '' : `${(steps[i - 1]?.mean ?? null) === null ? 'M' : 'L'}${x(s.from)} ${y(s.mean)}H${x(s.to)}`));
  return svg('svg', { class: 'chart-of-steps', width, height, viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': name },
    grid, svg('path', { class: 'spread', d: spread.join('') }), svg('path', { class: 'mean', d: mean.join('') }), limitLines,
    steps.map((s) => svg('rect', { class: `step ${s.label}`, x: x(s.from), y: lane - 4, width: x(s.to) - x(s.from), height: 8 },
      svg('title', {}, `${clock(s.from)} to ${clock(s.to)}: ${s.label}${s.reason ? `, ${s.reason}` : ''}`))));
}
