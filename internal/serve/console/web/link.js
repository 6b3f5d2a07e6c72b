// @ts-check
// Watches the connection to the control center, and keeps the server's time.
import { get, messageOf, poll, Problem, refresh, server, useServer } from './api.js';
import { byId, html, update } from './dom.js';
import { clock, dated, duration } from './format.js';
import { keepCopy } from './offline.js';
import { servers, setOwnShard } from './servers.js';
import { situation } from './situation.js';

/** @import {Status} from './types.js' */

// A server that dies is noticed within the pause, and one that hangs within both.
const pause = 500;
const patience = 1500;

// Bits of Levee-Doubts.
const severed = 8;
const cutOff = 16;

/** The latest status. Set before connect resolves. @type {Status} */
export let status;

/** Why the server is lost, or empty while it answers. */
export let lost = '';

let heard = 0;

/** The server's time, carried forward on a clock that the user cannot set. */
export const now = () => Date.parse(status.now) + performance.now() - heard;

/** An element that keeps showing how long ago a time was. @param {string} time */
export const age = (time) => html('span', { 'data-since': time }, duration(now() - Date.parse(time)));

/** The control processes as last heard of. They are stored, so that a page which starts from its copy has somewhere to go. @type {Status['controls']} */
let controls = JSON.parse(localStorage.getItem('controls') ?? '[]');

/** A link to this view at another process. It carries no token. @param {string} url */
const addressLink = (url) => html('a', { href: url, onclick: (event) => (event.currentTarget.search = location.search) }, new URL(url).host);

function showAddresses() {
  const known = controls.flatMap(({ control, url }) => (url ? [{ control, url }] : []));
  update(byId('addresses'), known, () => known.length > 1 &&
    ['These serve this page too:', known.map(({ control, url }) => html('span', {}, `control ${control} at `, addressLink(url)))]);
}

/** @param {Status['controls']} latest */
function remember(latest) {
  if (JSON.stringify(latest) !== JSON.stringify(controls)) localStorage.setItem('controls', JSON.stringify(latest));
  controls = latest;
  showAddresses();
}

/** Whether the server has refused the token. Nothing is watched then, so the title must not look calm. */
let signedOut = false;

export function showSignedOut() {
  signedOut = true;
  showTitle();
}

/** A tab that is out of sight shows only its title. */
function showTitle() {
  const waiting = situation.dangers?.filter((a) => !a.acknowledged) ?? [];
  const level = waiting.some((a) => a.level === 'action') ? 'action' : 'warning';
  document.title = signedOut ? 'SIGNED OUT · Levee' : [lost && 'NO SERVER', waiting.length && `▲ DANGER (${level})`, 'Levee'].filter(Boolean).join(' · ');
}
addEventListener('dangers', showTitle);

/** @param {string} why */
function setLost(why) {
  const changed = why !== lost;
  lost = why;
  document.body.classList.toggle('lost', why !== '');
  showTitle();
  update(byId('link'), [why, server, status?.control], () => (why ? '✕ No server' : ['● Live', server && `, from ${status.gateway === undefined ? `control ${status.control}` : `gateway ${status.gateway}`} at `, server && addressLink(server)]));
  byId('lost').hidden = !why;
  if (status) showFitness();
  if (!changed) return;
  const since = status ? ` Nothing on this page is newer than ${clock(status.now)} UTC.` : '';
  byId('lost').textContent = `✕ No contact with the control center. ${why}${since}`;
  dispatchEvent(new Event('link'));
  if (!why) refresh();
}

function tick() {
  byId('clock').textContent = `${dated(now())} UTC`;
  for (const element of document.querySelectorAll('[data-since]')) {
    const text = duration(now() - Date.parse(element.getAttribute('data-since') ?? ''));
    if (element.textContent !== text) element.textContent = text;
  }
}

/** What the process that answered says of itself. The list leaves out replicas that have been removed. @param {Status} found */
function ownEntry({ control, controls, gateway, clock }) {
  if (gateway !== undefined) return { state: clock.state === 'in-step' ? 'up' : 'not-ready', reason: clock.reason };
  return controls.find((c) => c.control === control) ?? { state: 'removed', reason: `control ${control} has been removed` };
}

/** Warns while the process in use is unfit, and the page has found no better. */
function showFitness() {
  const { state, reason } = ownEntry(status);
  byId('unfit').hidden = state === 'up' || lost !== '';
  update(byId('unfit'), [state, reason], () => `? What this page shows may be short or old: ${reason ?? state}.`);
}

