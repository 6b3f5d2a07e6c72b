// @ts-check
// What has left a live answer's window without being shown in it.
import { byId, fill, html } from './dom.js';
import { dated, places } from './format.js';
import { askFor, given } from './navigate.js';

/** @import {Answer, Gap, Pending, Reading} from './types.js' */
/** @typedef {{subregions: number[], from: string, to: string}} Missed */

/** Labels that are further apart than so many milliseconds vouch for nothing in between. */
const patience = 2000;

/** A window leaves out its start. @param {string} time */
const justBefore = (time) => new Date(Date.parse(time) - 1).toISOString();

/** Gathers it from one query's events, across breaks. */
export class Lapses {
  /** @param {(all: Missed) => void} tell */
  constructor(tell) {
    this.tell = tell;
    /** The watermark and the time of the latest label in which each part was available. @type {Map<number, [string, string]>} */
    this.vouched = new Map();
    /** By subregion, when the oldest gap began that no notice covers. Its reading may arrive during a break, once the window has passed it. @type {Map<number, string>} */
    this.unfilled = new Map();
    /** By subregion, when the latest gap ended. @type {Map<number, string>} */
    this.latest = new Map();
    /** By subregion, since when it has had slots of retired sensors. Such a sensor may bring their readings in any break, and no count shows whether it has. @type {Map<number, string>} */
    this.excused = new Map();
    /** The subregions that have not been available since the latest break. @type {Set<number>} */
    this.resumed = new Set();
    /** When this began, and whether a try has failed since. The window moves while there is no answer, too. */
    this.began = performance.now();
    this.failed = false;
    /** When the network began. */
    this.started = '';
    /** @type {Missed | undefined} */
    this.all = undefined;
  }

  /** Nothing was measured before the network began. The API's times are in order as text. @param {Missed} more */
  add(more) {
    if (more.to < this.started) return;
    if (more.from < this.started) more = { ...more, from: justBefore(this.started) };
    const { subregions, from, to } = this.all ?? more;
    this.all = { subregions: [...new Set([...subregions, ...more.subregions])].sort((a, b) => a - b), from: more.from < from ? more.from : from, to: more.to > to ? more.to : to };
    if (this.all.from !== from || this.all.to !== to || this.all.subregions.length > subregions.length || subregions === more.subregions) this.tell(this.all);
  }

  /** @param {Pick<Gap, 'subregion' | 'from' | 'to'>[]} gaps */
  noteGaps(gaps) {
    for (const { subregion, from, to } of gaps) {
      if (to >= (this.latest.get(subregion) ?? to)) this.latest.set(subregion, to);
      if (from <= (this.unfilled.get(subregion) ?? from)) this.unfilled.set(subregion, from);
    }
  }

  /** A whole answer follows a break. @param {Answer} answer */
  noteAnswer(answer) {
    [this.started, this.resumed] = [answer.started, new Set(answer.subregions.map((p) => p.subregion))];
    // A part that is new after a break may have begun at any time since the others were last vouched for, unless it says when.
    /** @param {string} time */
    const atFirstTry = (time) => (this.failed ? new Date(Date.parse(time) - (performance.now() - this.began)).toISOString() : time);
    const since = [...this.vouched.values()].map(([until]) => until).sort()[0] ?? atFirstTry(answer.from);
    const at = this.vouched.size > 0 ? answer.started : atFirstTry(answer.to);
    for (const { subregion, started } of answer.subregions) {
      if (!this.vouched.has(subregion)) this.vouched.set(subregion, [started ? justBefore(started) : since, at]);
    }
    this.noteGaps(answer.gaps);
    this.noteLabel(answer);
  }

  /** @param {{gaps?: Gap[], late?: {pending: Pending[], readings: Reading[]}}} change */
  noteChange({ gaps, late }) {
    this.noteGaps(gaps ?? []);
    for (const { subregion, time } of [...late?.pending ?? [], ...late?.readings ?? []]) this.add({ subregions: [subregion], from: justBefore(time), to: time });
  }

  /** @param {Answer} answer @param {Missed} [said] by the server, which knows nothing of breaks */
  noteLabel({ subregions, watermark, from, to }, said) {
    if (said) this.add(said);
    for (const { subregion, label, retired } of subregions) {
      const [until, at] = this.vouched.get(subregion) ?? [from, to];
      this.vouched.set(subregion, label === 'unavailable' ? [until, at] : [watermark, to]);
      if (retired > 0 && !this.excused.has(subregion)) this.excused.set(subregion, until < from ? until : from);
      if (label === 'unavailable') continue;
      if (until < from && Date.parse(to) - Date.parse(at) > patience) this.add({ subregions: [subregion], from: until, to: from });
      // A slot that the window passes ahead of the watermark is never listed as a gap.
      else if (until < from) this.noteGaps([{ subregion, from: until, to: from }]);
      if (!this.resumed.delete(subregion)) continue;
      const [gap, excused] = [this.unfilled.get(subregion), this.excused.get(subregion)];
      if (excused && excused < from) this.add({ subregions: [subregion], from: excused, to: from });
      if (gap && gap <= from) {
        // Gaps that are still in the window wait for the next break.
        if ((this.latest.get(subregion) ?? from) > from) this.unfilled.set(subregion, from);
        else this.unfilled.delete(subregion);
        this.add({ subregions: [subregion], from: justBefore(gap), to: from });
      }
    }
  }
}

/** @param {Missed} missed */
export function showMissed({ subregions, from, to }) {
  fill(byId('missed'), `Readings of ${places(subregions)} from ${dated(from)} to ${dated(to)} UTC may have come too late to be shown here. `,
    html('button', { onclick: () => askFor({ ...Object.fromEntries(given()), subregions: subregions.join(','), last: '', live: '', from, to }) }, 'Ask for them'));
}
