// @ts-check
// Asks the query in the address, which holds the API's own parameters.
import { follow, params } from './address.js';
import { showAnswer } from './answer.js';
import { get, messageOf } from './api.js';
import { byId, fill, html } from './dom.js';
import { field, fillForm, form, readForm, startForm } from './form.js';
import { status } from './link.js';
import { alarming, askFor, given } from './navigate.js';
import { stream } from './stream.js';

/** @import {Occasion} from './table.js' */
/** @import {Answer} from './types.js' */

function current() {
  const first = Object.entries(alarming(status.subregions > 55 ? '40-55' : '')).filter(([, value]) => value);
  return new URLSearchParams(given().length ? given() : first);
}

/** The query and whether it is live, as last asked. */
let asked = '';
const wanted = () => `${current()} ${params().has('live')}`;

/** The query whose answer was drawn last. */
let shown = '';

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

async function ask() {
  request.abort();
  const { signal } = (request = new AbortController());
  const query = current();
  /** @type {Occasion} */
  let occasion = shown === String(query) ? 'again' : 'new';
  asked = wanted();
  byId('answer').hidden ||= occasion === 'new';
  byId('query-error').textContent = '';
  setEdited(false);
  form.ariaBusy = 'true';
  /** @param {Answer} answer */
  const draw = (answer) => {
    form.ariaBusy = 'false';
    byId('answer').hidden = false;
    showAnswer(query, answer, occasion);
    [shown, occasion] = [String(query), 'renewed'];
  };
  try {
    if (params().has('live') && query.has('last')) return await stream(query, signal, paced(draw, signal));
    const answer = await get('v1/readings', query, 60000);
    if (!signal.aborted) draw(answer);
  } catch (error) {
    if (signal.aborted) return;
    form.ariaBusy = 'false';
    byId('answer').hidden = true;
    byId('query-error').textContent = `No answer: ${messageOf(error)}`;
  }
}

/** No answer stands at full strength, or is renewed, under a form that asks something else. @param {boolean} edited */
function setEdited(edited) {
  byId('answer').classList.toggle('stale', edited);
  byId('edited').hidden = !edited;
  if (!edited) return;
  request.abort();
  form.ariaBusy = 'false';
  byId('query-error').textContent = '';
}

export function startQueries() {
  startForm();
  fill(byId('stretches'), status.stretches.map((stretch) => html('option', { value: stretch.name })));
  form.addEventListener('input', (event) => event.target !== field('live') && setEdited(true));
  field('live').addEventListener('change', () => askFor({ ...readForm(), live: field('live').checked ? 'on' : '' }));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    askFor(readForm());
  });
  addEventListener('ask', () => (asked = ''));
  addEventListener('show-query', () => {
    form.scrollIntoView({ block: 'start' });
    field('kind').focus({ preventScroll: true });
  });
  follow(() => {
    field('live').checked = params().has('live');
    if (asked === wanted()) return;
    fillForm(current());
    ask();
  });
}
