// @ts-check
// Operators' actions.
import { messageOf, post, refresh } from './api.js';
import { byId, focusOn, html, update } from './dom.js';
import { status } from './link.js';

let opened = 0;

/** Asks for a name and a comment, and posts them to each path. @param {string} verb @param {string} subject @param {string} effect @param {string[]} paths @param {object} [more] other fields to post */
function confirmAction(verb, subject, effect, paths, more) {
  const dialog = byId('act', HTMLDialogElement);
  const [by, comment, confirm] = [byId('act-by', HTMLInputElement), byId('act-comment', HTMLTextAreaElement), byId('act-confirm', HTMLButtonElement)];
  byId('act-title').textContent = `${verb} ${subject}`;
  byId('act-effect').textContent = effect;
  byId('act-error').textContent = '';
  confirm.textContent = verb;
  const progress = byId('act-progress');
  progress.textContent = '';
  const card = document.activeElement?.closest('.card');
  dialog.onclose = () => card && document.activeElement === document.body && focusOn(card); // the button may be gone
  by.value = sessionStorage.getItem('name') ?? '';
  comment.value = '';
  let done = 0; // a second try goes on from the one that failed
  // The dialog is shared, so that it is open does not say that this action is still wanted.
  const mine = ++opened;
  const wanted = () => dialog.open && mine === opened;
  confirm.disabled = false;
  byId('act-cancel').onclick = () => dialog.close();
  byId('act-form').onsubmit = async (event) => {
    event.preventDefault();
    sessionStorage.setItem('name', by.value);
    const note = { ...more, by: by.value.trim(), comment: comment.value };
    confirm.disabled = true;
    let failure = '';
    try {
      for (; done < paths.length && wanted(); done++) {
        if (paths.length > 1) progress.textContent = `${done} of ${paths.length} done…`;
        await post(paths[done], note);
      }
    } catch (error) {
      failure = `${done ? `${done} of ${paths.length} done. ` : ''}Not confirmed: ${messageOf(error)}`;
    }
    refresh();
    if (!wanted()) return;
    byId('act-error').textContent = failure;
    confirm.disabled = false;
    if (!failure) dialog.close();
  };
  dialog.showModal();
}

/** A button for an action. A viewer gets none; the server would refuse it anyway. @param {Parameters<typeof confirmAction>} action */
export const actionButton = (...action) =>
  status.role === 'operator' && html('button', { 'aria-label': `${action[0]} ${action[1]}`, 'data-key': action[0], onclick: () => confirmAction(...action) }, action[0]);

/** Says why a list could not be renewed. The list stays: losing the server must not look like an alarm clearing. @param {string} id */
export const showFailure = (id) => (/** @type {unknown} */ error) => {
  const list = byId(id);
  const kept = [...list.children].filter((child) => !child.matches('.failure, .quiet'));
  update(list, messageOf(error), () => [html('p', { class: 'error failure', 'data-key': 'failure' }, `Not up to date. ${messageOf(error)}`), kept]);
};
