// Package attack is the simulator's captured nodes. Each wraps an honest node
// from outside, with that node's keys and no others, so product code has no
// branch for being captured.
//
// The attacked event is recorded when a reading is dropped, hidden or altered.
// A digest that a captured witness leaves out is not such an event.
//
// # Hiding during an outage
//
// A node of the kind hide is proven a cheat. If it logs some while every control process is out, it keeps those
// batches back too, and is then as hide-batches.
package attack
