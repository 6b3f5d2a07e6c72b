// @ts-check
// What has left a live answer's window without being shown in it.
import { byId, fill, html } from './dom.js';
import { dated, places } from './format.js';
import { askFor, given } from './navigate.js';

/** @import {Answer, Pending, Reading} from './types.js' */
/** @typedef {{subregions: number[], from: string, to: string}} Missed */

/** Labels that are further apart than so many milliseconds vouch for nothing in between. */
const patience = 2000;

/** Gathers it from one query's events, across breaks. */
export class Lapses {
  /** @param {(all: Missed) => void} tell */
  constructor(tell) {
    this.tell = tell;
    /** The watermark and the time of the latest label in which each part was available. @type {Map<number, [string, string]>} */
    this.vouched = new Map();
    /** @type {Missed | undefined} */
    this.all = undefined;
  }

  /** The API's times are in order as text. @param {Missed} more */
  add(more) {
    const { subregions, from, to } = this.all ?? more;
    this.all = { subregions: [...new Set([...subregions, ...more.subregions])].sort((a, b) => a - b), from: more.from < from ? more.from : from, to: more.to > to ? more.to : to };
    if (this.all.from !== from || this.all.to !== to || this.all.subregions.length > subregions.length || subregions === more.subregions) this.tell(this.all);
  }

  /** @param {{pending: Pending[], readings: Reading[]}} [late] */
  noteLate(late) {
    for (const { subregion, time } of [...late?.pending ?? [], ...late?.readings ?? []]) {
      this.add({ subregions: [subregion], from: new Date(Date.parse(time) - 1).toISOString(), to: time });
    }
  }

  /** @param {Answer} answer @param {Missed} [said] by the server, which knows nothing of breaks */
  noteLabel({ subregions, watermark, from, to }, said) {
    if (said) this.add(said);
    for (const { subregion, label } of subregions) {
      const [until, at] = this.vouched.get(subregion) ?? [from, to];
      this.vouched.set(subregion, label === 'unavailable' ? [until, at] : [watermark, to]);
      if (label !== 'unavailable' && until < from && Date.parse(to) - Date.parse(at) > patience) this.add({ subregions: [subregion], from: until, to: from });
    }
  }
}

/** @param {Missed} missed */
export function showMissed({ subregions, from, to }) {
  fill(byId('missed'), `Readings of ${places(subregions)} from ${dated(from)} to ${dated(to)} UTC may have come too late to be shown here. `,
    html('button', { onclick: () => askFor({ ...Object.fromEntries(given()), subregions: subregions.join(','), last: '', live: '', from, to }) }, 'Ask for them'));
}
