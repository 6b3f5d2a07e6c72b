// @ts-check
// The operator log, notes in it, and the report for a handover.
import { byId, html, patch, update } from './dom.js';
import { download, stamp } from './download.js';
import { count, coverage, dated, doubtOf, none, number } from './format.js';
import { describeKept, keptLine, known } from './kept.js';
import { status } from './link.js';
import { actionButton, showFailure } from './operator.js';
import { membersOf } from './runs.js';
import { emptyOnLeaving, mayActOn, pollView, view } from './view.js';

/** @import {Action, Coverage, Paged} from './types.js' */

/** @type {Record<string, string>} */
const verbs = { ack: 'acknowledged alarm', clear: 'cleared alarm', retire: 'retired', enroll: 'enrolled', revoke: 'revoked', withdraw: 'withdrew an action on', note: 'noted on', rules: 'applied' };

/** So many entries of a list are in sight, and so many more can be unfolded. */
const [shown, folded] = [8, 200];
/** So many actions are asked for, since one entry may stand for many. */
const actionsAsked = 1000;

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
  [a, ...more].some((b) => b.pending) && html('small', { title: 'It is on one disk only, so far.' }, ' (pending)'),
  keptLine(a));

/** The newest first. @param {string} id @param {string} title @param {Action[][]} runs @param {Paged} page */
function listOf(id, title, runs, { more }) {
  const newest = runs.slice(-shown - folded).reverse();
  const rest = (more || runs.length > newest.length) && html('p', { class: 'quiet' }, 'For the rest, see ', html('code', {}, 'levee actions'));
  return runs.length > 0 && html('section', { id }, html('h3', {}, title), newest.slice(0, shown).map(entry),
    runs.length > shown ? html('details', {}, html('summary', {}, `${number(runs.length - shown)}${more ? ' or more' : ''} earlier`), newest.slice(shown).map(entry), rest) : rest);
}

/** @param {import('./view.js').GetInView} get @param {string} only @param {number} limit @returns {Promise<{actions: Action[]} & Coverage & Paged>} */
const newestOf = (get, only, limit) => get('v1/actions', { only, limit: String(limit) });

/** A note and a report are about the view. A district's note that names no place is about that district. */
function showHandover() {
  const about = mayActOn(membersOf(view.runs)) ? view.params : {};
  const report = () => download(`v1/report?${new URLSearchParams({ last: byId('report-hours', HTMLSelectElement).value, ...view.params })}`,
    `levee-report-${stamp(status.now)}.html`, byId('report-progress'));
  patch(byId('handover'),
    actionButton('Note', 'something for the handover', 'It goes into the operator log and the report.', ['v1/notes'], [about]),
    html('select', { id: 'report-hours', 'aria-label': 'Length of the report' }, [12, 1, 24, 72].map((h) => html('option', { value: `${h}h` }, `last ${h} h`))),
    html('button', { id: 'report', onclick: report }, 'Report'));
}

export function watchLog() {
  showHandover();
  addEventListener('view', showHandover);
  emptyOnLeaving('log');
  pollView(10000, async (get) => {
    const [notes, others] = await Promise.all([newestOf(get, 'notes', shown + folded), newestOf(get, 'actions', view.wide ? shown + folded : actionsAsked)]);
    const leastSure = doubtOf(notes) ? notes : others;
    const ids = [notes, others].flatMap((list) => list.actions.flatMap((a) => a.kept ?? []).slice(-shown - folded));
    const { signal } = view;
    const show = () => signal.aborted || update(byId('log'), [notes, others, ids.map((id) => known.get(id))], () => [
      coverage(leastSure),
      notes.actions.length + others.actions.length === 0 && none(leastSure, 'No operator has acted.'),
      // Notes are for the next person, so no routine action may push them out of sight.
      listOf('notes', 'Notes', runsOf(notes.actions), notes),
      listOf('actions', 'Actions', runsOf(others.actions), others),
    ]);
    show();
    await describeKept(ids, show);
  }, showFailure('log'));
}
