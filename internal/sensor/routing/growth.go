package routing

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// A sensor has the roster as it was when the sensor was added, and learns of later growth from its
// neighbours, in notices that the Authority has signed. One that learns a step broadcasts it once, so
// it spreads along the levee. One that has missed it, or has rebooted, asks the first neighbour that shows it a stranger.
// Far from the added subregions none does until a train brings one, so the last step is also repeated now and then.

const (
	// A notice waits for up to noticeJitter, and is dropped if enoughNotices neighbours send it meanwhile.
	noticeJitter  = 3 * time.Second
	enoughNotices = 3
	// askEvery bounds what a neighbour who invents strangers can cost, and tellEvery one who keeps asking.
	askEvery  = 10 * time.Second
	tellEvery = 10 * time.Second
	// A sensor repeats the last step if it has not heard that for between half of repeatEvery and all of it.
	repeatEvery = 5 * time.Minute
)

// growth is what a sensor knows of the roster's growth, and owes its neighbours.
type growth struct {
	keys.Notices
	replan func(*roster.Plan)
	// step is to be broadcast at due, and has been heard so often since that was decided.
	step, heard int
	due         roster.Time
	asked, told roster.Time
	// repeat is when the last step is due again, or 0 if that has yet to be drawn.
	repeat roster.Time
}

// Follow has the router learn of growth, and call replan with each later roster.
func (r *Router) Follow(n *keys.Notices, replan func(*roster.Plan)) {
	own := keys.Notices{Authority: n.Authority, Signed: slices.Clip(n.Signed[:len(r.plan.Growth)])}
	r.growth = &growth{Notices: own, replan: replan, due: roster.Never}
}

func (g *growth) nextDue() roster.Time {
	if g == nil {
		return roster.Never
	}
	return g.due
}

// Stranger asks a neighbour for the next step of growth, since it has shown a sensor that the roster lacks.
func (r *Router) Stranger(now roster.Time, from transceiver.Addr, id roster.SensorID) {
	if g := r.growth; g != nil && !r.plan.Exists(id) && now.Sub(g.asked) >= askEvery && r.Affords(now, Routine) {
		g.asked = now
		r.port.Transmit(transceiver.Frame{From: r.self, To: from, Payload: appendUint24([]byte{noticeLead}, uint32(len(g.Signed)))})
	}
}

// hearNotice takes a notice, or a request for one.
func (r *Router) hearNotice(now roster.Time, f transceiver.Frame) {
	g, body := r.growth, f.Payload[1:]
	if g == nil {
		return
	}
	if f.To == r.self && len(body) == 3 {
		r.chargeLinkAck(now)
		r.tell(max(now, g.told.Add(tellEvery)), int(uint24(body)))
		return
	}
	step, added, err := keys.ReadNotice(body)
	switch {
	case err != nil || step < 0:
	case step < len(g.Signed):
		if !slices.Equal(body, g.Signed[step]) {
			return
		}
		if step == g.step {
			g.heard++
		}
		if step == len(g.Signed)-1 {
			g.repeat = 0
		}
	case step > len(g.Signed):
		r.Stranger(now, f.From, roster.MaxSensors)
	case codec.Signed(body).By(g.Authority):
		if next, err := r.plan.Grown(added); err == nil {
			g.Signed, r.plan, r.timetable = append(g.Signed, slices.Clone(body)), next, TimetableOf(next)
			g.asked = 0 // there may be more
			g.replan(next)
			r.tell(now, step)
		}
	}
}

// tell has a step broadcast soon after a time, unless an earlier step is waiting.
func (r *Router) tell(from roster.Time, step int) {
	if g := r.growth; step < len(g.Signed) && (g.due == roster.Never || step < g.step) {
		g.step, g.heard, g.due = step, 0, from.Add(time.Duration(r.random.Int64N(int64(noticeJitter))))
	}
}

// repeatNotice needs no timer, since a sensor wakes in every period.
func (r *Router) repeatNotice(now roster.Time) {
	g := r.growth
	if g == nil || len(g.Signed) == 0 || now < g.repeat {
		return
	}
	if g.repeat != 0 {
		r.tell(now, len(g.Signed)-1)
	}
	g.repeat = now.Add(repeatEvery/2 + time.Duration(r.random.Int64N(int64(repeatEvery/2))))
}

// sendNotice follows a step with the next, if it knows one.
func (r *Router) sendNotice(now roster.Time) {
	g := r.growth
	if g.nextDue() > now {
		return
	}
	if g.heard < enoughNotices && r.Affords(now, Routine) {
		payload := append([]byte{noticeLead}, g.Signed[g.step]...)
		g.told = now
		r.chargeBroadcast(now, payload)
		r.port.Transmit(transceiver.Frame{From: r.self, To: transceiver.Broadcast, Payload: payload})
	}
	g.due = roster.Never
	r.tell(now, g.step+1)
}
