package api

import (
	"net/http"
	"strconv"
)

// DoubtsHeader says why a list has the DegradedHeader, as the sum of its Doubts.
const DoubtsHeader = "Levee-Doubts"

// Doubts is a set of reasons to ask another replica. Of two replies, that with the lower number is the better.
type Doubts int

// Each reason is graver than all those before it together.
const (
	ClockUnconfirmed Doubts = 1 << iota
	ClockWrong
	MayLackRecords
	// Severed is from a shard that another replica may reach. An answer can have it, and those that follow.
	Severed
	// CutOff is from its storage nodes. An answer has it in place of Severed if the process lacks its own parts too.
	CutOff
	// Stranded is for one that no storage node and no replica answers, so that its own answers are all unavailable.
	Stranded
	// Alone is for a process that hears no other at all.
	Alone
)

// DoubtsIn returns those that a reply's headers give, if any.
func DoubtsIn(h http.Header) Doubts {
	sum, _ := strconv.Atoi(h.Get(DoubtsHeader))
	return Doubts(sum)
}

// KeepShard reports whether only a replica of the same shard can do better. A process
// of another shard may be as far from this one, and lack all that the reply has.
func (d Doubts) KeepShard() bool { return d&Severed != 0 && d < CutOff }
