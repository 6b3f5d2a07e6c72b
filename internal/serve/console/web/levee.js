// @ts-check
// The whole levee's two signals. Danger comes from the danger alarms and the values, and trust from
// the labels; neither ever stands in for the other.
import { lateText, peakText, stretchOf } from './alarms.js';
import { get, messageOf, poll } from './api.js';
import { byId, html, patch, update } from './dom.js';
import { badge, clock, count, labels, number, places, rateText, unitOf } from './format.js';
import { age, lost, status } from './link.js';
import { situation } from './situation.js';
import { drawStrip } from './strip.js';
import { showTroubles } from './troubles.js';

/** @import {Cell} from './situation.js' */
/** @import {Alarm, Overview, Status, StorageNode} from './types.js' */

/** One query for each alarm limit that is set. */
function alarmLimits() {
  const limits = Object.entries(status.limits).flatMap(([kind, { low, high }]) => [
    ...(high === null ? [] : [{ kind, side: 'above', limit: high }]),
    ...(low === null ? [] : [{ kind, side: 'below', limit: low }]),
  ]);
  return limits.map(({ kind, side, limit }) => ({
    text: `${kind} ${side} ${limit} ${unitOf(kind)}`,
    isHighPressure: kind === 'pressure' && side === 'above',
    params: { kind, [side]: String(limit), last: '2m' },
  }));
}

/** @param {Overview} overview @param {boolean} isHighPressure @returns {Cell[]} */
export function cellsOf(overview, isHighPressure) {
  // Slots are counted up to the watermark, and readings up to now.
  const from = Math.max(Date.parse(overview.from), Date.parse(status.start));
  const scale = (Date.parse(overview.to) - from) / Math.max(1, Date.parse(overview.watermark) - from);
  return overview.subregions.map((s) => {
    const alarming = s.readings + s.pending + s.banded_gaps - s.recovered;
    const heard = s.expected - s.silent;
    const dark = s.label === 'unavailable' || s.silent > heard || (s.retired > 0 && heard === 0);
    // A silent slot is no calm one, so it does not thin the share. But the few readings that come from a dark subregion
    // may have got out only because they are alarming. There the bar is the least that the share can be.
    const among = dark ? s.expected : heard;
    const share = among ? Math.min(1, alarming / (among * scale)) : 0;
    return {
      subregion: s.subregion, label: s.label, reason: s.reason ?? '', alarming, share, silent: s.silent, missing: s.expected - s.delivered,
      highest: isHighPressure ? s.highest : null,
      blind: dark || s.silent > 0, dark, excusing: s.retired > 0,
    };
  });
}

/** @param {Cell} a @param {Cell} b @returns {Cell} */
const merge = (a, b) => ({
  ...(labels.indexOf(a.label) <= labels.indexOf(b.label) ? a : b),
  alarming: a.alarming + b.alarming, share: Math.max(a.share, b.share), highest: a.highest ?? b.highest,
  blind: a.blind || b.blind, dark: a.dark || b.dark, excusing: a.excusing || b.excusing,
});

/** @param {Cell[]} cells @param {(s: Cell) => unknown} test */
const where = (cells, test) => cells.filter(test).map((s) => s.subregion);

/** @param {string} id @param {string} tone @param {string} headline @param {string} detail */
const signal = (id, tone, headline, detail) =>
  update(byId(id), [headline, detail], () => [html('p', { class: `headline ${tone}` }, headline), html('p', {}, detail)]);

/** So many dangers are named in the signal. The list of alarms has them all. */
const dangersNamed = 3;

/** @param {Alarm} alarm */
function latestRate({ rate, peak, km }) {
  if (!rate || !peak) return null;
  const place = rate.km.from === km?.from && rate.km.to === km.to ? 'It' : `At km ${rate.km.from} to ${rate.km.to} it`;
  return html('span', {}, ` ${place} was ${rateText(rate, unitOf(peak.kind))}, `, age(rate.to), ' ago.');
}

