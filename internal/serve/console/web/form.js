// @ts-check
// The query form's fields, to and from the API's parameters. They take whatever the page itself prints.
import { byId } from './dom.js';
import { dated } from './format.js';
import { now } from './link.js';
import { lengthOf, windowOf } from './times.js';

export const form = byId('query', HTMLFormElement);

/** @param {string} name */
export const field = (name) => /** @type {HTMLInputElement} */ (form.elements.namedItem(name));

/** A field left empty means what its placeholder says. @param {string} name */
const text = (name) => (field(name).value.trim() || field(name).placeholder).replace(/^(all|any)$/i, '');

/** Where a picker opens: at its field's time, or else now. @param {'from' | 'to'} name */
function pickerStart(name) {
  try {
    return dated(windowOf(text('from'), text('to'), now())[name] || now());
  } catch {
    return dated(now());
  }
}

function showWindow() {
  const between = field('window').value === 'between';
  field('last').hidden = between;
  byId('between').hidden = !between;
  field('live').disabled = between; // only a window that ends now can be followed
  field('from').placeholder = dated(now() - 600000);
}

/** @param {URLSearchParams} query */
export function fillForm(query) {
  for (const name of ['kind', 'subregions', 'km', 'sensors', 'last']) field(name).value = query.get(name) ?? '';
  for (const name of ['from', 'to']) field(name).value = query.get(name)?.replace(/T(.*)Z$/, ' $1') ?? '';
  for (const [side, strict, inclusive] of [['lower', 'above', 'min'], ['upper', 'below', 'max']]) {
    const name = query.has(inclusive) ? inclusive : strict;
    field(`${side}Name`).value = name;
    field(side).value = query.get(name) ?? '';
  }
  field('window').value = query.has('from') ? 'between' : 'last';
  field('gaps').checked = query.has('gaps');
  showWindow();
}

/** Throws if a time cannot be read. @returns {Record<string, string>} */
export function readForm() {
  /** An item that begins with a letter names a stretch, and stays as it is. @param {string} name */
  const ranges = (name) => text(name).split(',').map((item) => (/^\s*\p{L}/u.test(item) ? item : item.replace(/(\d) *(?:–|to) *(?=\d)/g, '$1-'))).join();
  const window = field('window').value === 'between'
    ? windowOf(text('from'), text('to'), now())
    : { last: lengthOf(text('last')) };
  return Object.assign({
    kind: text('kind'), [text('lowerName')]: text('lower'), [text('upperName')]: text('upper'),
    subregions: ranges('subregions'), km: ranges('km'), sensors: ranges('sensors'),
  }, window, { gaps: field('gaps').checked ? 'all' : '' });
}

export function startForm() {
  field('window').addEventListener('change', showWindow);
  for (const name of /** @type {const} */ (['from', 'to'])) {
    const picker = field(`${name}Picker`);
    picker.addEventListener('focus', () => (picker.value = pickerStart(name).replace(' ', 'T').slice(0, 16)));
    picker.addEventListener('input', () => (field(name).value = picker.value.replace('T', ' ')));
  }
}