/** @param {string} from @returns {Promise<Status>} */
async function statusOf(from) {
  const ask = (/** @type {string} */ path) => get(path, { only: 'own' }, patience, from);
  // A process that takes long to catch up lists its alarms meanwhile, and has its status at another path.
  /** @type {Doubted} */
  const found = await ask('v1/status').catch((error) => (error.status === 503 ? ask('console/status').catch(() => Promise.reject(error)) : Promise.reject(error)));
  // A process that is cut off or has a wrong clock says so of itself. One that lacks another shard is up until it knows that a replica runs.
  const { state, reason } = ownEntry(found);
  return state === 'up' && !((found.doubts ?? 0) & severed) ? found : Promise.reject(Object.assign(new Problem(503, reason ?? state), { found, from }));
}

/** @typedef {Status & {doubts?: number}} Doubted */
/** @typedef {{found?: Doubted, from: string}} Unfit */

/** Of processes that are all unfit or silent, returns the one that answered with the least doubts, and of equals the one in use. @param {Status | undefined} inUse @param {Unfit[]} others */
function leastUnfit(inUse, others) {
  /** @type {readonly [string, Doubted] | undefined} */
  let best = inUse && [server, inUse];
  for (const { found, from } of others) {
    if (found && (!best || (found.doubts ?? 0) < (best[1].doubts ?? 0)) && ownEntry(found).state !== 'removed') best = [from, found];
  }
  return best;
}

/** The processes that may do better than an unfit one. If it only lacks another shard, those are its replicas: the rest may lack its own. @param {Doubted} unfit */
function rivalsOf({ control, controls, doubts = 0 }) {
  const shard = controls.find((c) => c.control === control)?.shard;
  return doubts & severed && doubts < cutOff ? controls.filter((c) => c.shard === shard) : controls;
}

/** @param {unknown} error */
const isRefusal = (error) => error instanceof Problem && error.status === 401;

/** A process that cannot reach the others does not call a token wrong, since it may be new. @param {unknown} error */
const doubtsToken = (error) => messageOf(error).includes('does not know the token');

/** Moves to another control process if the one in use fails or is unfit, and another is better. */
async function statusOfAny() {
  try {
    return await statusOf(server);
  } catch (error) {
    const unfit = /** @type {{found?: Status}} */ (error).found;
    if (error instanceof Problem && error.final) throw error;
    const others = (unfit ? rivalsOf(unfit) : controls).flatMap((c) => (c.url && c.control !== (unfit ?? status)?.control ? [c.url] : []));
    // Those are only the processes nearby, which may all be lost together.
    if (!unfit) others.push(...(servers?.gateways ?? []).filter((url) => url !== server));
    const [address, found] = await Promise.any(others.map(async (url) => /** @type {const} */ ([url, await statusOf(url)])))
      .catch(({ errors }) => leastUnfit(unfit, errors) ?? Promise.reject(errors.find(isRefusal) ?? errors.find(doubtsToken) ?? error));
    if (address !== server) useServer(address);
    return found;
  }
}

/** A token's end is shown for the length of a shift before it, so that nobody is signed out unawares. @param {Status} status */
function roleText({ token_name: name, role, token_district: district, token_expires: end, now: time }) {
  const ending = !!end && Date.parse(end) - Date.parse(time) < 12 * 3600000;
  return [name, role === 'operator' ? 'Operator' : 'Viewer (read only)', district, ending && `until ${clock(end)}`].filter(Boolean).join(' · ');
}

/** Resolves once the server has answered, and watches it from then on. @param {(why: string) => void} refused @returns {Promise<void>} */
export function connect(refused) {
  setInterval(() => status && tick(), 250);
  showAddresses();
  return new Promise((resolve) => {
    const beat = async () => {
      status = await statusOfAny();
      if (!heard && !server) keepCopy();
      heard = performance.now();
      if (status.gateway === undefined) remember(status.controls); // a gateway's own status lists none
      byId('role').textContent = roleText(status);
      signedOut = false;
      setOwnShard(status.controls.find((c) => c.control === status.control)?.shard);
      setLost('');
      resolve();
    };
    poll(pause, beat, (error) => {
      if (isRefusal(error)) refused('The server does not accept that token.');
      else if (!heard && doubtsToken(error)) refused('The server does not know that token. If it is a new one, leave this page open: the server may have yet to learn of it.');
      else setLost(messageOf(error));
    });
  });
}
