// @ts-check
// A standing query: its events, added up to an answer.
import { aborted, get, maxJSON, messageOf, Problem, send, tooLarge, untilMoved } from './api.js';
import { Lapses } from './missed.js';

/** @import {Missed} from './missed.js' */
/** @import {Answer, Gap, Label, Pending, Reading} from './types.js' */

/** A label stands for this many milliseconds. After that, nobody vouches for the answer. */
const labelPatience = 2000;

/** What tells the entries of each list apart. */
const keys = {
  /** @param {Gap} g */
  gaps: (g) => [g.subregion, g.from, g.sensor, g.band, g.value].join(),
  /** @param {Pending} p */
  pending: (p) => [p.subregion, p.time, p.sensor, p.band].join(),
  /** @param {Reading} r */
  readings: (r) => [r.subregion, r.time, r.sensor, r.value, r.km].join(),
};

const lists = /** @type {(keyof typeof keys)[]} */ (Object.keys(keys));

/** Yields each server-sent event's name and data. @param {Response} response @returns {AsyncGenerator<[string, any]>} */
async function* eventsOf(response) {
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let [partial, name] = ['', ''];
  for (let piece; (piece = (await reader?.read())?.value);) {
    const lines = piece.split('\n');
    lines[0] = partial + lines[0];
    partial = lines.pop() ?? '';
    if (partial.length > maxJSON) throw tooLarge();
    for (const line of lines) {
      if (line.startsWith('event:')) name = line.slice(6).trim();
      else if (line.startsWith('data:')) yield [name, JSON.parse(line.slice(5))];
    }
  }
}

/** The events so far. */
class Sum {
  /** @param {Answer} first */
  constructor(first) {
    this.heading = first;
    /** @type {Record<string, Map<string, any>>} */
    this.entries = Object.fromEntries(lists.map((list) => [list, new Map()]));
    this.add(first);
  }

  /** @param {any} change */
  add(change) {
    for (const list of lists) {
      for (const entry of change.gone?.[list] ?? []) this.entries[list].delete(keys[list](entry));
      for (const entry of change[list] ?? []) this.entries[list].set(keys[list](entry), entry);
    }
  }

  /** @returns {Answer} */
  answer() {
    return { ...this.heading, ...Object.fromEntries(lists.map((list) => [list, [...this.entries[list].values()]])) };
  }

  /** @param {string} reason */
  lapse(reason) {
    /** @type {Label} */
    const label = 'unavailable';
    this.heading = { ...this.heading, label, subregions: this.heading.subregions.map((p) => ({ ...p, label, reason })) };
  }
}

/** Over HTTP/1.1 a browser opens six connections to a server, for all its tabs together, and a stream keeps one. So many may. */
const seats = 2;

/** Reports whether this tab may keep a stream until the signal ends it. @param {AbortSignal} signal */
async function takeSeat(signal) {
  const multiplexed = performance.getEntriesByType('resource').some((entry) => 'nextHopProtocol' in entry && entry.nextHopProtocol === 'h2');
  if (multiplexed || !navigator.locks) return true;
  for (let seat = 0; seat < seats; seat++) {
    const taken = await new Promise((resolve) => navigator.locks.request(`stream ${seat}`, { ifAvailable: true }, (lock) => {
      resolve(lock !== null);
      return lock && aborted(signal);
    }));
    if (taken) return true;
  }
  return false;
}

/**
 * Follows a query until the signal ends it, across breaks and replicas. It throws only if the query is refused.
 * A tab that gets no seat asks for the whole answer again and again instead.
 * @param {URLSearchParams} query @param {AbortSignal} signal @param {(answer: () => Answer) => void} changed
 * @param {(why: string) => void} delayed is told of each failure before the first answer
 * @param {(all: Missed) => void} missed is told whenever more has left the window unseen
 */
export async function stream(query, signal, changed, delayed, missed) {
  const lapses = new Lapses((all) => signal.aborted || missed(all));
  /** @type {Sum | undefined} */
  let sum;
  const tell = () => sum && !signal.aborted && changed(() => /** @type {Sum} */ (sum).answer());

  /** @param {AbortSignal} end @param {(patience: number) => void} expect gives the next label so long */
  async function read(end, expect) {
    expect(60000); // the first answer may be large
    for await (const [name, data] of eventsOf(await send(`v1/readings/stream?${query}&parts=all`, { signal: end }))) {
      if (name === 'answer') sum = new Sum(data);
      else if (name === 'change') sum?.add(data);
      else if (name === 'label' && sum) sum.heading = { ...sum.heading, ...data };
      if (name === 'change') lapses.noteLate(data.late);
      else if (sum) lapses.noteLabel(sum.heading, name === 'label' ? data.missed : undefined);
      if (name !== 'change') expect(labelPatience);
      tell();
    }
    throw new Problem(0, 'The stream has ended.');
  }

  while (!signal.aborted) {
    const attempt = new AbortController();
    const end = AbortSignal.any([signal, attempt.signal, untilMoved()]);
    let [timer, pause] = [0, 500];
    try {
      if (await takeSeat(end)) {
        await read(end, (patience) => {
          clearTimeout(timer);
          timer = setTimeout(() => attempt.abort(new Problem(0, `No label has come for ${patience / 1000} s.`)), patience);
        });
      } else {
        [sum, pause] = [new Sum(await get('v1/readings', query, 10000)), 1000];
        lapses.noteLabel(sum.heading);
      }
    } catch (error) {
      if (signal.aborted) return;
      if (error instanceof Problem && error.final) throw error;
      if (sum) sum.lapse(messageOf(end.reason ?? error));
      else delayed(messageOf(end.reason ?? error));
    } finally {
      clearTimeout(timer);
      attempt.abort();
    }
    tell();
    await new Promise((resolve) => setTimeout(resolve, pause));
  }
}
