// @ts-check
// The query form. The address holds the API's own parameters, and is what gets asked.
import { follow, go, params } from './address.js';
import { showAnswer } from './answer.js';
import { get, messageOf, poll } from './api.js';
import { byId } from './dom.js';
import { status } from './link.js';

/** These say what the page shows. Every other parameter goes to the server, which refuses one that is misspelt. */
const viewNames = ['live', 'map'];

const given = () => [...params()].filter(([name]) => !viewNames.includes(name));

const form = byId('query', HTMLFormElement);

/** @param {string} name */
const field = (name) => /** @type {HTMLInputElement} */ (form.elements.namedItem(name));

/** The query for alarming pressure over the last ten minutes. @param {string} subregions @returns {Record<string, string>} */
const alarming = (subregions) => ({ kind: 'pressure', above: String(status.limits.pressure.high ?? ''), subregions, last: '10m' });

function current() {
  const first = Object.entries(alarming(status.subregions > 55 ? '40-55' : '')).filter(([, value]) => value);
  return new URLSearchParams(given().length ? given() : first);
}

function showWindow() {
  const between = field('window').value === 'between';
  field('last').hidden = between;
  field('from').hidden = field('to').hidden = !between;
}

/** @param {URLSearchParams} query */
function fillForm(query) {
  for (const name of ['kind', 'subregions', 'last', 'from', 'to']) field(name).value = query.get(name) ?? '';
  for (const [side, strict, inclusive] of [['lower', 'above', 'min'], ['upper', 'below', 'max']]) {
    const name = query.has(inclusive) ? inclusive : strict;
    field(`${side}Name`).value = name;
    field(side).value = query.get(name) ?? '';
  }
  field('window').value = query.has('from') ? 'between' : 'last';
  field('gaps').checked = query.has('gaps');
  showWindow();
}

/** @returns {Record<string, string>} */
function readForm() {
  /** @param {string} name */
  const text = (name) => (field(name).hidden ? '' : field(name).value.trim());
  return {
    kind: text('kind'), [text('lowerName')]: text('lower'), [text('upperName')]: text('upper'),
    subregions: text('subregions').replaceAll('–', '-'), last: text('last'), from: text('from'), to: text('to'),
    gaps: field('gaps').checked ? 'all' : '',
  };
}

let shown = '';
let latest = 0;

/** Only the latest request may touch the page, and no answer stays under a form that asks something else. */
async function ask() {
  const query = current();
  const mine = ++latest;
  const isNew = shown !== String(query);
  shown = String(query);
  if (isNew) byId('answer').hidden = true;
  form.ariaBusy = 'true';
  try {
    const answer = await get('v1/readings', query, 60000);
    if (mine !== latest) return;
    byId('query-error').textContent = '';
    byId('answer').hidden = false;
    showAnswer(query, answer, isNew);
  } catch (error) {
    if (mine !== latest) return;
    byId('answer').hidden = true;
    byId('query-error').textContent = `No answer: ${messageOf(error)}`;
  }
  form.ariaBusy = 'false';
}

/** @param {Record<string, string>} query */
function submit(query) {
  const before = latest;
  go({ ...Object.fromEntries(given().map(([name]) => [name, ''])), ...query });
  if (latest === before) ask(); // the same query again
}

/** Asks for the alarming readings of some subregions. @param {number[]} subregions */
export function askAbout(subregions) {
  submit(alarming(subregions.join(',')));
  form.scrollIntoView({ block: 'center' });
}

export function startQueries() {
  field('window').addEventListener('change', showWindow);
  field('live').addEventListener('change', () => go({ live: field('live').checked ? 'on' : '' }));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    submit(readForm());
  });
  follow(() => {
    field('live').checked = params().has('live');
    if (shown === String(current())) return;
    fillForm(current());
    ask();
  });
  poll(5000, async () => (params().has('live') && form.ariaBusy !== 'true' ? ask() : undefined), () => {});
}
