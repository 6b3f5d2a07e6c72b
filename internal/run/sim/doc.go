// Package sim runs a whole network in virtual time: the
// same sensor, storage and control code as the real cluster, with the radio,
// links, disks, faults and clients simulated around it. Every answer goes to
// the independent checker. The same scenario and seed give the same run, on any number of cores.
//
// # Parts
//
// A part is some processes with a clock, an agenda and random numbers of their own. The conductor is the part that has
// the faults, the clients, the operator and the checker. A small network has every process in that part too.
//
// A large network is divided. Each stretch of the levee is a part, with its sensors, radio and storage nodes, and so is
// each control process and gateway. They run side by side for one window. Then the conductor has its turn, alone,
// and all clocks agree. journal/simulating-in-parts.md gives the reasons. Code in this package keeps three rules:
//
//   - The conductor may touch anything. It alone starts and stops processes, and calls the hooks of Options.
//   - A process changes only its own part. It may read what only the conductor changes.
//   - For anything else it hands the work to the part concerned, with hand or tell. Work that the conductor gives
//     a process with do is the process's, since it may have to wait.
//
// In a network of one part, hand is a plain call. So there is one body of code for both.
//
// # The figures
//
// Among the fields of --json are these:
//
//   - The checks: broken_promises, guards, misbehaviour_alarms.
//   - Speed: time_to_surface, time_to_surface_stream, and the streams' push.
//   - Batteries: first_death_days, flat_batteries, radio_on.
//   - The load on relays: busiest_sensor, with its bytes and transmit_share; by_hop.
//   - Losses by cause: faded, collided, missed, swallowed, channel_busy, overflowed, over_budget.
//
// In a Go test, sim.Run returns a scenario's figures, and sim.New gives a run that you move on with RunUntil and
// question with Ask.
package sim
