// Package logfile reads one column of a data logger's file as a time series:
// CSV or TSV, Campbell TOA5, or USGS RDB. It takes files as people save them,
// and where one could mean two things it stops and names the setting that decides.
//
// ReadFile reads a whole file for a scenario. A Follower reads one that grows, for `levee feed`.
//
// Text is UTF-8 or Windows-1252, or has a byte order mark.
//
// # What is a gap, and what is refused
//
// These cells become gaps, never zeros:
//
//   - an empty one, a word such as NAN, NA or INF, or a code such as −9999 or −999.9;
//   - a positive code such as 9999, unless a measurement next to it is within a tenth of it;
//   - an empty one or a 0 beside a status such as ERR, if a measurement was due and none came within a twentieth of
//     the logger's step;
//   - a repeated value beside a status or message that blames the instrument alone, such as "probe timeout".
//
// Whatever could mean two things is refused, with its line and cause:
//
//   - Any other word in the cell: List it under missing.
//   - A unit or zone anywhere in the file that contradicts the scenario, or an unknown unit: If the file is wrong
//     about its unit, set scale: 1.
//   - A measurement beside "bad" or "failure" in a column called state or status, which may describe the levee:
//     Rename that column levee_state or probe_state.
//   - A column that is called absolute, or is in a unit such as psia: Give a barometer or an offset.
//   - Rows that fit no header, or a header without the column, unless they are the barometer's or another RDB
//     site's; a short row whose cells seem to have moved left: Mend the file.
//   - A row that a power cut may have torn: it lacks digits, and its further cells or line end; its neighbours show
//     it, as with 8 between 85.1 and 85.3; or its shorter time alone leaves the logger's step: If it is whole, add
//     the line end, or write 8.0.
package logfile
