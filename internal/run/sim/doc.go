// Package sim runs a whole network in one goroutine and in virtual time: the
// same sensor, storage and control code as the real cluster, with the radio,
// links, disks, faults and clients simulated around it. Every answer goes to
// the independent checker. The same scenario and seed give the same run.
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
