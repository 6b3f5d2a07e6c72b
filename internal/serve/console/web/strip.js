// @ts-check
// The levee as a strip: for each subregion a bar of danger above a sign of trust.
import { follow, params } from './address.js';
import { byId, fill, html } from './dom.js';
import { count, labels, signs } from './format.js';
import { openMap } from './navigate.js';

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

/** @param {number} subregions */
function layOut(subregions) {
  cells = Array.from({ length: subregions }, (_, i) => {
    const gauge = html('span');
    const sign = html('span');
    const button = html('button', {
      class: 'cell', 'data-subregion': i, tabindex: i ? -1 : 0,
      onclick: () => openMap(i), onkeydown: (event) => step(event, i),
    }, gauge, sign);
    return { button, gauge, sign };
  });
  fill(byId('strip'), Array.from({ length: Math.ceil(subregions / 10) }, (_, i) =>
    html('div', { class: 'ten' }, html('small', {}, i * 10), cells.slice(i * 10, i * 10 + 10).map((c) => c.button))));
  follow(() => cells.forEach((c, i) => c.button.setAttribute('aria-current', String(params().get('map') === String(i)))));

  /** @param {string} style @param {string} sign @param {string} meaning */
  const entry = (style, sign, meaning) => html('span', {}, html('span', { class: style }, sign), meaning);
  fill(byId('strip-key'),
    html('b', {}, 'Bar: share of readings beyond a limit'),
    entry('gauge', '', 'isolated'), entry('gauge in-danger', '▲', 'danger alarm'), entry('gauge blind', '?', 'more could be hidden'),
    html('b', {}, 'Sign: label'), labels.toReversed().map((label) => entry(`sign ${label}`, signs[label], label)));
}

/** @param {Cell[]} subregions @param {Set<number>} inDanger */
export function drawStrip(subregions, inDanger) {
  if (cells.length !== subregions.length) layOut(subregions.length);
  byId('strip').classList.remove('stale');
  subregions.forEach((s, i) => {
    const { button, gauge, sign } = cells[i];
    gauge.className = `gauge${inDanger.has(i) ? ' in-danger' : ''}${s.blind ? ' blind' : ''}`;
    gauge.textContent = inDanger.has(i) ? '▲' : s.blind ? '?' : '';
    // The root keeps one reading in a thousand visible. The bar is full at a half.
    gauge.style.setProperty('--level', `${s.alarming ? Math.max(4, 100 * Math.sqrt(2 * s.share)) : 0}%`);
    sign.className = `sign ${s.label}`;
    sign.textContent = signs[s.label];
    const highest = s.highest === null ? '' : `, highest ${s.highest.toFixed(1)} kPa`;
    button.title = `Subregion ${s.subregion}: ${count(s.alarming, 'alarming reading')}${highest}.\n${s.label}${s.reason && `: ${s.reason}`}`;
    button.setAttribute('aria-label', button.title);
  });
}
