// Package handover writes the report of a shift: one HTML page, with no script
// and nothing to load, that can be mailed, printed or filed.
//
// # Times in which nobody watched
//
// The report names each time of 10 s or more, since a subregion was added, in which no control process of its shard
// was at work. It also names any process that may have watched but has no record to show: one that does not answer,
// was removed or has a new disk.
package handover
