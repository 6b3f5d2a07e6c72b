// @ts-check
// The view lives in the address, so a link shows a colleague the same thing.

export const params = () => new URLSearchParams(location.search);

/** The address with some parameters changed; an empty value removes one. @param {Record<string, string>} changes */
export function addressWith(changes) {
  const next = params();
  for (const [name, value] of Object.entries(changes)) {
    if (value) next.set(name, value);
    else next.delete(name);
  }
  return `?${next}`.replaceAll('%2C', ',').replaceAll('%3A', ':');
}

/** @param {Record<string, string>} changes @param {string} [intent] the name of an event that tells what the user wants, even of the same address */
export function go(changes, intent) {
  const address = addressWith(changes);
  if (address !== location.search) history.pushState(null, '', address);
  if (intent) dispatchEvent(new Event(intent));
  dispatchEvent(new Event('popstate'));
}

/** Calls show now and whenever the address changes. @param {() => void} show */
export function follow(show) {
  addEventListener('popstate', show);
  show();
}
