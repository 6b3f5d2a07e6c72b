package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/values"
)

// Past is what the network has been through before the run begins. The seed decides where and when.
type Past struct {
	For time.Duration `yaml:"for,omitempty"`
	// These count events. One that is left out follows from the length of the past.
	Floods  *int `yaml:"floods,omitempty"`
	Outages *int `yaml:"outages,omitempty"`
	Deaths  *int `yaml:"deaths,omitempty"`
	// Alarms counts the brief ones. Floods and outages raise their own.
	Alarms *int `yaml:"alarms,omitempty"`
	// Lost is the share of the readings of which only a digest arrived.
	Lost *float64 `yaml:"lost,omitempty"`
	// Originals is how much of its end is kept as signed reports, and not yet sealed. Nothing happens then.
	Originals time.Duration `yaml:"originals,omitempty"`
	// Expired allows a past that is longer than the retention. Its older readings are gone, and its alarms stay.
	// So years of alarms take only the retention's disk. It is off because whoever asks for a past expects all its
	// readings. Turn it on to try lists in an old network. See journal/alarms-at-any-age.md.
	Expired bool `yaml:"expired,omitempty"`
	// Overrun is the real time that passed while it was made, which belongs to it too. Only a cluster sets it.
	Overrun time.Duration `yaml:"overrun,omitempty"`
}

// Limits on a past.
const (
	maxPast       = 3650 * day
	maxPastEvents = 100_000
	// An event needs so much of the past to itself. Alarms that came closer together would be one.
	roomForEvent, roomForAlarm = 30 * time.Minute, 20 * time.Second
)

// CalmPast returns a past in which nothing happens and every reading arrives.
func CalmPast(length time.Duration) Past {
	return Past{For: length, Floods: new(0), Outages: new(0), Deaths: new(0), Alarms: new(0), Lost: new(0.0)}
}

// Length returns how long the network has run when the scenario's times begin.
func (p Past) Length() time.Duration { return p.For + p.Overrun }

// Present returns the moment from which the scenario's times count.
func (s *Scenario) Present(plan *roster.Plan) roster.Time { return plan.Start.Add(s.Past.Length()) }

// RiverLevel returns what a gauge shows at a time, in metres, anywhere along the levee. The river's times count from the past's planned end.
func (s *Scenario) RiverLevel(plan *roster.Plan, t roster.Time) float64 {
	return s.Values.River.Level(t.Sub(plan.Start) - s.Past.For)
}

// Sealed returns the first period that is in no segment. No segment's interval reaches into the present.
func (p Past) Sealed(plan *roster.Plan) roster.Period {
	end := roster.Period(p.For / plan.Period)
	return max(0, min(end-end%plan.IntervalPeriods(), end-roster.Period(cmp.Or(p.Originals, 15*time.Minute)/plan.Period)))
}

// LostShare returns Lost, or its default.
func (p Past) LostShare() float64 { return *cmp.Or(p.Lost, new(1e-6)) }

// room returns how much of the past can have events. Every sensor is heard again before the sealed part ends.
func (p Past) room(plan *roster.Plan) time.Duration {
	return max(0, time.Duration(p.Sealed(plan)-2)*plan.Period)
}

// pastCounts is how many events of each sort a past has.
type pastCounts struct{ floods, outages, deaths, alarms int }

func (p Past) counts(plan *roster.Plan) pastCounts {
	room := p.room(plan)
	count := func(given *int, every time.Duration) int {
		if given == nil && room >= roomForEvent {
			return min(maxPastEvents, int(math.Ceil(float64(room)/float64(every))))
		}
		return *cmp.Or(given, new(0))
	}
	const sensorLife = 5 * 365 * day
	return pastCounts{count(p.Floods, 30*day), count(p.Outages, 10*day), count(p.Deaths, sensorLife/time.Duration(plan.Enrolled())), count(p.Alarms, day)}
}

