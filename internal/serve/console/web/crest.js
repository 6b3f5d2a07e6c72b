// @ts-check
// The levee's lines, and the way between a km and a point. All of the network is fetched coarsely, and what the map shows finely.
import { get } from './api.js';
import { status } from './link.js';
import { membersOf, runsOf, runsText } from './runs.js';

/** @import {Run} from './runs.js' */
/** @import {Drawing} from './types.js' */

/** Some subregions in a row. Its points are in the plane of the map, and each has a km. @typedef {{first: number, last: number, km: number[], points: L.Point[]}} Line */

/** So many points are more than a screen can tell apart. */
const points = '3000';

/** The lines of a network of so many subregions come whole the first time. */
const fewSubregions = 200;

const plane = L.Projection.SphericalMercator;

/** @type {Line[]} */
let coarse = [];

/** The coarse lines, with fine parts put in. @type {Line[]} */
export let lines = [];

export let madeUp = false;

/** The subregions whose fine parts were last asked for. */
let refined = '';

/** @param {Drawing} drawing @returns {Line[]} */
const linesOf = ({ features }) => features.map(({ properties: { first_subregion: first, last_subregion: last, km }, geometry }) =>
  ({ first, last, km, points: geometry.coordinates.map(([lon, lat]) => plane.project(L.latLng(lat, lon))) }));

export async function fetchLines() {
  /** @type {Drawing} */
  const drawing = await get('v1/map', { points }, 30000);
  [coarse, madeUp, refined] = [linesOf(drawing), drawing.made_up, ''];
  lines = coarse;
}

/** Returns a line with another in the place of that part of it. @param {Line} line @param {Line} part */
function spliced(line, part) {
  if (part.first < line.first || part.last > line.last) return line;
  const [start, end] = [line.km.findIndex((km) => km >= part.km[0]), line.km.findLastIndex((km) => km <= part.km[part.km.length - 1]) + 1];
  return { ...line, km: line.km.toSpliced(start, end - start, ...part.km), points: line.points.toSpliced(start, end - start, ...part.points) };
}

/** Fetches the fine lines of what lies within some bounds, and reports whether that has changed anything. @param {L.LatLngBounds} bounds */
export async function refine(bounds) {
  const shown = runsText(runsWithin(bounds, coarse));
  if (status.subregions <= fewSubregions || !shown || shown === refined) return false;
  const [base, all] = [coarse, shown === runsText(runsOf(membersOf(coarse.map((line) => [line.first, line.last]))))];
  refined = shown;
  const fine = all ? [] : linesOf(await get('v1/map', { points, subregions: shown }, 30000));
  if (refined !== shown || base !== coarse) return false;
  lines = coarse.map((line) => fine.reduce(spliced, line));
  return true;
}

/** @param {number} subregion */
export const kmOf = (subregion) => (subregion * status.length) / 1000;

/** @param {Line} line @param {number} km */
const subregionAt = (line, km) => Math.max(line.first, Math.min(line.last, Math.floor((km * 1000) / status.length)));

/** The subregions that may be seen within some bounds. @param {L.LatLngBounds} bounds @param {Line[]} among */
export function runsWithin(bounds, among = lines) {
  const box = L.bounds(plane.project(bounds.getSouthWest()), plane.project(bounds.getNorthEast()));
  /** @type {Run[]} */
  const runs = [];
  for (const line of among) {
    for (let i = 1; i < line.km.length; i++) {
      if (!box.intersects(L.bounds(line.points[i - 1], line.points[i]))) continue;
      const [first, last, run] = [subregionAt(line, line.km[i - 1]), subregionAt(line, line.km[i]), runs.at(-1)];
      if (run && first <= run[1] + 1) run[1] = last;
      else runs.push([first, last]);
    }
  }
  return runs;
}

/** Returns the index of the first point at or beyond a km, but neither the first point nor past the last. @param {Line} line @param {number} km */
function indexAt(line, km) {
  let [low, high] = [1, line.km.length - 1];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (line.km[middle] < km) low = middle + 1;
    else high = middle;
  }
  return low;
}

/** @param {Line} line @param {number} km */
function pointOn(line, km) {
  const i = indexAt(line, km);
  const share = Math.max(0, Math.min(1, (km - line.km[i - 1]) / (line.km[i] - line.km[i - 1]) || 0));
  return line.points[i - 1].add(line.points[i].subtract(line.points[i - 1]).multiplyBy(share));
}

/** Where a km of a subregion lies, or nothing if that has no line. @param {number} subregion @param {number} [km] by default its middle */
export function locate(subregion, km = kmOf(subregion + 0.5)) {
  const line = lines.find(({ first, last }) => first <= subregion && subregion <= last);
  return line && plane.unproject(pointOn(line, km));
}

/** The pieces of line between two km. @param {number} from @param {number} to */
export const between = (from, to) => lines.filter((line) => kmOf(line.first) < to && from < kmOf(line.last + 1)).map((line) =>
  [pointOn(line, from), ...line.points.slice(indexAt(line, from), indexAt(line, to)), pointOn(line, to)].map((point) => plane.unproject(point)));

/** The pieces of line that some subregions lie on. @param {Run[]} runs */
export const along = (runs) => runs.flatMap(([first, last]) => between(kmOf(first), kmOf(last + 1)));

/** The place on the levee that is nearest to a point. @param {L.LatLng} point */
export function nearest(point) {
  const target = plane.project(point);
  let [best, least] = [/** @type {{subregion: number, km: number, at: L.LatLng} | undefined} */ (undefined), Infinity];
  for (const line of lines) {
    for (let i = 1; i < line.km.length; i++) {
      const [from, to] = [line.points[i - 1], line.points[i]];
      const foot = L.LineUtil.closestPointOnSegment(target, from, to);
      if (foot.distanceTo(target) >= least) continue;
      const km = line.km[i - 1] + (line.km[i] - line.km[i - 1]) * (from.distanceTo(foot) / from.distanceTo(to) || 0);
      [best, least] = [{ subregion: subregionAt(line, km), km, at: plane.unproject(foot) }, foot.distanceTo(target)];
    }
  }
  return best;
}

/** The outline of the sea beside the made-up coast. Of a real line, nothing says which side is wet. */
export function sea() {
  if (!madeUp || lines.length === 0) return [];
  const shore = lines.flatMap((line) => line.points);
  const [start, end] = [shore[0], shore[shore.length - 1]];
  const ahead = end.subtract(start).multiplyBy(Math.min(30, 1e7 / end.distanceTo(start)));
  const left = L.point(-ahead.y, ahead.x);
  return [...shore, end.add(ahead), end.add(ahead).add(left), start.subtract(ahead).add(left), start.subtract(ahead)].map((point) => plane.unproject(point));
}
