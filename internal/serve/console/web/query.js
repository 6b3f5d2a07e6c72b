// @ts-check
// Asks the query in the address, which holds the API's own parameters.
import { follow, params } from './address.js';
import { showAnswer } from './answer.js';
import { messageOf } from './api.js';
import { byId, fill, html } from './dom.js';
import { field, fillForm, form, readForm, startForm } from './form.js';
import { keptAnswer } from './kept.js';
import { showMissed } from './missed.js';
import { alarming, askFor, given } from './navigate.js';
import { membersOf, runsOf, runsText } from './runs.js';
import { Standing } from './stream.js';
import { names, view } from './view.js';

/** @import {Occasion} from './table.js' */
/** @import {Answer} from './types.js' */

/** Until the user asks, the page shows the example query: about the view, or 16 subregions of a long one. */
function current() {
  const some = view.size > 55 ? runsText(runsOf(membersOf(view.runs).slice(40, 56))) : view.params.subregions ?? '';
  const first = Object.entries(alarming(some)).filter(([, value]) => value);
  return new URLSearchParams(given().length ? given() : first);
}

/** The query and whether it is live, as last asked. */
let asked = '';
const wanted = () => `${current()} ${params().has('live')} ${params().get('kept')}`;

/** The query whose answer was drawn last. */
let shown = '';

/** The query as last asked by the user. Hiding and showing the tab goes on with it. @type {Standing} */
let standing;

/** Ends the latest request, which alone may touch the page. */
let request = new AbortController();

/** Draws the newest of a stream's answers, resting four times as long as drawing takes. @param {(answer: Answer) => void} draw @param {AbortSignal} signal */
function paced(draw, signal) {
  /** @type {(() => Answer) | null} */
  let newest = null;
  let restUntil = 0;
  /** @param {() => Answer} answer */
  return (answer) => {
    if (!newest) {
      setTimeout(() => {
        const began = performance.now();
        if (!signal.aborted && newest) draw(newest());
        [newest, restUntil] = [null, performance.now() + 4 * (performance.now() - began)];
      }, restUntil - performance.now());
    }
    newest = answer;
  };
}

/** Whether the answer is being kept up to date. The box always shows this, and not what the address wants. @param {boolean} live */
const setLive = (live) => (field('live').checked = live);

/** @param {Occasion} occasion what the first answer is, if the query is the one on the page */
async function ask(occasion) {
  request.abort();
  const { signal } = (request = new AbortController());
  const [query, kept] = [current(), params().get('kept')];
  byId('kept-notice').hidden = true;
  if (kept) return showKept(kept, signal);
  const live = setLive(params().has('live') && query.has('last'));
  if (occasion !== 'renewed') {
    fill(byId('missed'));
    standing = new Standing(query, live ? showMissed : () => {}, shown === String(query) ? standing.sum : undefined);
  }
  if (shown !== String(query)) occasion = 'new';
  asked = wanted();
  byId('answer').hidden ||= occasion === 'new';
  if (live) byId('answer').classList.add('stale');
  byId('query-error').textContent = '';
  byId('edited').hidden = true;
  form.ariaBusy = 'true';
  /** @param {Answer} answer */
  const draw = (answer) => {
    form.ariaBusy = 'false';
    byId('query-error').textContent = '';
    byId('answer').hidden = false;
    byId('answer').classList.remove('stale');
    showAnswer(query, answer, occasion);
    [shown, occasion] = [String(query), 'renewed'];
  };
  try {
    // A hidden tab keeps no stream: it would take a connection from those in sight, for nobody to read.
    if (live && !document.hidden) return await standing.follow(signal, paced(draw, signal), (why) => (byId('query-error').textContent = `No answer yet, still asking: ${why}`));
    if (occasion === 'renewed') form.ariaBusy = 'false';
    else draw(await standing.ask(signal));
    if (live) byId('answer').classList.add('stale');
  } catch (error) {
    if (!signal.aborted) refuse(error);
  }
}

/** Shows an answer that was kept with an action, as it was then. @param {string} id @param {AbortSignal} signal */
async function showKept(id, signal) {
  [asked, shown] = [wanted(), ''];
  setLive(false);
  fill(byId('missed'));
  byId('answer').hidden = byId('edited').hidden = true;
  byId('query-error').textContent = '';
  try {
    const { query, answer, account } = await keptAnswer(id);
    signal.throwIfAborted();
    fillForm(query);
    fill(byId('kept-notice'), `This is a kept answer, and not the present. ${account} The trend, and any export, are asked for now.`);
    byId('kept-notice').hidden = byId('answer').hidden = false;
    byId('answer').classList.remove('stale');
    showAnswer(query, answer, 'new');
  } catch (error) {
    if (!signal.aborted) refuse(error);
  }
}

/** Ends the latest request. Its answer no longer stands at full strength. */
function stop() {
  request.abort();
  setLive(false);
  form.ariaBusy = 'false';
  byId('answer').classList.add('stale');
  byId('query-error').textContent = '';
}

/** @param {unknown} error */
function refuse(error) {
  stop();
  byId('answer').hidden = byId('edited').hidden = byId('kept-notice').hidden = true;
  byId('query-error').textContent = `No answer: ${messageOf(error)}`;
}

/** @param {boolean} live */
function submit(live) {
  try {
    const query = readForm();
    // A sensor was followed for the sake of one answer. It may have nothing to do with another.
    const followed = byId('edited').hidden || query.sensors === params().get('follow') ? params().get('follow') ?? '' : '';
    askFor({ ...query, follow: followed, live: live && query.last ? 'on' : '' });
  } catch (error) {
    refuse(error);
  }
}

export function startQueries() {
  startForm();
  const suggest = () => fill(byId('stretches'), [...names.stretches, ...names.districts].map(({ name }) => html('option', { value: name })));
  suggest();
  addEventListener('names', suggest);
  form.addEventListener('input', (event) => {
    if (event.target === field('live')) return;
    stop();
    byId('edited').hidden = false;
    byId('edited').textContent = `The form has changed${params().has('live') ? ', so nothing is kept up to date' : ''}. Press Ask for its answer.`;
  });
  field('live').addEventListener('change', () => submit(field('live').checked));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    submit(params().has('live'));
  });
  document.addEventListener('visibilitychange', () => field('live').checked && ask('renewed'));
  addEventListener('ask', () => (asked = ''));
  addEventListener('show-query', () => {
    form.scrollIntoView({ block: 'start' });
    field('kind').focus({ preventScroll: true });
  });
  follow(() => {
    if (asked === wanted()) return;
    fillForm(current());
    ask('again');
  });
}
