// Package scenario describes a run as data: the network, the weather, the
// attackers, the faults and the queries. Only the simulator's side reads a
// Scenario; honest nodes get the roster.Config made from it.
//
// # Playing an operator
//
// A scenario can also play an operator. Sensors take retire, enroll and revoke. The first two also switch the sensor
// off or on, unless order_only is true. In levee sim alone, a process takes rekey, which restart completes, and
// move, which is followed by rollback or wipe.
package scenario
