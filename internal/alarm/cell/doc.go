// Package cell decides when trouble asks for attention, from the state of fixed places. It reads no clock.
//
// A cell is one trouble at one place: about 100 m of a subregion for a danger or a silence, and otherwise a node or a
// process. The cells of one trouble in one subregion are a Row. They open one by one, and close when the trouble ends.
// A danger's cell also closes by itself once it is calm, and a silence's steps fall once its sensors are heard again.
//
// A cell asks when it opens, when its step passes what was acknowledged, and at a reminder. There is no other case.
//
// Invariants:
//   - Within one generation a cell's step never falls. A cell that has closed opens in a new one.
//   - An acknowledgement covers only the generation, the steps and the reminder that were shown.
//
// See journal/cells-gate.md, journal/cells.md and journal/calm-cells.md.
package cell
