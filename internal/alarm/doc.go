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
//
// # When an acknowledged alarm asks again
//
// An acknowledgement covers only what was shown. An alarm asks for a new one when it:
//
//   - spreads to another subregion or process, or returns to one that had recovered;
//   - gains a cause, such as another proven cheat;
//   - gets graver, as when an impaired node goes down;
//   - counts a quarter more silent sensors than it did, and at least three more;
//   - loses another cluster of sensors. Until someone acknowledges it, it asks for that only every 5 minutes, unless no ask has shown the place;
//   - is a danger with readings that no ask covers.
//
// A clear, too, covers only what was shown: if another replica had raised more by then, it only acknowledges.
package alarm
