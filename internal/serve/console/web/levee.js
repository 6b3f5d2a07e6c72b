// @ts-check
// The view's signals. Danger comes from the danger alarms and the values, and trust from
// the labels; neither ever stands in for the other.
import { messageOf } from './api.js';
import { lateText, othersText, peakText } from './card.js';
import { byId, html, patch, update } from './dom.js';
import { badge, clock, count, labels, number, places, rateText, unitOf } from './format.js';
import { kmText, placesOf } from './lengths.js';
import { age, lost, status } from './link.js';
import { membersOf, parseRuns } from './runs.js';
import { highShare, situation, widespread } from './situation.js';
import { drawStrip } from './strip.js';
import { showTroubles } from './troubles.js';
import { pollView, view } from './view.js';

/** @import {Cell} from './situation.js' */
/** @import {Alarm, BriefOverview, Overview, Status, StorageNode} from './types.js' */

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

/** The rough cells of a wide view. @param {BriefOverview} overview @param {boolean} isHighPressure @returns {Cell[]} */
const roughCellsOf = (overview, isHighPressure) => overview.by_district.flatMap((district) => {
  const [high, silent, dark, retired, ...labelled] = [district.widespread, district.silent, district.dark, district.retired, ...labels.map((label) => district.labels[label])]
    .map((runs) => new Set(membersOf(parseRuns(runs))));
  return membersOf(parseRuns(district.subregions)).map((s) => ({
    subregion: s, label: labels.find((_, i) => labelled[i].has(s)) ?? 'complete', reason: '', alarming: null, share: high.has(s) ? highShare : 0,
    silent: Number(silent.has(s)), missing: 0, highest: isHighPressure && s === district.highest_in ? district.highest ?? null : null,
    blind: dark.has(s) || silent.has(s), dark: dark.has(s), excusing: retired.has(s),
  }));
}).sort((a, b) => a.subregion - b.subregion);

/** @param {Cell} a @param {Cell} b @returns {Cell} */
const merge = (a, b) => ({
  ...(labels.indexOf(a.label) <= labels.indexOf(b.label) ? a : b),
  alarming: a.alarming === null ? null : a.alarming + (b.alarming ?? 0), share: Math.max(a.share, b.share), highest: a.highest ?? b.highest,
  blind: a.blind || b.blind, dark: a.dark || b.dark, excusing: a.excusing || b.excusing,
});

/** @param {Cell[]} cells @param {(s: Cell) => unknown} test */
const where = (cells, test) => cells.filter(test).map((s) => s.subregion);

/** @param {string} id @param {string} tone @param {string} headline @param {string} detail */
const signal = (id, tone, headline, detail) =>
  update(byId(id), [headline, detail], () => [html('p', { class: `headline ${tone}` }, headline), html('p', {}, detail)]);

/** So many dangers are named in the signal. The list of alarms has them all. */
const dangersNamed = 2;

/** A wide alarm's rate is that of its worst place, which need not be where its peak is. @param {Alarm} alarm */
function latestRate({ rate, peak, km }) {
  if (!rate || !peak) return null;
  const place = rate.km.from === km?.from && rate.km.to === km.to ? 'It' : `At ${kmText(rate.km)} it`;
  return html('span', {}, ` ${place} was ${rateText(rate, unitOf(peak.kind))}, `, age(rate.to), ' ago.');
}

/** A short list has only some of the open alarms, and counts the rest. */
const openDangers = () => (situation.byDistrict.length ? situation.byDistrict.reduce((sum, d) => sum + (d.kinds.danger ?? 0), 0) : situation.dangers?.length ?? 0);

