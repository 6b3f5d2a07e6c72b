// @ts-check
// What has left a live answer's window without being shown in it.
import { byId, fill, html } from './dom.js';
import { dated, places } from './format.js';
import { askFor, given } from './navigate.js';

/** @import {Answer, Gap, Pending, Reading} from './types.js' */
/** @typedef {{subregions: number[], from: string, to: string}} Missed */
/** @typedef {{gaps?: Gap[], pending?: Pending[], readings?: Reading[]}} Entries */

/** After a break the server repeats a little of what it had sent. An entry that was shown is remembered until the window is so many milliseconds past it. */
const remembered = 120000;

/** @param {string} time @param {number} milliseconds */
const before = (time, milliseconds) => new Date(Date.parse(time) - milliseconds).toISOString();

/** @param {Partial<Gap & Pending & Reading>} entry */
const keyOf = ({ subregion, sensor, time, from, value, band }) => [subregion, sensor, time ?? from, value ?? band].join();

/** Gathers it from one query's events. The API's times are in order as text. */
export class Unshown {
  /** @param {(all: Missed) => void} tell */
  constructor(tell) {
    this.tell = tell;
    /** The time of each reading and band that has been shown. @type {Map<string, string>} */
    this.shown = new Map();
    /** The latest label's watermark, and where the window began when shown was last thinned. */
    this.watermark = this.thinned = '';
    /** When this began, and whether a try has ended since. The window moves while there is no answer, too. */
    this.began = performance.now();
    this.broken = false;
    /** When the network began. */
    this.started = '';
    /** @type {Missed | undefined} */
    this.all = undefined;
  }

  /** Nothing was measured before the network began. A window leaves out its start. @param {Missed} more */
  add(more) {
    if (more.to < this.started) return;
    if (more.from < this.started) more = { ...more, from: before(this.started, 1) };
    const { subregions, from, to } = this.all ?? more;
    this.all = { subregions: [...new Set([...subregions, ...more.subregions])].sort((a, b) => a - b), from: more.from < from ? more.from : from, to: more.to > to ? more.to : to };
    if (this.all.from !== from || this.all.to !== to || this.all.subregions.length > subregions.length || subregions === more.subregions) this.tell(this.all);
  }

  /** @param {Answer} answer @param {boolean} resumed whether the server was given an id, and so answers for the break */
  noteAnswer(answer, resumed) {
    this.started = answer.started;
    if (this.broken && !resumed) this.add({ subregions: answer.subregions.map((p) => p.subregion), from: before(answer.from, performance.now() - this.began), to: answer.from });
    this.broken = true;
    this.noteChange(answer);
  }

  /** @param {Entries & {late?: Entries}} change */
  noteChange({ gaps = [], pending = [], readings = [], late = {} }) {
    for (const entry of [...pending, ...readings]) this.shown.set(keyOf(entry), entry.time);
    for (const gap of gaps) if (gap.band) this.shown.set(keyOf(gap), gap.from);
    for (const entry of [...late.pending ?? [], ...late.readings ?? []]) {
      if (!this.shown.has(keyOf(entry))) this.add({ subregions: [entry.subregion], from: before(entry.time, 1), to: entry.time });
    }
    for (const { subregion, from, to } of late.gaps ?? []) if (to > this.watermark) this.add({ subregions: [subregion], from: before(from, 1), to });
  }

  /** @param {{from: string, watermark: string, missed?: Missed, resuming?: boolean}} label */
  noteLabel({ from, watermark, missed, resuming }) {
    if (missed) this.add(missed);
    if (resuming) return;
    this.watermark = watermark;
    const oldest = before(from, remembered);
    if (this.thinned > oldest) return;
    this.thinned = from;
    for (const [key, time] of this.shown) if (time < oldest) this.shown.delete(key);
  }
}

/** @param {Missed} missed */
export function showMissed({ subregions, from, to }) {
  fill(byId('missed'), `Readings of ${places(subregions)} from ${dated(from)} to ${dated(to)} UTC may have come too late to be shown here. `,
    html('button', { onclick: () => askFor({ ...Object.fromEntries(given()), subregions: subregions.join(','), last: '', live: '', from, to }) }, 'Ask for them'));
}
