// @ts-check
// The operator log, notes in it, and the report for a handover.
import { get, poll } from './api.js';
import { byId, fill, html, update } from './dom.js';
import { download, stamp } from './download.js';
import { count, coverage, dated, none, number } from './format.js';
import { status } from './link.js';
import { actionButton, showFailure } from './operator.js';

/** @import {Action, Coverage} from './types.js' */

/** @type {Record<string, string>} */
const verbs = { ack: 'acknowledged alarm', clear: 'cleared alarm', retire: 'retired', enroll: 'enrolled', revoke: 'revoked', withdraw: 'withdrew an action on', note: 'noted on', rules: 'applied' };

/** So many entries of a list are in sight, and so many more can be unfolded. */
const [shown, folded] = [8, 200];

/** Gathers the runs of one order given for many sensors. @param {Action[]} actions */
function runsOf(actions) {
  /** @type {Action[][]} */
  const runs = [];
  for (const a of actions) {
    const last = runs.at(-1);
    if (last && a.subject.startsWith('sensor ') && last[0].what === a.what && last[0].by === a.by && last[0].comment === a.comment) last.push(a);
    else runs.push([a]);
  }
  return runs;
}

/** @param {Action[]} run */
const entry = ([a, ...more]) => html('p', { class: 'entry', 'data-key': `${a.at} ${a.subject}`, title: more.length > 0 && [a, ...more].map((b) => b.subject).join(', ') },
  html('small', {}, dated(a.at)), ' ', html('bdi', {}, a.by), ` ${verbs[a.what] ?? a.what} ${more.length ? count(more.length + 1, 'sensor') : a.subject} `,
  html('q', {}, html('bdi', { class: 'words' }, a.comment)),
  [a, ...more].some((b) => b.pending) && html('small', { title: 'It is on one disk only, so far.' }, ' (pending)'));

/** The newest first. @param {string} id @param {string} title @param {Action[][]} runs */
function listOf(id, title, runs) {
  const newest = runs.slice(-shown - folded).reverse();
  return runs.length > 0 && html('section', { id }, html('h3', {}, title), newest.slice(0, shown).map(entry),
    runs.length > shown && html('details', {}, html('summary', {}, `${number(runs.length - shown)} earlier`), newest.slice(shown).map(entry),
      runs.length > newest.length && html('p', { class: 'quiet' }, 'For the rest, see ', html('code', {}, 'levee actions'))));
}

export function watchLog() {
  const hours = html('select', { 'aria-label': 'Length of the report' }, [12, 1, 24, 72].map((h) => html('option', { value: `${h}h` }, `last ${h} h`)));
  const report = () => download(`v1/report?last=${hours.value}`, `levee-report-${stamp(status.now)}.html`, byId('report-progress'));
  fill(byId('handover'),
    actionButton('Note', 'something for the handover', 'It goes into the operator log and the report.', ['v1/notes']),
    hours, html('button', { id: 'report', onclick: report }, 'Report'));
  poll(10000, async () => {
    /** @type {{actions: Action[]} & Coverage} */
    const log = await get('v1/actions');
    update(byId('log'), log, () => [
      coverage(log),
      log.actions.length === 0 && none(log, 'No operator has acted.'),
      // Notes are for the next person, so no routine action may push them out of sight.
      listOf('notes', 'Notes', runsOf(log.actions.filter((a) => a.what === 'note'))),
      listOf('actions', 'Actions', runsOf(log.actions.filter((a) => a.what !== 'note'))),
    ]);
  }, showFailure('log'));
}
