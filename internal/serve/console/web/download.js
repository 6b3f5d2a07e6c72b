// @ts-check
import { messageOf, request } from './api.js';
import { fill, html } from './dom.js';

/** How a file may differ from the answer that was on the page. @param {string | null} label @param {string} [shown] */
function difference(label, shown) {
  if (!shown) return '';
  if (label !== shown) return ` It DIFFERS from the page: it was asked for again, and is ${label}, where the page showed ${shown}.`;
  return ` It is ${label} too. It was asked for again, so it has any readings that have arrived since.`;
}

/** @param {Blob} contents @param {string} name */
export function saveAs(contents, name) {
  const href = URL.createObjectURL(contents);
  html('a', { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60000);
}

/**
 * Saves what the server sends as a file. Each file that is on its way has a line that tells how it is going.
 * @param {string} path @param {string} name @param {HTMLElement} progress @param {string} [shown] the label of the same answer on the page
 */
export async function download(path, name, progress, shown) {
  const busy = [...progress.querySelectorAll('[aria-busy=true]')];
  if (busy.some((other) => other.getAttribute('data-key') === path)) return; // its line says so
  const line = html('span', { 'aria-busy': 'true', 'data-key': path }, `Fetching ${name}…`);
  fill(progress, busy, line);
  try {
    const { body, label } = await request(path, 300000, {}, (bytes) => (line.textContent = `Fetching ${name}… ${(bytes / 1e6).toFixed(1)} MB`));
    saveAs(body, name);
    line.textContent = `Saved ${name}.${difference(label, shown)}`;
    line.classList.toggle('error', !!shown && label !== shown);
  } catch (error) {
    line.textContent = `Nothing was saved of ${name}: ${messageOf(error)}`;
  }
  line.ariaBusy = 'false';
  if (!line.isConnected) progress.append(line); // another query has been asked since
}

/** A time, as part of a file's name. @param {string} time */
export const stamp = (time) => time.replace(/[-:]|\.\d+/g, '');
