// @ts-check
// Talks to a control process: the one that served the page, until that fails.
import { distrust, nearerTo } from './servers.js';
import { reworded, unexplained } from './words.js';

/** A refusal by the server, in its own words. Status 0 means that it did not answer. */
export class Problem extends Error {
  /** @param {number} status @param {string} detail */
  constructor(status, detail) {
    super(detail);
    this.status = status;
    /** Whether asking again would be of no use. */
    this.final = status >= 400 && status < 500 && status !== 408 && status !== 429;
  }
}

/** Moves a token out of the address, so that a shared link never carries it. Returns the tab's token. */
export function token() {
  const given = new URLSearchParams(location.hash.slice(1)).get('token');
  if (given) {
    setToken(given);
    history.replaceState(null, '', location.pathname + location.search);
  }
  return sessionStorage.getItem('token') ?? '';
}

/** @param {string} value */
export const setToken = (value) => sessionStorage.setItem('token', value.trim());

/** The most JSON that the page takes on: some 400,000 rows. More would freeze it, alarms and all. */
export const maxJSON = 32e6;

export const tooLarge = () => new Problem(413, `It is over ${maxJSON / 1e6} MB, too much for this page. Narrow the query, or use levee query.`);

/** The address of the control process in use, or empty for the page's own. */
export let server = '';

let stay = new AbortController();

/** Aborts when the page leaves the process now in use, so that nothing goes on waiting for one that hangs. */
export const untilMoved = () => stay.signal;

/** @param {string} address */
export function useServer(address) {
  const left = stay;
  [server, stay] = [address, new AbortController()];
  left.abort(new Problem(0, 'The page is moving to another control process.'));
  refresh();
}

/** Resolves when a signal aborts. @param {AbortSignal} signal */
export const aborted = (signal) => new Promise((resolve) => (signal.aborted ? resolve(null) : signal.addEventListener('abort', resolve)));

/** A nearer server that has not begun to answer in so many milliseconds is given up for the process in use. */
const nearerPatience = 2500;

/** Returns a nearer server's response, unless the process in use might do better. @param {string} path @param {RequestInit} init @param {string} nearer */
async function sendNearer(path, init, nearer) {
  const attempt = new AbortController();
  const timer = setTimeout(() => attempt.abort(), nearerPatience);
  try {
    const response = await sendTo(path, { ...init, signal: AbortSignal.any([attempt.signal, init.signal ?? []].flat()) }, nearer);
    if (response.ok && !response.headers.has('Levee-Degraded')) return response;
  } catch (error) {
    // Only the process in use may sign the page out: another may have yet to learn of a token.
    if (init.signal?.aborted || (error instanceof Problem && error.final && error.status !== 401)) throw error;
  } finally {
    clearTimeout(timer);
  }
  attempt.abort();
  distrust(nearer);
  return null;
}

/** Returns a response that is not a refusal, with its body unread. @param {string} path @param {RequestInit} init @param {string} [from] a given process */
export async function send(path, init, from) {
  const nearer = from === undefined && nearerTo(path);
  return (nearer && await sendNearer(path, init, nearer)) || sendTo(path, init, from ?? server);
}

/** @param {string} path @param {RequestInit} init @param {string} from */
async function sendTo(path, init, from) {
  const headers = { Authorization: `Bearer ${token()}`, ...init.headers };
  const response = await fetch(from ? `${from}/${path}` : path, { ...init, cache: 'no-store', headers }).catch(() => null);
  if (!response) throw new Problem(0, 'The server did not answer.');
  if (response.ok || (response.status === 503 && response.headers.has('Levee-Label'))) return response;
  throw new Problem(response.status, reworded((await response.json().catch(() => null))?.detail ?? unexplained(response.status)));
}

/** @typedef {(bytes: number) => unknown} Progress is told how much has been received, and may throw to give up. */

/** Reads a whole body: a download that is cut off is an error. @param {Response} response @param {Progress} received */
async function bodyOf(response, received) {
  const reader = response.body?.getReader();
  const pieces = [];
  try {
    for (let piece, size = 0; (piece = (await reader?.read())?.value); received((size += piece.length))) pieces.push(piece);
  } catch (error) {
    await reader?.cancel().catch(() => {});
    throw error instanceof Problem ? error : new Problem(0, 'The reply was cut off.');
  }
  return new Blob(pieces, { type: response.headers.get('Content-Type') ?? '' });
}

