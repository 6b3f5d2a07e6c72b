// Package alarm turns recorded events into alarms. The result depends only
// on the set of events, so control replicas agree without consensus.
//
// A process reports what it sees as Findings. Its Log of a subregion turns changes among them into Events, which are
// stored. One subregion's events of one kind replay into Episodes, each with its Rows of cells. The episodes that have
// one Home are an Incident, which operators see as an api.Alarm. So an alarm lies in one block, shard and district.
//
// Package cell says when an alarm asks for attention. An acknowledgement covers only the cells that were shown.
// So does a clear: if another replica had raised more by then, it only acknowledges.
//
// What fast clocks have dated ahead gets the time at which they were put right.
package alarm
