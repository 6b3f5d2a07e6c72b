// @ts-check
import { messageOf, request } from './api.js';
import { html } from './dom.js';

/** Saves what the server sends as a file, and tells how it is going. @param {string} path @param {string} name @param {HTMLElement} progress */
export async function download(path, name, progress) {
  if (progress.ariaBusy === 'true') return;
  progress.ariaBusy = 'true';
  progress.textContent = 'Fetching…';
  try {
    const file = await request(path, 300000, {}, (bytes) => (progress.textContent = `Fetching… ${(bytes / 1e6).toFixed(1)} MB`));
    const href = URL.createObjectURL(file);
    html('a', { href, download: name }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60000);
    progress.textContent = `Saved ${name}.`;
  } catch (error) {
    progress.textContent = `Nothing was saved: ${messageOf(error)}`;
  }
  progress.ariaBusy = 'false';
}

/** A time, as part of a file's name. @param {string} time */
export const stamp = (time) => time.replace(/[-:]|\.\d+/g, '');
