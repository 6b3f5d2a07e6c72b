// Package watch raises and ends a control process's alarms: about floods, about sensors that
// have fallen silent, and about the health of storage nodes, other control processes, disks and clocks.
//
// What stands is in the subregions' office logs, so replicas and restarts carry on each other's alarms.
// The process calls each Watch method once a heartbeat, for each subregion if it takes one.
// It is seen only through package watched and the Host.
//
// # Danger
//
// All else here needs the process's lock, but danger is judged without it. The dangerMonitor has the lock: it says what
// is to be judged, and files what is found. The dangerJudge has the tallies, and copies of the alarms. They take turns.
//
// # Late findings
//
// Readings that are less than a minute late, or that still meet the rule, open an ordinary alarm. That takes in any
// late finding of the same flood, and is then late only if the finding is earlier or half as high again.
//
// Later readings open cells for their own time, unless some alarm of that time has had those cells at those steps. A backlog
// asks once for each spell, however many reminders that would have sent. Once it has asked, dangers that are no graver wait
// until it has stopped arriving, for 5 minutes at most. If it is still full of holes by then, its pieces may each ask.
// The present and the last 10 minutes are judged first. In each second, a control process then
// works through the older readings of ten subregions: 100 minutes of each, or 10 minutes of a flood.
//
// # Silence
//
// Three silent sensors within one radio range are a patch. One that was last heard only by a digest has no place,
// and counts in any patch of its subregion that fell silent within 2 minutes of it.
//
// An outage never closes a silence alarm. It can put one off. In each case, an alarm opens for these sensors:
//
//   - One node is out, and reports take a detour to its neighbours: Of the sensors in service that were last
//     heard there, a third after two slots. That is half if reports are being lost, and two thirds once the outage has
//     lasted 2 minutes. It is a third after 5 minutes and the lag, unless the neighbours lose reports too. Nine tenths always do.
//   - That detour is crowded: the subregion is over 900 m, or 600 m at an end of the levee: Half, and says that they
//     may be alive. A flood's carried readings raise these shares.
//   - Behind a dead end node, with under 100 sensors in 500 m: Sensors beyond the furthest that is heard, after 10
//     minutes.
//   - Within two subregions of an outage: A small cluster, at most 5 minutes and the lag after its own node's return
//     or a control process's start.
//   - A node keeps failing for moments: Any cluster, once the node has listened for twice the usual time in all.
package watch
