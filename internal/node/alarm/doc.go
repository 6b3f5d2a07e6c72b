// Package alarm turns recorded events into incidents. The result depends only
// on the set of events, so control replicas agree without consensus.
//
// A process reports what it sees as Findings. Its Log of a subregion turns
// changes among them into Events, which are stored. One subregion's events of
// one kind replay into Episodes, and related episodes are one api.Alarm.
//
// # Ids and dates
//
// No id is used twice, even if every disk is lost, so their numbers can jump.
//
// What fast clocks have dated ahead gets the time at which they were put right.
package alarm
