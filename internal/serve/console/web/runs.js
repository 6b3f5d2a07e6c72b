// @ts-check
// Subregions in runs, as the API writes them: "3,40-55".

/** The first and the last of some subregions in a row. @typedef {[number, number]} Run */

/** @returns {Run[]} */
export const parseRuns = (text = '') => text.split(',').filter(Boolean).map((item) => {
  const [first, last = first] = item.split('-').map(Number);
  return [first, last];
});

/** @param {number[]} ascending */
export function runsOf(ascending) {
  /** @type {Run[]} */
  const runs = [];
  for (const n of ascending) {
    const run = runs.at(-1);
    if (run && run[1] === n - 1) run[1] = n;
    else runs.push([n, n]);
  }
  return runs;
}

/** @param {Run[]} runs */
export const runsText = (runs) => runs.map(([first, last]) => (first === last ? first : `${first}-${last}`)).join();

/** @param {Run[]} runs */
export const membersOf = (runs) => runs.flatMap(([first, last]) => Array.from({ length: last - first + 1 }, (_, i) => first + i));

/** @param {Run[]} runs @param {number} subregion */
export const holds = (runs, subregion) => runs.some(([first, last]) => first <= subregion && subregion <= last);

/** Reports whether a text is only numbers and ranges, and names no place. @param {string} text */
export const isRuns = (text) => /^\d{1,5}(-\d{1,5})?(,\d{1,5}(-\d{1,5})?)*$/.test(text);
