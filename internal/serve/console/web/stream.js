// @ts-check
// A standing query: its events, added up to an answer.
import { aborted, maxJSON, messageOf, Problem, send, tooLarge, untilMoved } from './api.js';
import { Unshown } from './missed.js';
import { askKeepable } from './shown.js';

/** @import {Missed} from './missed.js' */
/** @import {Answer, Gap, Label, Pending, Reading} from './types.js' */

/** A label stands for this many milliseconds. After that, nobody vouches for the answer. */
const labelPatience = 2000;

/** @param {number} patience */
const noLabel = (patience) => `No label has come for ${Math.round(patience / 1000)} s.`;

/** A label that comes so much later than the promptest is not believed. Past mostLate, a new answer is the way to catch up. */
const [lateLabel, mostLate] = [1500, 8000];

/** The first label's own age counts too, beyond what a server may take for it: firstWait, and two round trips to storage. */
const firstWait = 400;

/** Labels that are late alike, within lateAlike, from one lateSpell to the next may only be dated by a clock that has been set. */
const [lateSpell, lateAlike] = [2000, 250];

const behind = 'The link is too slow: what it brings is no longer the present.';

/** Tells how much later a stream's labels come than they could, whatever the server's clock says. The Go client has much the same rule. */
class Lateness {
  /** When the response began. The first label had been made by then, so the wait for it counts as late. */
  began = performance.now();
  /** It has the difference between the two clocks in it. */
  promptest = NaN;
  /** That wait, while the events that queued behind the first answer are still coming. */
  backlog = Infinity;
  /** When the present spell began, its least lateness, and that of the spell before. */
  spell = this.began;
  least = 0;
  leastBefore = 0;

  /** Reports whether the labels stay too late, and neither catch up nor fall further behind. Only a new connection tells why. @param {number} late */
  stuck(late) {
    if (performance.now() - this.spell < lateSpell) {
      this.least = Math.min(this.least, late);
      return false;
    }
    const stuck = Math.min(this.least, this.leastBefore) > lateLabel && Math.abs(this.least - this.leastBefore) < lateAlike && this.backlog <= mostLate;
    [this.spell, this.least, this.leastBefore] = [performance.now(), late, this.least];
    return stuck;
  }

  /** @param {string} [asked] of a label, and not given for the answer before it */
  of(asked) {
    const now = performance.now();
    if (asked === undefined) return now - this.began;
    const age = now - Date.parse(asked);
    this.promptest = Number.isNaN(this.promptest) ? age - (now - this.began) : Math.min(this.promptest, age);
    this.backlog = Math.min(this.backlog, age - this.promptest);
    return age - this.promptest;
  }
}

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

