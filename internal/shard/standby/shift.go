package standby

import (
	"time"

	"example.com/levee/internal/proto/steady"
)

// Turns rations the wakings of the standbys that share a machine. Neither method may block.
type Turns interface {
	// Take reports whether this standby has been given one of the machine's turns.
	Take() bool
	// Give hands that turn back. A process that ends hands its turn back too.
	Give()
}

const (
	// TurnsAtOnce is how many standbys of one machine may be waking. So two shards that are lost together do not wait for each other.
	TurnsAtOnce = 2
	// A turn lasts until the standby has caught up, but at least ShortestTurn and at most LongestTurn.
	ShortestTurn, LongestTurn = 20 * time.Second, steady.Seldom

	// HistoryWait is how long after its waking a standby reads only the recent past. A replica that was only paused is back by then.
	HistoryWait = 90 * time.Second
	// Relief is for how long every replica must have been well before the standby sleeps.
	Relief = steady.Seldom
)

// Shift is one time on duty, from a waking to the sleep that ends it.
type Shift struct {
	began steady.Time
	// turn is nil once it has been given back.
	turn Turns
	// wellSince is since when every replica has been well, or 0.
	wellSince steady.Time
}

// BeginShift takes the turn that the standby has been given, which may be nil.
func BeginShift(now steady.Time, turn Turns) *Shift { return &Shift{began: now, turn: turn} }

// Review must be called about once a second, with whether the standby has caught up and whether every replica is well.
func (s *Shift) Review(now steady.Time, ready, replicasWell bool) {
	lasting(&s.wellSince, now, replicasWell)
	if age := now.Sub(s.began); s.turn != nil && (ready && age >= ShortestTurn || age >= LongestTurn) {
		s.turn.Give()
		s.turn = nil
	}
}

// OutlastsItsWord reports whether the replicas have stopped going by the last that they heard of the standby's sleep.
func (s *Shift) OutlastsItsWord(now steady.Time) bool { return now.Sub(s.began) > steady.Lapse }

// ReadsHistory reports whether it is worth the bytes to read more than the recent past.
func (s *Shift) ReadsHistory(now steady.Time) bool {
	return now.Sub(s.began) >= HistoryWait && s.wellSince == 0
}

// Relieved reports whether the replicas have been well for long enough, and since when.
func (s *Shift) Relieved(now steady.Time) (since steady.Time, relieved bool) {
	return s.wellSince, s.wellSince != 0 && now.Sub(s.wellSince) >= Relief
}
