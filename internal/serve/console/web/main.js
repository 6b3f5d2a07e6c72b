// @ts-check
import { watchAlarms } from './alarms.js';
import { setToken, token } from './api.js';
import { watchAtlas } from './atlas.js';
import { byId, update } from './dom.js';
import { watchInstruments } from './instruments.js';
import { watchLevee } from './levee.js';
import { connect, showSignedOut } from './link.js';
import { watchLog } from './log.js';
import { startQueries } from './query.js';
import { watchMaintenance, watchSilent } from './sensors.js';
import { startStorm } from './storm.js';
import { watchSubregion } from './subregion.js';
import { watchTiles } from './tiles.js';
import { startView } from './view.js';
import { watchWorst } from './worst.js';

/** @param {string} why */
function askForToken(why) {
  for (const dialog of document.querySelectorAll('dialog')) dialog.close();
  byId('role').textContent = '';
  byId('console').hidden = true;
  for (const id of ['lost', 'unfit', 'unstored', 'unseen', 'view']) byId(id).hidden = true;
  showSignedOut();
  byId('sign-in').hidden = false;
  byId('sign-in-error').textContent = why;
  update(byId('link'), null, () => 'Signed out');
}

// A new token reloads the page, so nothing that the last one saw or could do is left.
/** @param {string} value */
function switchTo(value) {
  sessionStorage.clear();
  setToken(value);
  location.reload();
}

byId('sign-in').addEventListener('submit', (event) => {
  event.preventDefault();
  switchTo(byId('token', HTMLInputElement).value);
});
byId('sign-out').addEventListener('click', () => switchTo(''));
addEventListener('hashchange', () => switchTo(token()));

// The header stays on screen, and is higher where it wraps. Nothing may be scrolled to behind it.
new ResizeObserver(([top]) => (document.documentElement.style.scrollPaddingTop = `${top.contentRect.height + 8}px`)).observe(byId('top'));

// A browser refuses to send any other characters, which would look like a server that is down.
if (/[^!-~]/.test(token())) {
  askForToken('That token is damaged. Paste it again.');
} else if (token()) {
  byId('sign-out').hidden = false;
  await connect(askForToken);
  await startView();
  byId('sign-in').hidden = true;
  byId('console').hidden = false;
  for (const start of [watchLevee, watchTiles, watchAtlas, watchWorst, watchSubregion, startQueries, startStorm, watchAlarms, watchInstruments, watchSilent, watchMaintenance, watchLog]) start();
} else {
  askForToken('');
}
