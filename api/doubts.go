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
	// CutOff is from its storage nodes, or from a shard that another replica may reach. An answer can have it for the second.
	CutOff
	// Stranded is for one that no storage node and no replica answers, so that its own answers are all unavailable.
	Stranded
	// Alone is for a process that hears no other at all. An answer can have these two as well.
	Alone
)

// DoubtsIn returns those that a reply's headers give, if any.
func DoubtsIn(h http.Header) Doubts {
	sum, _ := strconv.Atoi(h.Get(DoubtsHeader))
	return Doubts(sum)
}