/** Gives each danger its own headline and peak, so that none hides behind another. @param {Alarm[]} dangers @param {string} hidden */
const nameDangers = (dangers, hidden) => update(byId('danger'), [dangers, hidden], () => [
  ...dangers.slice(0, dangersNamed).flatMap((alarm) => [
    html('p', { class: 'headline danger' }, `▲ Danger (${alarm.level}${alarm.late ? ', late' : ''}): ${[stretchOf(alarm), places(alarm.subregions, 3)].filter(Boolean).join(', ')}`),
    html('p', {}, lateText(alarm), alarm.peak && peakText(alarm.peak), latestRate(alarm)),
  ]),
  dangers.length > dangersNamed && html('p', { class: 'headline danger' }, `And ${count(dangers.length - dangersNamed, 'more place')}`),
  hidden !== '' && html('p', {}, hidden),
]);

/** @param {Cell[]} cells @param {string} limits */
function showDanger(cells, limits) {
  const blind = where(cells, (s) => s.blind);
  const dark = where(cells, (s) => s.dark);
  const total = cells.reduce((sum, s) => sum + s.alarming, 0);
  const peak = cells.reduce((a, b) => ((b.highest ?? -Infinity) > (a.highest ?? -Infinity) ? b : a));
  const { dangers, doubt } = situation;
  const hidden = [blind.length && `More could be hidden in ${places(blind)}.`, doubt && `${doubt}, so the alarms may be short or old.`].filter(Boolean).join(' ');
  const detail = [
    `${count(total, 'reading')} of ${limits} in the last 2 min.`,
    peak.highest === null ? '' : `Highest ${peak.highest.toFixed(1)} kPa, in subregion ${peak.subregion}.`,
    hidden,
  ].join(' ');
  if (dangers?.length) nameDangers(dangers, hidden);
  else if (!dangers) signal('danger', 'unknown', '? The alarms cannot be read', detail);
  else if (!limits) signal('danger', 'unknown', '? No danger alarm', 'No alarm limit is set.');
  else if (dark.length) signal('danger', 'unknown', `? Out of sight: ${places(dark, 3)}`, detail);
  else if (doubt) signal('danger', 'unknown', '? A danger alarm may be missing', detail);
  else if (total) signal('danger', '', `△ Isolated alarming readings in ${count(where(cells, (s) => s.alarming).length, 'subregion')}`, detail);
  else if (blind.length) signal('danger', '', '? None seen, but part of the levee is out of sight', detail);
  else signal('danger', '', 'No alarming reading', detail);
}

/** Added subregions are in no answer until they begin, but their nodes should be up by then. @param {StorageNode[]} nodes */
function addedText(nodes) {
  const down = nodes.filter((n) => n.state === 'down').map((n) => n.subregion);
  return nodes.length > 0 && `Not begun yet: ${places(nodes.map((n) => n.subregion), 3)}.${down.length ? ` ✕ Storage is down in ${places(down, 3)}.` : ''}`;
}

/** @param {Cell[]} cells @param {string | false} added */
export function showTrust(cells, added) {
  const groups = labels.map((label) => ({ label, members: where(cells, (s) => s.label === label) }));
  const complete = groups[groups.length - 1].members.length;
  const rest = groups.filter((g) => g.label !== 'complete' && g.members.length);
  const excusing = where(cells, (s) => s.excusing);
  update(byId('trust'), [groups, excusing, added], () => [
    html('p', { class: 'headline' }, `${number(complete)} of ${number(cells.length)} subregions are complete`),
    html('p', { class: 'labels' }, rest.length
      ? rest.map((g) => html('span', {}, badge(g.label), ` ${places(g.members, 4)}`))
      : [badge('complete'), ' No reading that could be alarming is missing.']),
    excusing.length > 0 && html('p', {}, `Nothing is expected of retired sensors in ${places(excusing, 4)}.`),
    added && html('p', {}, added),
  ]);
}

/** By subregion, the watermark of the latest overview in which it was available. @type {Map<number, string>} */
const accounted = new Map();

