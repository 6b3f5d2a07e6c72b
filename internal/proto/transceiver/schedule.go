package transceiver

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
)

// Timing of the radio. All but StartUp are IEEE 802.15.4's at 2.4 GHz.
const (
	// StartUp is charged each time that the radio leaves its sleep.
	StartUp = 300 * time.Microsecond
	// Sample is one measurement of the energy on a channel.
	Sample = 128 * time.Microsecond
	// WakeUp is how long the radio is on when it wakes and hears nothing.
	WakeUp = StartUp + Sample
	// Turnaround is the change from receiving to sending.
	Turnaround = 192 * time.Microsecond
	// BackoffUnit is the step of a random wait for the channel.
	BackoffUnit = Sample + Turnaround
)

const (
	channels = 16
	// FollowUps is how many cells more a sensor listens in after one in which it
	// heard something. Retries, fragments and queues of frames use them.
	FollowUps = 4

	// FixInterval is how often GNSS sets a sensor's clock.
	FixInterval = 30 * time.Second
	// shortestSignal covers a Sample, and the error in measuring a clock.
	shortestSignal = 2 * Sample

	// A slot holds the contention for the channel, the guard, and then the
	// longest frame with its link ack.
	contention = 3 * time.Millisecond
	exchange   = 6 * time.Millisecond

	// beaconsPerSlot is the routine beacons that a sensor should hear in one
	// shared slot. More collide more often, and fewer cost idle wake-ups.
	beaconsPerSlot = 0.2
	// The time between shared slots stays within these.
	shortestCycle, longestCycle = 50 * time.Millisecond, 200 * time.Millisecond

	// Unless the plan sets it, the wake interval is waitAcross divided by a
	// subregion's length in radio ranges, within these bounds. Relays in a longer
	// one carry more frames, and so need more cells.
	waitAcross                        = 1500 * time.Millisecond
	shortestInterval, longestInterval = 50 * time.Millisecond, 150 * time.Millisecond
)

// Schedule says when and on which channel every radio listens. It follows from
// the plan, the address and the time, so neighbours, and attackers, know it
// without being told, and it costs nothing to keep while sensors move.
//
// Time is cut into slots. The first of each cycle is shared: all listen on one
// channel, for broadcasts. The others are cells. A sensor wakes in one cell
// of every few, on a channel of its own that changes each time. To wake is to
// take one Sample, and stay on only if a sender's Signal is there. A storage
// node has mains power, and listens through all the cells of a cycle.
//
// Radios that are always on have no slots, and the methods that take or
// return one must not be called on their Schedule.
type Schedule struct {
	slot, guard time.Duration
	// cycle is in slots, and interval in cells.
	cycle, interval int64
}

// Slot numbers the slots, and Cell those of them that are not shared.
type (
	Slot int64
	Cell int64
)

// ScheduleOf returns a network's schedule. It goes by the first subregions alone, since sensors learn of growth only by radio.
func ScheduleOf(plan *roster.Plan) Schedule {
	if plan.MAC == roster.AlwaysOn {
		return Schedule{}
	}
	s := Schedule{slot: contention + plan.Guard + exchange, guard: plan.Guard}
	cycle := beaconsPerSlot * float64(plan.Period) / plan.Neighbours(slices.Max(plan.Sensors[:plan.SubregionsAt(plan.Start)]))
	s.cycle = int64(within(cycle, shortestCycle, longestCycle) / s.slot)
	interval := cmp.Or(plan.WakeInterval, within(float64(waitAcross)*plan.Range/plan.Length, shortestInterval, longestInterval))
	s.interval = max(1, (int64(interval/s.slot)*(s.cycle-1)+s.cycle/2)/s.cycle)
	return s
}

func within(nanoseconds float64, least, most time.Duration) time.Duration {
	return time.Duration(max(float64(least), min(float64(most), nanoseconds)))
}

// Sleeps reports whether sensors' radios ever do.
func (s *Schedule) Sleeps() bool { return s.slot > 0 }

// SlotAt returns the slot that holds a time.
func (s *Schedule) SlotAt(t roster.Time) Slot { return Slot(t / roster.Time(s.slot)) }

// Start returns when a slot begins.
func (s *Schedule) Start(n Slot) roster.Time { return roster.Time(n) * roster.Time(s.slot) }

