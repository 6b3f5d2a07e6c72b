// Package peer is what a server knows of the other servers: where they are, how to call them, how they fare, and
// whether they have the same revisions. It knows nothing of what they are asked.
//
// [Peers] has the clients and the [States]. A control process keeps those current with a [Watch], which asks the
// processes nearby and raises the alarm for a dead one. A gateway does so with a [View], which reads the pulses
// on its links. [Sync] exchanges revisions.
package peer
