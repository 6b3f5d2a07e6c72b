package view

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
)

// Clock is the process's clock.Keeper, without the means to move it.
type Clock interface {
	Now() roster.Time
	Date() roster.Time
	Vouched() roster.Time
	Latest() roster.Time
	WallAt(roster.Time) roster.Time
	Offset() time.Duration
	Verdict() clock.Verdict
	Seconded() bool
	Confirmed() bool
	Checking() bool
	Listening() bool
	Raced(within time.Duration) bool
	MayDate(since roster.Time) bool

	// Steady returns the time for timeouts. A jump does not move it.
	Steady() steady.Time
	// MayOutdate reports whether the process may put an end to a record with a given date.
	MayOutdate(dated roster.Time) bool
	// Moment returns the present.
	Moment() Moment
	// DateOf returns a moment's date by the wall clock as it is now, whatever that read then.
	DateOf(Moment) roster.Time
}

// Moment is when something happened, by the clock's Now and by a time that the wall clock cannot move.
type Moment struct {
	Now    roster.Time
	Steady steady.Time
}

// WatermarkAt is the plan's.
func WatermarkAt(plan *roster.Plan, now roster.Time) roster.Time { return plan.WatermarkAt(now) }