// Meeting returns the middle of the Sample that receivers take in a slot.
func (s *Schedule) Meeting(n Slot) roster.Time { return s.Start(n).Add(contention + s.guard/2) }

// NearestMeeting returns the slot whose Meeting is nearest to a time.
func (s *Schedule) NearestMeeting(t roster.Time) Slot {
	return s.SlotAt(t.Add(s.slot/2 - contention - s.guard/2))
}

// CellOf returns a slot's cell. For a shared slot it returns the cell after it.
func (s *Schedule) CellOf(n Slot) (c Cell, shared bool) {
	cycles, into := int64(n)/s.cycle, int64(n)%s.cycle
	return Cell(cycles*(s.cycle-1) + max(0, into-1)), into == 0
}

// SlotOf returns a cell's slot.
func (s *Schedule) SlotOf(c Cell) Slot { return Slot(int64(c) + int64(c)/(s.cycle-1) + 1) }

// NextShared returns the first shared slot that begins after a time.
func (s *Schedule) NextShared(t roster.Time) Slot {
	return Slot((int64(s.SlotAt(t))/s.cycle + 1) * s.cycle)
}

// NextCell returns the first cell that begins after a time.
func (s *Schedule) NextCell(t roster.Time) Cell {
	c, _ := s.CellOf(s.SlotAt(t) + 1)
	return c
}

// Turn is a cell's place in the wake interval. A sensor wakes in the cells of its own turn.
type Turn uint8

// TurnOf returns a sensor's turn.
func (s *Schedule) TurnOf(a Addr) Turn { return Turn(scatter(uint64(a)) * uint64(s.interval) >> 32) }

// TurnAt returns a cell's turn.
func (s *Schedule) TurnAt(c Cell) Turn { return Turn(int64(c) % s.interval) }

// NextWake returns the first cell of a sensor's turn, from the given one on.
func (s *Schedule) NextWake(a Addr, from Cell) Cell {
	ahead := Cell(s.TurnOf(a)) - Cell(s.TurnAt(from))
	if ahead < 0 {
		ahead += Cell(s.interval)
	}
	return from + ahead
}

// Channel returns where a station listens in a slot.
func (s *Schedule) Channel(a Addr, n Slot) uint8 {
	cycles := uint64(int64(n) / s.cycle)
	hop := uint64(n)
	if int64(n)%s.cycle == 0 {
		a = Broadcast
	} else if _, isStorage := a.Storage(); isStorage {
		hop = cycles
	}
	return uint8(scatter(uint64(a)<<32^hop) % channels)
}

// Wait returns how long a frame for a sensor would wait, from the given cell on.
func (s *Schedule) Wait(a Addr, from Cell) time.Duration {
	return time.Duration(s.NextWake(a, from)-from) * s.slot
}

// Signal returns how long a sender calls before a frame, to be sure of covering
// a sleeping receiver's Sample: the guard, or 0 if radios never sleep.
func (s *Schedule) Signal() time.Duration { return s.guard }

// SignalAfter returns the Signal for a receiver whose clock the sender measured
// so long ago. Within FixInterval, two clocks can drift apart by the guard.
func (s *Schedule) SignalAfter(age time.Duration) time.Duration {
	return min(s.guard, shortestSignal+2*s.guard*min(age, FixInterval)/FixInterval)
}

// WakeTime returns the time between a sensor's wake-ups: 0 if it never sleeps.
func (s *Schedule) WakeTime() time.Duration {
	return time.Duration(s.interval) * s.CycleTime() / time.Duration(max(1, s.cycle-1))
}

// FollowUpTime returns how long the follow-up cells last.
func (s *Schedule) FollowUpTime() time.Duration { return FollowUps * s.slot }

// CycleTime returns the time between shared slots: 0 if there are none.
func (s *Schedule) CycleTime() time.Duration { return time.Duration(s.cycle) * s.slot }

// IdleShare returns the share of time that the radio of a sensor with no traffic is on.
func (s *Schedule) IdleShare() float64 {
	if !s.Sleeps() {
		return 1
	}
	return float64(WakeUp)/float64(s.WakeTime()) + float64(WakeUp)/float64(s.CycleTime())
}

// scatter returns 32 bits that depend on all of n's.
func scatter(n uint64) uint64 {
	n = (n ^ n>>31) * 0x9E3779B97F4A7C15
	return (n ^ n>>29) * 0xD6E8FEB86659FD93 >> 32
}
