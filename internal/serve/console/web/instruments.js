// @ts-check
// The fixed instruments of the view: a list of them, the readings of one, and the river gauge that is nearest to a place.
import { byId, fill, html, update } from './dom.js';
import { coverage, doubtOf } from './format.js';
import { gaugeIn, intervalOf, valueText } from './gauge.js';
import { age, now, status } from './link.js';
import { showFailure } from './operator.js';
import { pagedTable } from './table.js';
import { pollView, view } from './view.js';

/** @import {Coverage, Instrument} from './types.js' */

/** The tone and the words of each state, the most pressing first. @type {Record<string, [string, string]>} */
const states = {
  'beyond-limit': ['danger', '▲ past limit'],
  unknown: ['unavailable', '✕ unknown'],
  silent: ['gaps-explained', '≈ silent'],
  ok: ['', 'reporting'],
  waiting: ['', 'not yet due'],
  ended: ['', 'ended'],
};

/** @param {Instrument} instrument */
const urgency = ({ state }) => Object.keys(states).indexOf(state);

/** So many of an instrument's intervals are drawn when it is chosen in the list. */
const intervalsShown = 96;

/** The list as last heard of. @type {Instrument[]} */
let known = [];

/** The name of the one whose readings are drawn. */
let chosen = '';

const showGauge = gaugeIn(byId('instrument'));

function showChosen() {
  const instrument = known.find((i) => i.name === chosen);
  const end = instrument?.until ? Math.min(now(), Date.parse(instrument.until)) : now();
  showGauge(instrument && { instrument, window: { from: new Date(end - intervalsShown * intervalOf(instrument)).toISOString(), to: new Date(end).toISOString() } });
}

/** @param {Instrument} instrument */
function choose({ name }) {
  chosen = chosen === name ? '' : name;
  showChosen();
}

/** @param {Instrument} instrument */
const newestText = ({ latest, unit }) => (latest ? valueText(latest.value, unit) : 'none');

/** @type {Record<string, import('./table.js').Column<Instrument>>} */
const columns = {
  Name: { text: (i) => i.name, cell: (i) => html('button', { class: 'plain', title: i.quantity, onclick: () => choose(i) }, i.name) },
  km: { text: (i) => String(i.km), order: (i) => i.km },
  Newest: { text: newestText, order: (i) => i.latest?.value ?? -Infinity, cell: (i) => [newestText(i), i.latest && html('span', { class: 'quiet' }, ', ', age(i.latest.time), ' ago')] },
  State: { text: (i) => states[i.state][1], order: urgency, cell: (i) => html('span', { class: states[i.state][0] && `badge ${states[i.state][0]}` }, states[i.state][1]) },
};

/** Returns the river gauge of the view that is nearest to a subregion, of those in service in a window. @param {number} subregion @param {{from: string, to: string}} window */
export function gaugeNear(subregion, { from, to }) {
  /** @param {Instrument} instrument */
  const distance = ({ km }) => Math.abs(km - ((subregion + 0.5) * status.length) / 1000);
  return known.filter((i) => i.quantity === 'level' && i.from <= to && (!i.until || i.until > from)).sort((a, b) => distance(a) - distance(b)).at(0);
}

/** @param {Instrument[]} instruments */
function setKnown(instruments) {
  const changed = instruments.map((i) => i.name).join() !== known.map((i) => i.name).join();
  known = instruments;
  byId('instruments-card').hidden = known.length === 0;
  if (changed) dispatchEvent(new Event('instruments'));
  showChosen();
}

export function watchInstruments() {
  const list = pagedTable('instruments', '', 8, columns);
  fill(byId('instrument-list'), list.element);
  addEventListener('view', () => setKnown([]));
  pollView(10000, async (get) => {
    if (view.wide) return; // it asks only for short replies, and a network may have 10,000 instruments
    /** @type {{instruments: Instrument[]} & Coverage} */
    const reply = await get('v1/instruments');
    list.show(reply.instruments.toSorted((a, b) => urgency(a) - urgency(b)), known.length ? 'renewed' : 'new');
    update(byId('instruments-note'), doubtOf(reply), () => coverage(reply));
    setKnown(reply.instruments);
  }, showFailure('instruments-note'));
}
