// @ts-check
// The view's alarms, grouped by place, those that need someone first.
import { acknowledgeAll, card } from './card.js';
import { byId, focusOn, html, reveal, update } from './dom.js';
import { count, coverage, doubtOf, none, number, places } from './format.js';
import { showFailure } from './operator.js';
import { descending, gravity, situation } from './situation.js';
import { emptyOnLeaving, names, pollView, view } from './view.js';

/** @import {Alarm, AlarmList} from './types.js' */

/** So many closed alarms are listed, and in a short list so many open ones. */
const limit = 20;

/** An alarm's id has the first subregion of its block. @param {Alarm} alarm */
const blockOf = (alarm) => alarm.id.split('-').at(-2);

/**
 * Gathers the alarms of one block, and those of neighbouring blocks that touch on one levee, so that a long flood is one group.
 * The groups are in the order of their first alarms. @param {Alarm[]} alarms
 */
function groupsOf(alarms) {
  /** @type {{first: number, last: number, members: Alarm[]}[]} */
  const groups = [];
  for (const alarm of alarms.filter((a) => a.subregions.length > 0).sort((a, b) => a.subregions[0] - b.subregions[0])) {
    const [first, last, group] = [alarm.subregions[0], alarm.subregions[alarm.subregions.length - 1], groups.at(-1)];
    const before = group?.members.at(-1);
    const touches = !!group && (first <= group.last || (first === group.last + 1 && !names.breaks.includes(first)));
    if (group && before && before.district === alarm.district && (touches || blockOf(before) === blockOf(alarm))) {
      group.last = Math.max(group.last, last);
      group.members.push(alarm);
    } else {
      groups.push({ first, last, members: [alarm] });
    }
  }
  const groupOf = new Map(groups.flatMap((group) => group.members.map((alarm) => [alarm, group])));
  return [...Map.groupBy(alarms, (alarm) => groupOf.get(alarm) ?? alarm).values()];
}

/** @param {Alarm[]} alarms */
function group(alarms) {
  const subregions = [...new Set(alarms.flatMap((a) => a.subregions))].sort((a, b) => a - b);
  const protects = [...new Set(alarms.flatMap((a) => a.protects ?? []))];
  const title = [view.whole && alarms[0].district, places(subregions, 2), protects.length > 0 && `protects ${protects.join(', ')}`].filter(Boolean).join(' · ');
  return html('section', { class: 'group', 'data-key': `group ${alarms.map((a) => a.id).sort()[0]}` },
    (alarms.length > 1 || (view.whole && !!alarms[0].district)) && html('div', { class: 'line' }, html('h3', {}, title), acknowledgeAll(alarms)),
    alarms.map(card));
}

/** @param {AlarmList | null} list */
function tellOthers(list) {
  situation.open = list?.alarms.filter((a) => !a.closed).sort(descending(gravity)) ?? [];
  situation.dangers = list && situation.open.filter((a) => a.kind === 'danger');
  situation.byDistrict = list?.by_district ?? [];
  situation.doubt = list ? doubtOf(list) : '';
  dispatchEvent(new Event('dangers'));
}

/** @param {AlarmList} list */
function show(list) {
  const alarms = list.alarms.toSorted(descending((a) => [Number(!a.acknowledged), ...gravity(a), Date.parse(a.raised)]));
  const [open, closed] = [alarms.filter((a) => !a.closed), alarms.filter((a) => a.closed)];
  const unseen = closed.filter((a) => !a.acknowledged).length + (list.more?.unacknowledged ?? 0);
  const all = list.by_district?.reduce((sum, d) => sum + d.open, 0) ?? open.length;
  const waiting = list.by_district?.reduce((sum, d) => sum + d.unacknowledged, 0) ?? open.filter((a) => !a.acknowledged).length;
  byId('unseen').hidden = waiting === 0;
  byId('unseen').textContent = `${count(waiting, 'alarm')} to acknowledge`;
  const groups = groupsOf(open);
  update(byId('acknowledge-all'), open, () => groups.filter((members) => members.some((a) => !a.acknowledged)).length > 1 && acknowledgeAll(open));
  update(byId('alarms'), [list, [...situation.unfolded]], () => [
    coverage(list),
    all > open.length && html('p', {}, html('b', {}, `The ${open.length} gravest of ${number(all)} open alarms.`), ' Choose a district for the rest.'),
    open.length ? groups.map(group) : none(list, 'No alarm is open.'),
    closed.length > 0 && html('details', { id: 'closed-alarms' },
      html('summary', {}, count(closed.length + (list.more?.alarms ?? 0), 'closed alarm'), unseen > 0 && `, ${unseen} never acknowledged`),
      acknowledgeAll(closed), closed.map(card),
      list.more && html('p', { class: 'quiet' }, 'For the rest, see ', html('code', {}, 'levee alarms'))),
  ]);
}

export function watchAlarms() {
  byId('unseen').addEventListener('click', () => {
    const first = byId('alarms').querySelector('article:not(.seen)') ?? byId('alarms');
    first.scrollIntoView({ block: 'nearest' });
    reveal(first);
    focusOn(first.querySelector('[data-key=Acknowledge]') ?? first);
  });
  /** The list on the page, while it is up to date. @type {AlarmList | null} */
  let latest = null;
  addEventListener('unfolded', () => latest && show(latest));
  emptyOnLeaving('alarms');
  addEventListener('view', () => {
    byId('unseen').hidden = true;
    update(byId('acknowledge-all'), null, () => null);
    tellOthers((latest = null));
  });
  pollView(1000, async (get) => {
    // Without districts, a short list could not say where the rest of the alarms are.
    const short = view.whole && view.wide && names.districts.length > 0;
    /** @type {AlarmList} */
    const list = await get('v1/alarms', { limit: String(limit), ...(short ? { by: 'district' } : null) });
    tellOthers((latest = list));
    show(list);
  }, (error) => {
    tellOthers((latest = null));
    showFailure('alarms')(error);
  });
}