/** Gives each danger its own headline and peak, so that none hides behind another. @param {string} hidden */
function nameDangers(hidden) {
  const [all, districts] = [openDangers(), situation.byDistrict.filter((d) => d.kinds.danger).length];
  const named = situation.dangers?.slice(0, dangersNamed) ?? [];
  /** @param {Alarm} alarm */
  const placeOf = (alarm) => [view.whole && alarm.district, placesOf(alarm).text, !alarm.km && places(alarm.subregions, 3)].filter(Boolean).join(', ');
  update(byId('danger'), [named, all, districts, hidden], () => [
    ...named.flatMap((alarm) => [
      html('p', { class: 'headline danger' }, `▲ Danger (${alarm.level}${alarm.late ? ', late' : ''}): ${placeOf(alarm)}`),
      html('p', { class: 'brief' },
        html('b', {}, placesOf(alarm).protects.length > 0 && `It protects ${placesOf(alarm).protects.join(' and ')}. `, othersText(alarm), ' '),
        lateText(alarm), alarm.peak && peakText(alarm.peak), latestRate(alarm)),
    ]),
    html('p', {}, all > named.length && html('b', { class: 'danger' }, `▲ ${count(all, 'danger alarm')} in all${districts > 1 ? `, in ${districts} districts` : ''}. `), hidden),
  ]);
}

