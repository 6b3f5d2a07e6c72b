// @ts-check
// Keeps a copy of the page in the browser. With it a reload works while the page's own
// server is dead or hung, and the page then moves to another control process as usual.

/** Renews the copy, and has worker.js serve it when needed. Call it only while the page's own server answers. */
export async function keepCopy() {
  try {
    const files = performance.getEntriesByType('resource').map((entry) => entry.name).filter((name) => /\.(js|css|svg)$/.test(name));
    await (await caches.open('console')).addAll(['./', ...new Set(files)]); // all or none, so versions never mix
    // The content security policy allows this one Trusted Types policy, which can name only the worker.
    const policy = /** @type {any} */ (globalThis).trustedTypes?.createPolicy('worker', { createScriptURL: () => 'worker.js' });
    await navigator.serviceWorker.register(policy?.createScriptURL('') ?? 'worker.js');
  } catch {
    // A private window or an untrusted certificate rules it out. The page still shows the other addresses.
  }
}
