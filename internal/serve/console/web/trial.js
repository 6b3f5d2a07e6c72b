// @ts-check
// The alarms that other rules would have raised. The rules begin as those in force, and nothing here applies them.
import { get } from './api.js';
import { html } from './dom.js';
import { saveAs } from './download.js';
import { badge, count, dated, measure, places, runs, unitOf } from './format.js';
import { gapTable } from './gaps.js';
import { askAbout } from './navigate.js';
import { askSlowly, lengthText, verdict } from './review.js';
import { ruleEditor } from './rules.js';
import { pagedTable } from './table.js';
import { names, view } from './view.js';

/** @import {Question} from './review.js' */
/** @import {Gap, Rule, Trial, TriedAlarm} from './types.js' */

/** An alarm's readings are shown for so many milliseconds on each side of its opening. */
const around = 300000;

const editor = ruleEditor();

/** The end of the window that the table is of. */
let end = '';

/** @param {TriedAlarm} alarm */
const lasted = ({ opened, closed }) => Date.parse(closed ?? end) - Date.parse(opened);

/** @param {TriedAlarm} alarm */
function openedButton({ opened, spells: [first] }) {
  const [from, to] = [-around, around].map((ms) => new Date(Date.parse(opened) + ms).toISOString());
  const onclick = () => askAbout([first.subregion], { kind: first.peak.kind, above: '', last: '', from, to });
  return html('button', { class: 'plain', title: 'Show the readings that would have raised it', onclick }, dated(opened));
}

/** @type {ReturnType<typeof pagedTable<TriedAlarm>>} */
const alarms = pagedTable('tried', 'Alarms that these rules would have raised', 10, {
  'Opened (UTC)': { text: (a) => dated(a.opened), cell: openedButton },
  For: { text: (a) => `${lengthText(lasted(a))}${a.closed ? '' : ', still open'}`, order: lasted },
  Level: { text: (a) => a.level },
  Subregions: { text: (a) => `${runs(a.subregions)}${a.stretches ? ` ${a.stretches.join(', ')}` : ''}`, order: (a) => a.subregions[0] },
  Peak: { text: ({ peak }) => `${measure(peak.value, unitOf(peak.kind))}${peak.by_band ? ' or beyond' : ''}${peak.km ? ` at km ${peak.km.toFixed(3)}` : ''}`, order: (a) => a.peak.value },
  Rules: { text: (a) => a.rules.join(', ') },
  Label: { text: (a) => a.label, cell: (a) => badge(a.label) },
});

const gaps = gapTable('trial-gaps', 'The first gaps that could have met a rule too', (gap) => unitOf(/** @type {Gap & {kind: string}} */ (gap).kind));

/** @param {Trial} trial @param {Rule[]} rules as they were typed */
function show(trial, rules) {
  end = trial.to;
  alarms.show(trial.alarms, 'new');
  gaps.show(trial.gaps, 'new');
  const actions = trial.alarms.filter((a) => a.level === 'action').length;
  // JSON is YAML too.
  const save = () => saveAs(new Blob([rules.length ? `danger:\n${rules.map((rule) => `  - ${JSON.stringify(rule)}\n`).join('')}` : 'danger: []\n']), 'rules.yaml');
  return [
    verdict(trial, [
      `${rules.length ? 'These' : 'The default'} rules would have raised ${trial.alarms.length ? `${count(trial.alarms.length, 'alarm')}, ${actions} of them for action` : 'no alarm'}. Nothing has been changed.`,
      trial.unwatched.length > 0 && ` No rule covers ${places(trial.unwatched)}.`,
    ], html('button', { id: 'save-rules', title: 'A file for levee rules apply', onclick: save }, 'Save the rules')),
    alarms.element, gaps.element,
  ];
}

/** The view whose rules the editor was filled with. */
let filledFor = '';

/** @type {Question} */
export const trialQuestion = {
  title: 'Try other rules',
  fields: editor.element,
  async open() {
    const { key } = view;
    if (filledFor === key || editor.edited()) return;
    editor.fill((await get('v1/rules', names.districts.some((d) => d.name === key) ? { district: key } : {})).rules);
    filledFor = key;
  },
  async ask(scope, signal) {
    const rules = editor.read();
    const trial = await askSlowly('v1/rules/trial', { ...scope, rules: JSON.stringify(rules) }, signal);
    return () => show(trial, rules);
  },
};