/** Says for how long some subregions have been unavailable, at most. A node that is down signs for nothing more. @param {StorageNode[]} nodes */
function unaccountedText(nodes) {
  const times = nodes.map((n) => accounted.get(n.subregion) ?? (n.state === 'down' && n.audited > status.start ? n.audited : ''));
  const [oldest, where] = [times.sort()[0], places(nodes.map((n) => n.subregion), 3)];
  return oldest ? ['? Up to ', age(oldest), ` not accounted for in ${where}`] : `? Not accounted for: ${where}`;
}

/** @param {StorageNode[]} nodes */
function unheardText(nodes) {
  const [stalest, where] = [nodes.map((n) => n.newest ?? '').sort()[0], places(nodes.map((n) => n.subregion), 3)];
  return stalest ? ['? Up to ', age(stalest), ` without a reading from ${where}`] : `? No recent reading from ${where}`;
}

/**
 * The watermark moves on whether or not anything arrives, so it is the data's age only where readings do, and a label vouches for them.
 * @param {Overview} overview @param {Cell[]} cells @param {StorageNode[]} nodes those of the cells
 */
function showAge({ watermark, to }, cells, nodes) {
  for (const { subregion, label } of cells) if (label !== 'unavailable') accounted.set(subregion, watermark);
  const overdue = Date.parse(watermark) - status.period_seconds * 1000;
  const stale = nodes.filter((n) => !n.newest || Date.parse(n.newest) < overdue);
  const out = nodes.filter((n) => cells[n.subregion].label === 'unavailable');
  const doubts = [...(out.length ? [unaccountedText(out)] : []), ...(stale.length ? [unheardText(stale)] : [])];
  patch(byId('freshness'),
    doubts.length
      ? doubts.map((text, i) => html('p', { class: i === 0 && 'headline unknown' }, text))
      : html('p', { class: 'headline' }, age(watermark), ' to the watermark'),
    new Set([...out, ...stale]).size < nodes.length && html('p', {}, `${doubts.length ? 'The rest is accounted' : 'Accounted'} for up to ${clock(watermark)}.`),
    html('p', {}, 'Asked ', age(to), ' ago.'));
}

/** Draws what rests on both the latest overview and the alarms. */
let showLatest = () => {};

/** @param {string} why */
function showUnknown(why) {
  // A process may list alarms while it answers no query.
  showLatest = () => (!lost && situation.dangers?.length ? nameDangers(situation.dangers, `More could be hidden: ${why}`) : signal('danger', 'unknown', '? Unknown', why));
  showLatest();
  patch(byId('freshness'), html('p', { class: 'headline unknown' }, '? Unknown'));
  signal('trust', 'unknown', '? Unknown', why);
  byId('strip').classList.add('stale');
}

async function look() {
  const limits = alarmLimits();
  const asked = limits.length ? limits : [{ isHighPressure: false, params: { kind: 'pressure', last: '2m' } }];
  /** @type {[Overview[], Status]} */
  const [overviews, latest] = await Promise.all([Promise.all(asked.map((limit) => get('v1/overview', limit.params))), get('v1/status')]);
  if (lost) return;
  showTroubles(latest);
  const { nodes } = latest;
  const cells = overviews
    .map((overview, i) => cellsOf(overview, asked[i].isHighPressure))
    .reduce((all, more) => all.slice(0, more.length).map((s, i) => merge(s, more[i]))) // more subregions may begin between two replies
    .map((s) => (limits.length ? s : { ...s, alarming: 0, share: 0 }));
  situation.cells = cells;
  showLatest = () => {
    showDanger(cells, limits.map((limit) => limit.text).join(' or '));
    drawStrip(cells, new Set(situation.dangers?.flatMap((alarm) => alarm.subregions)));
  };
  showLatest();
  showTrust(cells, addedText(nodes.slice(cells.length)));
  showAge(overviews[0], cells, nodes.slice(0, cells.length));
}

export function watchLevee() {
  addEventListener('dangers', () => showLatest());
  addEventListener('link', () => lost && showUnknown('No contact with the control center.'));
  poll(2000, look, (error) => showUnknown(messageOf(error)));
}
