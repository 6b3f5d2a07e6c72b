package view

import (
	"slices"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Layout is the subregions that a process deals with. Which they are is fixed, so that needs no lock.
type Layout struct {
	// Owned is the subregions that it answers for, and Followed those whose logs it copies.
	Owned, Followed roster.Span
	// Subregions covers Followed.
	Subregions []*Subregion
}

// Subregion returns a followed one.
func (l *Layout) Subregion(s int) *Subregion { return l.Subregions[s-l.Followed.First] }

// OwnedSubregions returns those that the process answers for.
func (l *Layout) OwnedSubregions() []*Subregion {
	return l.Subregions[l.Owned.First-l.Followed.First:][:l.Owned.Len()]
}

// Keeper returns the subregion whose log holds the alarms about no subregion in particular.
func (l *Layout) Keeper() *Subregion { return l.Subregion(l.Owned.First) }

// Batches returns those, of a followed log, that hold a report from a period that overlaps the window. It needs no lock.
func (l *Layout) Batches(subregion int, from, to roster.Time) []*signedlog.Batch {
	if !l.Followed.Contains(subregion) {
		return nil
	}
	return slices.Collect(l.Subregion(subregion).Data.Touching(from, to))
}

// Subregion is the process's copy of a followed subregion's logs.
type Subregion struct {
	Index        int
	Data, Office *signedlog.Archive
	// Alarms has the events of the office log.
	Alarms *alarm.Log
	// Holders are the storage nodes that keep the logs, the primary first.
	Holders []Holder
	// AwaitedSyncs counts those that its operators' actions, and the records that peers have sent, are waiting for.
	AwaitedSyncs int
}

// Primary returns the subregion's own storage node.
func (sub *Subregion) Primary() Node { return sub.Holders[0].Node() }

// Table has one part's state for each followed subregion.
type Table[T any] struct {
	first int
	all   []T
}

// NewTable returns one with zero states.
func NewTable[T any](l *Layout) Table[T] {
	return Table[T]{l.Followed.First, make([]T, l.Followed.Len())}
}

// Of returns a subregion's state.
func (t Table[T]) Of(sub *Subregion) *T { return &t.all[sub.Index-t.first] }
