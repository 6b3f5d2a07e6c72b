// @ts-check
// Operators' actions.
import { messageOf, post, Problem, refresh } from './api.js';
import { byId, focusOn, html, update } from './dom.js';
import { dated } from './format.js';
import { status } from './link.js';
import { offerAnswer } from './shown.js';

/** @import {Offer} from './shown.js' */
/** @import {Action} from './types.js' */

const dialog = byId('act', HTMLDialogElement);
const [by, comment, confirm] = [byId('act-by', HTMLInputElement), byId('act-comment', HTMLTextAreaElement), byId('act-confirm', HTMLButtonElement)];

const keeping = byId('act-keep', HTMLInputElement);

/** Ends the action that the dialog was last opened for. */
let action = new AbortController();

/** Tells of the last action, if only the control center had it, or its date may be wrong. @param {Action} done */
function showIfUnconfirmed(done) {
  const notice = byId('unstored');
  notice.hidden = !done.awaits_storage && !done.date_unconfirmed;
  const unstored = ' and on two control disks. When it was saved, storage had yet to confirm it. It goes there by itself';
  const undated = " Check its date: no sensor had confirmed the servers' clocks since they started or jumped.";
  notice.textContent = `Your action of ${dated(done.at)} is in force${done.awaits_storage ? unstored : ''}.${done.date_unconfirmed ? undated : ''}`;
}

/** Has a field refuse only spaces, and more than the log takes. @param {HTMLInputElement | HTMLTextAreaElement} field @param {number} characters */
function limit(field, characters) {
  const over = [...field.value].length - characters;
  const blank = field.value !== '' && field.value.trim() === '';
  field.setCustomValidity(over > 0 ? `This is too long for the log. Shorten it by ${over} characters.` : blank ? 'Write something other than spaces.' : '');
}

/**
 * What has been typed for an action that is not yet confirmed. It outlasts the dialog and a reload. While
 * the request stays as it was sent it keeps its id, so the log has it once however often it is repeated.
 * @typedef {{text: string, keeps?: boolean, answer?: Offer, sent?: string, id?: string}} Draft
 */

/** So many requests of one action are under way at once. */
const atOnce = 6;

/**
 * Asks for a name and a comment, and posts them to each path.
 * @param {string} verb @param {string} subject @param {string} effect @param {string[]} paths @param {object[]} [more] other fields to post to each
 */
function confirmAction(verb, subject, effect, paths, more = []) {
  action.abort();
  const { signal } = (action = new AbortController());
  const [progress, error, card] = [byId('act-progress'), byId('act-error'), document.activeElement?.closest('.card')];
  const key = `draft ${verb} ${paths}`;
  /** @type {Draft} */
  const draft = JSON.parse(sessionStorage.getItem(key) ?? '{"text": ""}');
  /** @param {Partial<Draft>} changes */
  const keep = (changes) => sessionStorage.setItem(key, JSON.stringify(Object.assign(draft, changes)));

  byId('act-title').textContent = `${verb} ${subject}`;
  byId('act-effect').textContent = effect;
  [confirm.textContent, confirm.disabled, progress.textContent, error.textContent] = [verb, false, '', ''];
  // The log takes a named token's name, whatever is sent.
  byId('act-name').hidden = !!status.token_name;
  [by.value, comment.value] = [status.token_name ?? sessionStorage.getItem('name') ?? '', draft.text];
  /** The offer for the answer that was on the page when the dialog opened. @type {Offer | undefined} */
  let present;
  // A note that has been sent may be in the log, so until it is edited it keeps the answer that it had.
  const offered = () => (draft.sent && draft.answer) || present;
  const showOffer = () => {
    const offer = offered();
    byId('act-keeping').hidden = !offer;
    byId('act-shown').textContent = offer?.text ?? '';
    keeping.setCustomValidity(keeping.checked && offer && !offer.ticket ? `${offer.text} Clear this box to save the note without it.` : '');
  };
  keeping.checked = draft.keeps ?? verb === 'Keep';
  if (paths[0] === 'v1/notes') {
    present = { text: 'The answer is being fetched.' };
    offerAnswer().then((offer) => {
      present = offer;
      if (!signal.aborted) showOffer();
    });
  }
  showOffer();
  const checkLengths = () => [limit(by, 100), limit(comment, 1000)];
  checkLengths();
  byId('act-form').oninput = () => {
    checkLengths();
    keep({ text: comment.value, keeps: keeping.checked, answer: undefined });
    showOffer();
  };
  byId('act-cancel').onclick = () => dialog.close();
  dialog.onclose = () => {
    if (dialog.open) return; // it has been opened again since
    action.abort();
    if (card && document.activeElement === document.body) focusOn(card); // the button may be gone
  };

  /** The indexes of the paths that are done. A second try is only for the rest. @type {Set<number>} */
  const done = new Set();
  const wanted = () => dialog.open && !signal.aborted;
  byId('act-form').onsubmit = async (event) => {
    event.preventDefault();
    sessionStorage.setItem('name', by.value);
    const answer = offered();
    const note = { ticket: keeping.checked ? answer?.ticket : undefined, by: by.value.trim(), comment: comment.value };
    keep({ answer: note.ticket ? answer : undefined });
    const sent = JSON.stringify([note, more]);
    if (draft.sent !== sent) keep({ sent, id: crypto.getRandomValues(new BigUint64Array(1))[0].toString(16) });
    [confirm.disabled, error.textContent] = [true, ''];
    const [waiting, id] = [[...paths.keys()].filter((i) => !done.has(i)), draft.id];
    /** @type {unknown} */
    let problem;
    // A refusal is about its own path, so the rest go on. Any other failure would strike them too.
    const goesOn = () => wanted() && waiting.length > 0 && (!problem || (problem instanceof Problem && problem.final));
    const postNext = async () => {
      const i = waiting.shift() ?? 0;
      progress.textContent = paths.length > 1 ? `${done.size} of ${paths.length} done…` : 'Saving…';
      try {
        const reply = await post(paths[i], { ...more[i], ...note, request_id: id }, signal);
        showIfUnconfirmed(JSON.parse(await reply.body.text()));
        done.add(i);
      } catch (thrown) {
        problem = thrown;
        // The refusal may be of this id, as a repeat that no longer stands. To press again is then a new request.
        if (thrown instanceof Problem && thrown.status === 409) keep({ sent: '' });
      }
    };
    await postNext(); // alone, so that a server which is down is not sent them all
    await Promise.all(Array.from({ length: atOnce }, async () => {
      while (goesOn()) await postNext();
    }));
    const advice = problem instanceof Problem && problem.status === 0 ? ` Press ${verb} again: the log will have it only once.` : '';
    const failure = problem ? `${done.size ? `${done.size} of ${paths.length} done. ` : ''}Not confirmed: ${messageOf(problem)}${advice}` : '';
    if (done.size === paths.length) sessionStorage.removeItem(key);
    refresh();
    if (!wanted()) return;
    [confirm.disabled, progress.textContent, error.textContent] = [false, '', failure];
    if (failure) confirm.focus();
    else dialog.close();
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
