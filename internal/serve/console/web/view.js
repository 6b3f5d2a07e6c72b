// @ts-check
// The part of the network that the page shows: all of it, a district, or some subregions. The page asks about no more than that.
import { follow, go, params } from './address.js';
import { get, poll, refresh } from './api.js';
import { byId, html, update } from './dom.js';
import { count, places } from './format.js';
import { status } from './link.js';
import { holds, isRuns, membersOf, parseRuns, runsOf, runsText } from './runs.js';
import { setServers } from './servers.js';

/** @import {Run} from './runs.js' */
/** @import {Settings} from './types.js' */

/** A view of more subregions is wide: it gets short replies, which sum up each district, and no list of sensors. */
const mostInDetail = 400;

/** The network's named places, as of an edition of its settings. @type {Omit<Settings, 'districts'> & {districts: {name: string, subregions: number[]}[]}} */
export let names = { edition: -1, stretches: [], districts: [], breaks: [] };

/**
 * Its key stands for it in the address, and its params in a request. Its signal aborts when the page leaves it.
 * @typedef {{key: string, title: string, runs: Run[], size: number, whole: boolean, wide: boolean, params: Record<string, string>, signal: AbortSignal}} View
 */

/** Set before startView resolves. @type {View} */
export let view;

let leaving = new AbortController();

/** @param {string | undefined} name */
const districtNamed = (name) => names.districts.find((d) => d.name.toLowerCase() === name?.toLowerCase());

/** A district's staff begin in their own. An address that names nothing which exists shows all. */
function wanted() {
  const key = params().get('view') ?? status.token_district ?? '';
  const district = districtNamed(key);
  if (district) return { key: district.name, title: district.name, members: district.subregions };
  const members = isRuns(key) ? [...new Set(membersOf(parseRuns(key)))].filter((s) => s < status.subregions).sort((a, b) => a - b) : [];
  if (members.length) return { key, title: places(members, 3).replace('s', 'S'), members };
  return { key: 'all', title: names.districts.length ? 'All districts' : 'The whole levee', members: membersOf([[0, status.subregions - 1]]) };
}

function showChoice() {
  const choices = [['all', names.districts.length ? 'All districts' : 'The whole levee'], ...names.districts.map((d) => [d.name, d.name])];
  if (!choices.some(([key]) => key === view.key)) choices.push([view.key, view.title]);
  const choice = byId('view', HTMLSelectElement);
  update(choice, choices, () => choices.map(([key, title]) => html('option', { value: key, 'data-key': key }, title)));
  [choice.value, choice.hidden] = [view.key, choices.length === 1];
  byId('network').textContent = view.whole ? `${count(status.subregions, 'subregion')} · ${count(status.sensors, 'sensor')}` : count(view.size, 'subregion');
}

function settle() {
  const { key, title, members } = wanted();
  const [runs, whole, before] = [runsOf(members), key === 'all', view];
  if (before?.key !== key || runsText(before.runs) !== runsText(runs)) {
    const left = leaving;
    leaving = new AbortController();
    view = { key, title, runs, whole, size: members.length, wide: members.length > mostInDetail, params: whole ? {} : { subregions: runsText(runs) }, signal: leaving.signal };
    left.abort();
    dispatchEvent(new Event('view'));
    refresh();
  }
  showChoice();
}

/** @param {string} key of a View */
export const showView = (key) => go({ view: key, map: '', peak: '' });

/** @param {number} subregion */
export const districtOf = (subregion) => names.districts.find((d) => d.subregions.includes(subregion));

/** Reports whether the token may act on some subregions. The server would refuse the rest. @param {number[]} subregions */
export function mayActOn(subregions) {
  if (!status.token_district) return true;
  const own = runsOf(districtNamed(status.token_district)?.subregions ?? []);
  return subregions.length > 0 && subregions.every((s) => holds(own, s));
}

/** @typedef {(path: string, params?: Record<string, string>) => Promise<any>} GetInView */

/**
 * Is poll for something of the view. What comes for a view that the page has left is dropped.
 * @param {number} pause @param {(get: GetInView) => Promise<void>} step @param {(error: unknown) => void} failed
 */
export const pollView = (pause, step, failed) => poll(pause, async () => {
  const { params, signal } = view;
  /** @type {GetInView} */
  const getInView = async (path, more = {}) => {
    const reply = await get(path, { ...more, ...params }, 5000, undefined, signal);
    signal.throwIfAborted();
    return reply;
  };
  await step(getInView).catch((error) => signal.aborted || failed(error));
}, failed);

/** Empties an element whenever the view changes, since what it shows is of another place. @param {string} id */
export const emptyOnLeaving = (id) => addEventListener('view', () => update(byId(id), null, () => html('p', { class: 'quiet' }, 'Fetching…')));

async function renewNames() {
  if (names.edition === status.edition) return;
  // Without the list of servers, every request goes to the process in use, which passes it on.
  get('v1/servers').then(setServers, () => {});
  /** @type {Settings} */
  const { edition, stretches, districts, breaks } = await get('v1/settings');
  names = { edition, stretches, breaks, districts: districts.map(({ name, subregions }) => ({ name, subregions: membersOf(parseRuns(subregions)) })) };
  if (view) settle();
  dispatchEvent(new Event('names'));
}

/** Until the names have come, the page shows the whole network without them. The lists say if the server is lost. */
export async function startView() {
  await renewNames().catch(() => {});
  follow(settle);
  byId('view').addEventListener('change', () => showView(byId('view', HTMLSelectElement).value));
  poll(1000, renewNames, () => {});
}