/** After a failure, this many milliseconds are enough for the page to find another process. */
const moveWithin = 1500;

/**
 * Returns a reply's whole body, its label, and whether it is marked as degraded. Unless it is for one given process, the request follows the page to another.
 * @param {string} path @param {number} timeout in milliseconds @param {RequestInit} [init] @param {Progress} [received] @param {string} [from]
 */
export async function request(path, timeout, init = {}, received = () => {}, from) {
  const end = AbortSignal.any([AbortSignal.timeout(timeout), init.signal ?? []].flat());
  for (;;) {
    const signal = from === undefined ? AbortSignal.any([end, untilMoved()]) : end;
    const moves = async () => {
      if (from === undefined) await Promise.race([aborted(signal), new Promise((resolve) => setTimeout(resolve, moveWithin))]);
      return signal.aborted && !end.aborted;
    };
    try {
      const response = await send(path, { ...init, signal }, from);
      const body = await bodyOf(response, received);
      // A process that is cut off gives its answer with 503. That stands unless the page finds a better process.
      if (response.ok || !(await moves())) return { body, label: response.headers.get('Levee-Label'), degraded: response.headers.has('Levee-Degraded'), doubts: Number(response.headers.get('Levee-Doubts')) };
    } catch (error) {
      if ((error instanceof Problem && error.final) || !(await moves())) throw error;
    }
  }
}

/**
 * Returns a reply's JSON, with `degraded` and `doubts` set if the server has marked the reply so.
 * @param {string} path @param {URLSearchParams | Record<string, string>} [params] @param {number} [timeout] @param {string} [from]
 * @param {AbortSignal} [signal] @returns {Promise<any>}
 */
export async function get(path, params = {}, timeout = 5000, from, signal) {
  const { body, degraded, doubts } = await request(`${path}?${new URLSearchParams(params)}`, timeout, { signal }, (size) => {
    if (size > maxJSON) throw tooLarge();
  }, from);
  if (!body.type.includes('json')) throw new Problem(0, unexplained(200));
  return Object.assign(JSON.parse(await body.text()), degraded && { degraded, doubts });
}

/** The body must have a request_id, since it may be sent to several processes. @param {string} path @param {unknown} body @param {AbortSignal} signal */
export const post = (path, body, signal) =>
  request(path, 15000, { signal, method: 'POST', body: JSON.stringify(body), headers: { 'Content-Type': 'application/json' } });

/** @param {unknown} error */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));

/**
 * Returns a function that loads something and shows it, unless the same is being loaded or was a moment ago.
 * It shows null while something else is loaded, and with a failure.
 * @template T @param {(params: Record<string, string>) => Promise<T>} load @param {(reply: T | null, failure: string) => void} show
 */
export function renewing(load, show) {
  let latest = { asked: '', at: 0 };
  /** @param {Record<string, string>} params */
  return async (params) => {
    const [before, mine] = [latest, { asked: JSON.stringify(params), at: Infinity }];
    if (before.asked === mine.asked && performance.now() - before.at < 2000) return;
    latest = mine;
    if (before.asked !== mine.asked) show(null, '');
    const { reply, failure } = await load(params).then((reply) => ({ reply, failure: '' }), (error) => ({ reply: null, failure: messageOf(error) }));
    mine.at = performance.now();
    if (latest === mine) show(reply, failure);
  };
}

const wakers = new EventTarget();

/** Makes every poll run again now. */
export const refresh = () => wakers.dispatchEvent(new Event('wake'));

// A hidden tab's timers are slowed, so what it shows may be old.
document.addEventListener('visibilitychange', refresh);

/**
 * Runs step for ever, never twice at once. A failure is shown, not skipped: old data must not pass for new.
 * @param {number} pause in milliseconds @param {() => Promise<void>} step @param {(error: unknown) => void} failed
 */
export async function poll(pause, step, failed) {
  for (;;) {
    const round = new AbortController();
    const woken = new Promise((resolve) => wakers.addEventListener('wake', resolve, { signal: round.signal }));
    await step().catch(failed);
    await Promise.race([woken, new Promise((resolve) => setTimeout(resolve, pause))]);
    round.abort();
  }
}
