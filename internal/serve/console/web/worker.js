// @ts-check
// A service worker that serves the copy which offline.js keeps, if the server does not serve the page.
// It never touches a call to the API, so no data is ever cached.

/** How long the server may take over the page, in milliseconds. */
const serverPatience = 2000;

/** The tabs whose page is the copy. Their other files must come from it too. @type {Set<string>} */
const fromCopy = new Set();

/** @param {Request} request @param {string} tab */
async function page(request, tab) {
  const [reply, copy] = [fetch(request), await caches.match('./')];
  if (!copy) return reply;
  const timely = await Promise.race([reply.catch(() => null), new Promise((resolve) => setTimeout(resolve, serverPatience))]);
  if (timely && timely.status < 500) return timely;
  fromCopy.add(tab);
  return copy;
}

addEventListener('fetch', (/** @type {any} */ event) => {
  const { request } = event;
  if (request.mode === 'navigate' && new URL(request.url).pathname.endsWith('/')) event.respondWith(page(request, event.resultingClientId));
  else if (request.destination && fromCopy.has(event.clientId)) event.respondWith(caches.match(request).then((copy) => copy ?? fetch(request)));
});
