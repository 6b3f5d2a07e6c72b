// @ts-check
// The levee as a strip: for each subregion a bar of danger above a sign of trust.
import { follow, params } from './address.js';
import { byId, fill, html } from './dom.js';
import { labels, signs } from './format.js';
import { openMap } from './navigate.js';
import { cellText } from './situation.js';

/** @import {Cell} from './situation.js' */

/** @type {{button: HTMLElement, gauge: HTMLElement, sign: HTMLElement}[]} */
let cells = [];

/** Arrow keys move along the strip, which is one stop for the tab key. @param {KeyboardEvent} event @param {number} at */
function step(event, at) {
  const next = cells[at + ({ ArrowLeft: -1, ArrowRight: 1, ArrowUp: -10, ArrowDown: 10 }[event.key] ?? NaN)];
  if (!next) return;
  event.preventDefault();
  cells[at].button.tabIndex = -1;
  next.button.tabIndex = 0;
  next.button.focus();
}

/** The subregions that the strip has cells for. */
let laidOut = '';

function markOpened() {
  for (const { button } of cells) button.setAttribute('aria-current', String(params().get('map') === button.dataset.subregion));
}
follow(markOpened);

/** @param {number[]} subregions */
function layOut(subregions) {
  laidOut = subregions.join();
  cells = subregions.map((subregion, i) => {
    const gauge = html('span');
    const sign = html('span');
    const button = html('button', {
      class: 'cell', 'data-subregion': subregion, tabindex: i ? -1 : 0,
      onclick: () => openMap(subregion), onkeydown: (event) => step(event, i),
    }, gauge, sign);
    return { button, gauge, sign };
  });
  fill(byId('strip'), Array.from({ length: Math.ceil(subregions.length / 10) }, (_, i) =>
    html('div', { class: 'ten' }, html('small', {}, subregions[i * 10]), cells.slice(i * 10, i * 10 + 10).map((c) => c.button))));
  markOpened();

  /** @param {string} style @param {string} sign @param {string} meaning */
  const entry = (style, sign, meaning) => html('span', {}, html('span', { class: style }, sign), meaning);
  fill(byId('strip-key'),
    html('b', {}, 'Bar: share of readings beyond a limit'),
    entry('gauge', '', 'isolated'), entry('gauge in-danger', '▲', 'danger alarm'), entry('gauge blind', '?', 'more could be hidden'),
    html('b', {}, 'Sign: label'), labels.toReversed().map((label) => entry(`sign ${label}`, signs[label], label)));
}

/** @param {Cell[]} subregions @param {Set<number>} inDanger */
export function drawStrip(subregions, inDanger) {
  const numbers = subregions.map((s) => s.subregion);
  if (laidOut !== numbers.join()) layOut(numbers);
  byId('strip').hidden = byId('strip-key').hidden = numbers.length === 0;
  subregions.forEach((s, i) => {
    const { button, gauge, sign } = cells[i];
    gauge.className = `gauge${inDanger.has(s.subregion) ? ' in-danger' : ''}${s.blind ? ' blind' : ''}`;
    gauge.textContent = inDanger.has(s.subregion) ? '▲' : s.blind ? '?' : '';
    // The root keeps one reading in a thousand visible. The bar is full at a half.
    gauge.style.setProperty('--level', `${s.alarming ? Math.max(4, 100 * Math.sqrt(2 * s.share)) : 0}%`);
    sign.className = `sign ${s.label}`;
    sign.textContent = signs[s.label];
    button.title = cellText(s);
    button.setAttribute('aria-label', button.title);
  });
}