/** Yields each server-sent event's name, data and id. @param {Response} response @returns {AsyncGenerator<[string, any, string]>} */
async function* eventsOf(response) {
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let [partial, name, data, id] = ['', '', '', ''];
  for (let piece; (piece = (await reader?.read())?.value);) {
    const lines = piece.split('\n');
    lines[0] = partial + lines[0];
    partial = lines.pop() ?? '';
    if (partial.length > maxJSON) throw tooLarge();
    for (const line of lines) {
      if (line.startsWith('event:')) name = line.slice(6).trim();
      else if (line.startsWith('data:')) data = line.slice(5);
      else if (line.startsWith('id:')) id = line.slice(3).trim();
      else if (!line && data) {
        yield [name, JSON.parse(data), id];
        data = '';
      }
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

/** A tab without a seat rests for so many milliseconds between its queries. */
const pollPause = 1000;

/** One query's answer, kept up to date. It outlasts any one stream, so that a label lapses and the next one resumes, whatever ended that. */
export class Standing {
  /**
   * @param {URLSearchParams} query @param {(all: Missed) => void} missed is told whenever more has left the window unseen
   * @param {Sum} [shown] the answer that is on the page already
   */
  constructor(query, missed, shown) {
    this.query = query;
    this.unshown = new Unshown(missed);
    /** That of the latest label. */
    this.id = '';
    this.sum = shown;
  }

  /** Asks once for the whole answer. @param {AbortSignal} signal */
  async ask(signal) {
    const answer = await askKeepable(this.query);
    signal.throwIfAborted();
    this.take('answer', { ...answer, keepable: undefined }); // the sum goes on to change, and the ticket would not
    return answer;
  }

  /** @param {string} name @param {any} data */
  take(name, data) {
    if (name === 'answer') {
      this.sum = new Sum(data);
      this.unshown.noteAnswer(data, this.id !== '');
    } else if (name === 'change') {
      this.sum?.add(data);
      this.unshown.noteChange(data);
    } else if (name === 'label' && this.sum) {
      this.sum.heading = { ...this.sum.heading, ...data };
      this.unshown.noteLabel(data);
    }
  }

  /**
   * Follows the query until the signal ends it, across breaks and replicas. It throws only if the query is refused.
   * A tab that gets no seat hangs up once it has caught up, and resumes a little later.
   * @param {AbortSignal} signal @param {(answer: () => Answer) => void} changed
   * @param {(why: string) => void} delayed is told of each failure before the first answer
   */
  async follow(signal, changed, delayed) {
    const tell = () => this.sum && !signal.aborted && changed(() => /** @type {Sum} */ (this.sum).answer());
    /** @param {string} why */
    const lapse = (why) => {
      if (signal.aborted) return;
      this.sum?.lapse(why);
      tell();
    };
    // A request may wait far longer than a label stands, so each has its own timer.
    let label = 0;
    /** @param {number} patience */
    const vouchFor = (patience) => {
      clearTimeout(label);
      label = setTimeout(() => lapse(noLabel(patience)), patience);
    };
    vouchFor(labelPatience);

    /** @param {AbortSignal} end @param {(patience: number) => void} expect gives the next label so long @param {boolean} seated */
    const read = async (end, expect, seated) => {
      expect(seated ? 60000 : 10000); // the first answer may be large
      const sent = performance.now();
      const response = await send(`v1/readings/stream?${this.query}&parts=all`, { signal: end, headers: this.id ? { 'Last-Event-ID': this.id } : {} });
      const lateness = new Lateness();
      // A page cannot tell a stalled server from a slow handshake, so this does not count against later labels.
      let heldUp = Math.max(0, lateness.began - sent - firstWait - 2 * Number(response.headers.get('Levee-Round-Trip')));
      for await (const [name, data, id] of eventsOf(response)) {
        end.throwIfAborted();
        this.take(name, data);
        if (name === 'label') this.id = id;
        let awaitsNext = data.resuming;
        if (name !== 'change') {
          const late = lateness.of(data.asked);
          if (late > mostLate + lateness.backlog || lateness.stuck(late)) throw new Problem(0, behind);
          if (late + heldUp > lateLabel) {
            this.sum?.lapse(behind);
            awaitsNext ||= heldUp > 0;
          }
          if (name === 'label') heldUp = 0;
          for (const wait of [expect, vouchFor]) wait(labelPatience);
        }
        tell();
        if (!seated && name === 'label' && !awaitsNext) return;
      }
      throw new Problem(0, 'The stream has ended.');
    };

    while (!signal.aborted) {
      const attempt = new AbortController();
      const end = AbortSignal.any([signal, attempt.signal, untilMoved()]);
      let [timer, pause] = [0, 500];
      try {
        const [seated, began] = [await takeSeat(end), performance.now()];
        await read(end, (patience) => {
          clearTimeout(timer);
          timer = setTimeout(() => attempt.abort(new Problem(0, noLabel(patience))), patience);
        }, seated);
        pause = pollPause;
        vouchFor(pause + labelPatience + performance.now() - began); // the next may take as long as this one
      } catch (error) {
        if (signal.aborted) return;
        if (error instanceof Problem && error.final) throw error;
        this.unshown.broken = true;
        (this.sum ? lapse : delayed)(messageOf(end.reason ?? error));
      } finally {
        clearTimeout(timer);
        attempt.abort();
      }
      await new Promise((resolve) => setTimeout(resolve, pause));
    }
  }
}
