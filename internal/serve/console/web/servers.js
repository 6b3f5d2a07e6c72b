// @ts-check
// Chooses the server that is nearest to a request: its shard's for a narrow one, and a gateway for a wide one. The
// process that the page uses would pass either on, so this only saves that hop, and a browser that cannot make it loses nothing.
import { isRuns, parseRuns } from './runs.js';

/** @import {Servers} from './types.js' */

/** The servers as last heard of. They are stored, so that a page which starts from its copy has somewhere to go. @type {Servers | null} */
export let servers = JSON.parse(localStorage.getItem('servers') ?? 'null');

/** @param {Servers} latest */
export function setServers(latest) {
  servers = latest;
  localStorage.setItem('servers', JSON.stringify(latest));
}

/** The shard of the process in use, which is undefined at a gateway. @type {number | undefined} */
let ownShard;

/** @param {number | undefined} shard */
export const setOwnShard = (shard) => (ownShard = shard);

/** A server that has failed is left alone for so many milliseconds. */
const rest = 30000;

/** The servers that have said that they are ready, and have not failed since. @type {Set<string>} */
const ready = new Set();

/** When each of the others was last tried. @type {Map<string, number>} */
const tried = new Map();

/** @param {string} address */
export function distrust(address) {
  ready.delete(address);
  tried.set(address, performance.now());
}

/** No request waits for this: behind a proxy, the browser may reach none of the addresses. @param {string} address */
async function probe(address) {
  if (performance.now() - (tried.get(address) ?? -rest) < rest) return;
  distrust(address);
  const reply = await fetch(`${address}/readyz`, { cache: 'no-store', signal: AbortSignal.timeout(5000) }).catch(() => null);
  if (reply?.ok) ready.add(address);
}

/** The paths that are about all subregions unless they name some. */
const spanning = /^v1\/(readings|overview|series|peaks|rules\/trial|instruments|latest|status|alarms|actions|sensors|maintenance)(\/stream)?\?/;

/** Returns the first and last subregion that a request is about, or nothing if any server will do. @param {string} path */
function extentOf(path) {
  const params = new URLSearchParams(path.split('?')[1]);
  const named = params.get('subregions') || params.get('subregion') || path.match(/^v1\/alarms\/[a-z-]+-(\d+)-\d+\//)?.[1];
  if (!named) return spanning.test(path) ? [0, Infinity] : undefined;
  const ends = isRuns(named) ? parseRuns(named).flat() : undefined;
  return ends && [Math.min(...ends), Math.max(...ends)];
}

/** Tabs differ in which of equal servers they use. */
const turn = Math.random();

/** Returns the address of a server that is nearer to a request than the process in use, if one is ready. @param {string} path */
export function nearerTo(path) {
  const extent = extentOf(path);
  if (!servers || !extent) return undefined;
  const { shard_size: size, replicas, control, gateways } = servers;
  const [first, last] = extent.map((subregion) => Math.floor(subregion / size));
  const narrow = last - first <= 1;
  if (narrow ? ownShard === first || ownShard === last : ownShard === undefined) return undefined;
  const candidates = narrow ? control.slice(first * replicas, (first + 1) * replicas) : gateways;
  candidates.filter((address) => !ready.has(address)).forEach(probe);
  const usable = candidates.filter((address) => ready.has(address));
  return usable.at(Math.floor(turn * usable.length));
}
