// @ts-check
// Says which shards have no standby left, and what is failing around the processes. Most of that raises no alarm.
import { byId, html, update } from './dom.js';
import { places } from './format.js';
import { membersOf } from './runs.js';
import { servers } from './servers.js';
import { view } from './view.js';

/** @import {Status} from './types.js' */

/** @type {Record<string, string>} */
const meanings = {
  webhook: 'The webhook fails, so alarms may be reaching nobody',
  certificate: 'A certificate needs renewing',
  names: 'Name lookups fail or are slow',
  log: 'The log cannot be written',
  output: "Nothing takes the output of 'levee up'",
  buffers: 'The system caps UDP buffers',
  kept: 'Kept answers are still being fetched',
};

/** Names those of some shards that have a part of the view, by their subregions. @param {number[]} shards @param {string} trouble */
function shardsLine(shards, trouble) {
  const size = servers?.shard_size ?? Infinity;
  const subregions = membersOf(view.runs).filter((s) => shards.includes(Math.floor(s / size)));
  return subregions.length ? [`${trouble}: ${places(subregions, 3)}.`] : [];
}

/** @param {Status} status */
export function showTroubles({ controls, nodes, on_standby: awake = [], no_standby_left: noneLeft = [] }) {
  const processes = [
    ...controls.map((c) => ({ name: `control ${c.control}`, troubles: c.troubles })),
    ...nodes.filter((n) => n.state !== 'down').map((n) => ({ name: `storage ${n.subregion}`, troubles: n.troubles })),
  ];
  const lines = Object.entries(meanings).flatMap(([trouble, meaning]) => {
    const at = processes.filter((p) => p.troubles?.includes(trouble)).map((p) => p.name);
    return at.length ? [`${meaning}: ${at.slice(0, 3).join(', ')}${at.length > 3 ? ` and ${at.length - 3} more` : ''}.`] : [];
  });
  lines.unshift(
    ...shardsLine(awake, 'Both replicas are lost, and only a standby watches. No other is left'),
    ...shardsLine(noneLeft.filter((shard) => !awake.includes(shard)), 'The standby is down, so none would take over from the replicas'));
  update(byId('troubles'), lines, () => lines.map((line) => html('p', { class: 'error' }, line)));
}