func (p Past) check(plan *roster.Plan) error {
	days := fmt.Sprintf("%.0fd", math.Ceil(float64(p.For)/float64(day)))
	switch {
	case min(p.For, p.Originals, p.Overrun) < 0 || max(p.For, p.Originals, p.Overrun) > maxPast:
		return errors.New("the times of a past go from 0 to 3650d")
	case p.For > plan.Retention && !p.Expired:
		return fmt.Errorf("the past is longer than the retention of %.4g days: keep all its readings with --set retention=%s, or only the newest with --set past.expired=true",
			float64(plan.Retention)/float64(day), days)
	case p.For > 0 && (p.For+day)/plan.Period > time.Duration(plan.End()):
		return fmt.Errorf("with a period of %v a network ends after %d days, so it cannot have a past of %s", plan.Period, plan.PeriodStart(plan.End()).Sub(plan.Start)/day, days)
	case !(p.LostShare() >= 0 && p.LostShare() <= 0.1):
		return fmt.Errorf("lost %v: use a share from 0 to 0.1", p.LostShare())
	}
	n, room := p.counts(plan), p.room(plan)
	fit := func(what string, count int, most time.Duration) error {
		if most := min(int(most), maxPastEvents); count < 0 || count > most {
			return fmt.Errorf("%d %s: a past of %v has room for 0 to %d", count, what, p.For, most)
		}
		return nil
	}
	return cmp.Or(fit("floods", n.floods, room/roomForEvent), fit("outages", n.outages, room/roomForEvent),
		fit("deaths", n.deaths, room/roomForEvent*maxPastEvents), fit("alarms", n.alarms, room/roomForAlarm))
}

// PastEvent is something that lasted from one time until another, in a stretch of the levee.
type PastEvent struct {
	roster.Span
	From, Until roster.Time
	// Draw decides its details.
	Draw chance.Draw
}

// PastEvents is all that happens in a past. Each list but that of deaths is in order of time, with no two events at once.
type PastEvents struct {
	Floods, Outages, Deaths, Alarms []PastEvent
}

// PastEvents returns the same events in every process that has the seed.
func (s *Scenario) PastEvents(plan *roster.Plan) PastEvents {
	plan = plan.Origin()
	n := s.Past.counts(plan)
	all := PastEvents{
		Floods:  s.pastFloods(plan),
		Outages: s.Past.spread(plan, chance.From(s.Seed, "past outages"), n.outages, 8, 24*time.Hour),
		Alarms:  s.Past.spread(plan, chance.From(s.Seed, "past alarms"), n.alarms, 1, 30*time.Minute),
	}
	for i := range n.deaths {
		all.Deaths = append(all.Deaths, s.Past.spread(plan, chance.From(s.Seed, "past deaths").With(uint64(i)), 1, 1, 60*day)...)
	}
	return all
}

func (s *Scenario) pastFloods(plan *roster.Plan) []PastEvent {
	return s.Past.spread(plan, chance.From(s.Seed, "past floods"), s.Past.counts(plan).floods, 16, 18*time.Hour)
}

// spread gives each event an equal share of the past, and has it last for up to half of that.
func (p Past) spread(plan *roster.Plan, seed chance.Draw, count, widest int, longest time.Duration) []PastEvent {
	events := make([]PastEvent, count)
	for i := range events {
		d, share := seed.With(uint64(i)), p.room(plan)/time.Duration(count)
		part := func(whole time.Duration, n uint64, low, high float64) time.Duration {
			return time.Duration(float64(whole) * d.With(n).Between(low, high))
		}
		from := plan.Start.Add((time.Duration(i)*share + part(share, 0, 0.1, 0.4)).Truncate(time.Millisecond))
		width := 1 + int(d.With(1).Unit()*float64(min(widest, plan.Subregions()/2)))
		first := int(d.With(2).Unit() * float64(plan.Subregions()-width+1))
		events[i] = PastEvent{roster.Span{First: first, Last: first + width - 1}, from, from.Add(part(min(longest, share/2), 3, 0.2, 1).Truncate(time.Millisecond)), d.With(4)}
	}
	return events
}

// pastSurges returns the floods of the past, with times that count from the present.
func (s *Scenario) pastSurges(plan *roster.Plan) (surges []*values.Surge) {
	for _, e := range s.pastFloods(plan.Origin()) {
		lasts := e.Until.Sub(e.From)
		surges = append(surges, &values.Surge{Subregions: field.ListOf(api.Span(e.First, e.Last)...),
			At: e.From.Sub(s.Present(plan)), For: lasts * 3 / 4, Rise: lasts / 4, Share: e.Draw.Between(0.3, 0.9)})
	}
	return surges
}
