// Package cell decides when a danger asks for attention, from the state of fixed places. It keeps nothing and
// reads no clock. No process uses it yet: see journal/cells-gate.md.
//
// A cell is one level of one class of danger, such as high pressure, in about 100 m of a subregion. One further
// cell of each subregion stands for the readings that have no place, as in an outage.
//
// A cell asks when it opens, when its step passes what was acknowledged, and at a reminder. There is no other case.
//
// Invariants:
//   - While a rule is met, some cell of its level is open where it is met.
//   - Within one generation a cell's step never falls, and missing data never closes it.
//   - An acknowledgement covers only the generation and step that were shown.
//
// Package danger says whether a rule is met or has ceased. This package never doubts that.
package cell
