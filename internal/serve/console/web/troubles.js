// @ts-check
// Says what is failing around the processes. Most of that raises no alarm.
import { byId, html, update } from './dom.js';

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

/** @param {Status} status */
export function showTroubles({ controls, nodes }) {
  const processes = [
    ...controls.map((c) => ({ name: `control ${c.control}`, troubles: c.troubles })),
    ...nodes.filter((n) => n.state !== 'down').map((n) => ({ name: `storage ${n.subregion}`, troubles: n.troubles })),
  ];
  const lines = Object.entries(meanings).flatMap(([trouble, meaning]) => {
    const at = processes.filter((p) => p.troubles?.includes(trouble)).map((p) => p.name);
    return at.length ? [`${meaning}: ${at.slice(0, 3).join(', ')}${at.length > 3 ? ` and ${at.length - 3} more` : ''}.`] : [];
  });
  update(byId('troubles'), lines, () => lines.map((line) => html('p', { class: 'error' }, line)));
}
