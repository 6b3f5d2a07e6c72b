// @ts-check
// The form for questions about a past window of the view. They are dear, so nothing is asked until the user does.
import { messageOf } from './api.js';
import { calendarQuestion } from './calendar.js';
import { byId, fill, html } from './dom.js';
import { dated } from './format.js';
import { now } from './link.js';
import { peaksQuestion } from './peaks.js';
import { lengthOf, windowOf } from './times.js';
import { trialQuestion } from './trial.js';
import { view } from './view.js';

const questions = [peaksQuestion, calendarQuestion, trialQuestion];

const form = byId('storm', HTMLFormElement);

/** @param {string} id */
const field = (id) => byId(`storm-${id}`, HTMLInputElement);

/** A field left empty means what its placeholder says. @param {string} id */
const text = (id) => field(id).value.trim() || field(id).placeholder;

const [chosen, windowKind] = ['storm-question', 'storm-window'].map((id) => byId(id, HTMLSelectElement));

/** Ends the latest request, which alone may touch the page. */
let request = new AbortController();

/** Takes the reply off the page, since it is no longer that of the form. @param {string} [why] */
function drop(why = '') {
  request.abort();
  request = new AbortController();
  form.ariaBusy = 'false';
  byId('storm-error').textContent = why;
  fill(byId('storm-progress'));
  fill(byId('storm-reply'));
}

async function ask() {
  drop();
  const { signal } = request;
  form.ariaBusy = 'true';
  fill(byId('storm-reply'), html('p', { class: 'quiet' }, 'Working… ', html('button', { onclick: () => drop() }, 'Stop')));
  try {
    const window = windowKind.value === 'between' ? windowOf(text('from'), text('to'), now()) : { last: lengthOf(text('last')) };
    const show = await questions[chosen.selectedIndex].ask({ ...window, ...view.params }, signal);
    signal.throwIfAborted();
    form.ariaBusy = 'false';
    fill(byId('storm-reply'), show());
  } catch (error) {
    if (!signal.aborted) drop(`No answer: ${messageOf(error)}`);
  }
}

function showFields() {
  const [question, between] = [questions[chosen.selectedIndex], windowKind.value === 'between'];
  for (const other of questions) other.fields.hidden = other !== question;
  [field('last').hidden, field('from').hidden, field('to').hidden] = [between, !between, !between];
  field('from').placeholder = dated(now() - 86400000).slice(0, 16);
  byId('storm-place').textContent = view.title;
  question.open?.().catch((error) => drop(messageOf(error)));
}

export function startStorm() {
  fill(chosen, questions.map(({ title }) => html('option', {}, title)));
  fill(byId('storm-fields'), questions.map(({ fields }) => fields));
  form.addEventListener('input', () => drop());
  for (const select of [chosen, windowKind]) select.addEventListener('change', showFields);
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    ask();
  });
  addEventListener('view', () => {
    drop();
    showFields();
  });
  showFields();
}
