// @ts-check
// A table of gaps, each with its evidence, and the columns that say where any entry is.
import { html } from './dom.js';
import { openEvidence } from './evidence.js';
import { bandText, dated, fromTo, measure } from './format.js';
import { followButton } from './navigate.js';
import { pagedTable } from './table.js';

/** @import {Column} from './table.js' */
/** @import {Gap, Pending, Reading} from './types.js' */

/** @type {Record<string, Column<Gap | Pending | Reading>>} */
export const place = {
  Subregion: { text: (e) => String(e.subregion), order: (e) => e.subregion },
  // A missing reading has no position. Its km is only where its sensor was last located, which may be far away.
  km: { text: (e) => (e.km === undefined ? 'unknown' : 'cause' in e || 'band' in e ? `unknown; last at ${e.km.toFixed(3)}` : e.km.toFixed(3)), order: (e) => e.km ?? -1 },
  Sensor: { text: (e) => String(e.sensor), order: (e) => e.sensor, cell: (e) => followButton(e.sensor) },
};

/** @param {string} id @param {string} title @param {(gap: Gap) => string} unitOf @returns {ReturnType<typeof pagedTable<Gap>>} */
export const gapTable = (id, title, unitOf) => pagedTable(id, title, 8, {
  'Time (UTC)': { text: (g) => (g.from === g.to ? dated(g.from) : fromTo(g.from, g.to)), order: (g) => g.from },
  ...place,
  Measured: { text: (g) => (g.value !== undefined ? measure(g.value, unitOf(g)) : g.band ? bandText(g.band, unitOf(g)) : 'unknown'), order: (g) => g.value ?? g.band?.[0] ?? -Infinity },
  Cause: { text: (g) => [g.cause, g.value !== undefined && 'recovered', g.out_of_range ? 'out of range' : g.value !== undefined && !g.recovered && 'outside the km'].filter(Boolean).join(', ') },
  Why: { text: (g) => g.reason },
  '': { text: () => '', cell: (g) => html('button', { class: 'evidence', onclick: () => openEvidence(g, unitOf(g)) }, 'Evidence') },
});
