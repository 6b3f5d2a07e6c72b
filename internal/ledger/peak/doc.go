// Package peak works out how bad a subregion was over some time: its highest reading, and for each cell of about
// 100 m its time over a limit and its greatest rise. It also ranks subregions by those.
//
// Figures of consecutive times join into those of the whole, and lose nothing by it. So the ledger stores them for
// each sealed interval, and a month takes no reading of segments. See journal/peaks.md.
//
//   - A cell is over the limit for a period in which a quarter or more of its readings are. Stray readings seldom do that.
//   - A cell's level is the mean of its readings in a step of about two minutes, if there are five or more.
//     Its rise is the most by which a level exceeds an earlier one.
package peak
