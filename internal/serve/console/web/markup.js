// @ts-check
// The page's policy refuses every string as markup. Leaflet sets a few, so this runs before it and lets only those pass:
// two constants by which it tests the browser, and text with no tag in it, such as a scale's "5 km".

const probes = ['<svg/>', '<v:shape adj="1"/>'];

/** @type {any} */ (globalThis).trustedTypes?.createPolicy('default', {
  createHTML: (/** @type {string} */ text) => (probes.includes(text) || !/[<&]/.test(text) ? text : null),
});