/** @param {Cell[]} cells @param {number} total the alarming readings @param {string} limits */
function showDanger(cells, total, limits) {
  const blind = where(cells, (s) => s.blind);
  const dark = where(cells, (s) => s.dark);
  const peak = cells.reduce((a, b) => ((b.highest ?? -Infinity) > (a.highest ?? -Infinity) ? b : a));
  const { dangers, doubt } = situation;
  const hidden = [blind.length && `More could be hidden in ${places(blind, 4)}.`, doubt && `${doubt}, so the alarms may be short or old.`].filter(Boolean).join(' ');
  const detail = [
    `${count(total, 'reading')} of ${limits} in the last 2 min.`,
    peak.highest === null ? '' : `Highest ${peak.highest.toFixed(1)} kPa, in subregion ${peak.subregion}.`,
    hidden,
  ].join(' ');
  const [high, any] = [where(cells, widespread), where(cells, (s) => s.alarming)];
  if (openDangers()) nameDangers(hidden);
  else if (!dangers) signal('danger', 'unknown', '? The alarms cannot be read', detail);
  else if (!limits) signal('danger', 'unknown', '? No danger alarm', 'No alarm limit is set.');
  else if (dark.length) signal('danger', 'unknown', `? Out of sight: ${places(dark, 3)}`, detail);
  else if (doubt) signal('danger', 'unknown', '? A danger alarm may be missing', detail);
  else if (high.length) signal('danger', '', `△ Many alarming readings, but no alarm, in ${places(high, 3)}`, detail);
  else if (total) signal('danger', '', `△ Isolated alarming readings${any.length ? ` in ${count(any.length, 'subregion')}` : ''}`, detail);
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

/** Says for how long some subregions have been unavailable, at most. A node that is down signs for nothing more. @param {number[]} out @param {StorageNode[]} nodes */
function unaccountedText(out, nodes) {
  const signed = new Map(nodes.filter((n) => n.state === 'down' && n.audited > status.start).map((n) => [n.subregion, n.audited]));
  const oldest = out.map((s) => accounted.get(s) ?? signed.get(s) ?? '').reduce((a, b) => (a < b ? a : b));
  return oldest ? ['? Up to ', age(oldest), ` not accounted for in ${places(out, 1)}`] : `? Not accounted for: ${places(out, 1)}`;
}

/** @param {StorageNode[]} nodes */
function unheardText(nodes) {
  const [stalest, where] = [nodes.map((n) => n.newest ?? '').sort()[0], places(nodes.map((n) => n.subregion), 3)];
  return stalest ? ['? Up to ', age(stalest), ` without a reading from ${where}`] : `? No recent reading from ${where}`;
}

/**
 * The watermark moves on whether or not anything arrives, so it is the data's age only where readings do, and a label vouches for them.
 * A wide view lists too few nodes to tell where readings have stopped, so it goes by the silent slots.
 * @param {Overview | BriefOverview} overview @param {Cell[]} cells @param {StorageNode[]} nodes those of the cells
 */
function showAge({ watermark, to }, cells, nodes) {
  for (const { subregion, label } of cells) if (label !== 'unavailable') accounted.set(subregion, watermark);
  const overdue = Date.parse(watermark) - status.period_seconds * 1000;
  const stale = view.wide ? [] : nodes.filter((n) => !n.newest || Date.parse(n.newest) < overdue);
  const hushed = view.wide ? where(cells, (s) => s.dark && s.label !== 'unavailable') : [];
  const out = where(cells, (s) => s.label === 'unavailable');
  const doubts = [out.length > 0 && unaccountedText(out, nodes), stale.length > 0 && unheardText(stale), hushed.length > 0 && `? Little is heard from ${places(hushed, 3)}`].filter(Boolean);
  patch(byId('freshness'),
    doubts.length
      ? doubts.map((text, i) => html('p', { class: i === 0 && 'headline unknown' }, text))
      : html('p', { class: 'headline' }, age(watermark), ' to the watermark'),
    html('p', {},
      new Set([...out, ...hushed, ...stale.map((n) => n.subregion)]).size < cells.length && `${doubts.length ? 'The rest is accounted' : 'Accounted'} for up to ${clock(watermark)}. `,
      'Asked ', age(to), ' ago.'));
}

/** Draws what rests on both the latest overview and the alarms. */
let showLatest = () => {};

/** @param {Cell[]} cells */
function setCells(cells) {
  situation.cells = new Map(cells.map((cell) => [cell.subregion, cell]));
  byId('strip').classList.toggle('stale', cells.length === 0);
  dispatchEvent(new Event('cells'));
}

/** Old cells must not pass for the present, so the map and the tiles are left with only the alarms. @param {string} why */
function showUnknown(why) {
  // A process may list alarms while it answers no query.
  showLatest = () => (!lost && openDangers() ? nameDangers(`More could be hidden: ${why}`) : signal('danger', 'unknown', '? Unknown', why));
  showLatest();
  patch(byId('freshness'), html('p', { class: 'headline unknown' }, '? Unknown'));
  signal('trust', 'unknown', '? Unknown', why);
  setCells([]);
}

/** @param {import('./view.js').GetInView} get */
async function look(get) {
  const limits = alarmLimits();
  const asked = limits.length ? limits : [{ isHighPressure: false, params: { kind: 'pressure', last: '2m' } }];
  /** @type {Record<string, string>} */
  const form = view.wide ? { by: 'district' } : {};
  /** @type {[(Overview | BriefOverview)[], Status]} */
  const [overviews, latest] = await Promise.all([
    Promise.all(asked.map((limit) => get('v1/overview', { ...limit.params, ...form }))), get('v1/status', { only: 'nodes', ...form })]);
  if (lost) return;
  showTroubles(latest);
  const cells = overviews
    .map((overview, i) => ('by_district' in overview ? roughCellsOf(overview, asked[i].isHighPressure) : cellsOf(overview, asked[i].isHighPressure)))
    .reduce((all, more) => all.slice(0, more.length).map((s, i) => merge(s, more[i]))) // more subregions may begin between two replies
    .map((s) => (limits.length ? s : { ...s, alarming: 0, share: 0 }));
  const counts = view.wide ? overviews.flatMap((o) => ('by_district' in o ? o.by_district.map((d) => d.matches) : [])) : cells.map((s) => s.alarming ?? 0);
  const total = limits.length ? counts.reduce((sum, n) => sum + n, 0) : 0;
  setCells(cells);
  showLatest = () => {
    showDanger(cells, total, limits.map((limit) => limit.text).join(' or '));
    drawStrip(view.wide ? [] : cells, new Set(situation.dangers?.flatMap((alarm) => alarm.subregions)));
  };
  showLatest();
  showTrust(cells, addedText(latest.nodes.filter((n) => !situation.cells.has(n.subregion))));
  showAge(overviews[0], cells, latest.nodes.filter((n) => situation.cells.has(n.subregion)));
}

export function watchLevee() {
  addEventListener('dangers', () => showLatest());
  addEventListener('link', () => lost && showUnknown('No contact with the control center.'));
  addEventListener('view', () => {
    showUnknown('Fetching…');
    drawStrip([], new Set());
  });
  pollView(2000, look, (error) => showUnknown(messageOf(error)));
}
