package check

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
)

// Flood is one of a story's floods in one subregion.
type Flood struct {
	Subregion int `json:"subregion"`
	// The water is there From one time Until another.
	From  Took `json:"from_ms"`
	Until Took `json:"until_ms"`
	// Met is when the true readings first met a rule, and Alarmed when an operator first saw an alarm. Zero is never.
	Met     Took `json:"met_ms"`
	Alarmed Took `json:"alarmed_ms"`
	// watched is how far the looks at the alarms have followed it, with no break of blindAfter.
	watched Took
}

// blindAfter is how long a rule can stay met with no look that shows it.
const blindAfter = Took(2 * time.Minute)

// owed reports whether it has had an alarm, or needs one. Only a look can show that it met no rule.
func (f *Flood) owed(end Took) bool {
	return f.Met != 0 || f.Alarmed != 0 || min(f.Until, end)-max(f.From, f.watched) > blindAfter
}

func floodsOf(t *Told) (all []Flood) {
	for _, surge := range t.Scenario.Values.Floods {
		for _, s := range surge.Subregions.On(t.Plan) {
			from, until := surge.In(t.Plan, s)
			all = append(all, Flood{Subregion: s, From: Took(from), Until: Took(min(until, t.Scenario.Lasts))})
		}
	}
	return all
}

func (c *chronicle) observe(o *loadgen.Observation) {
	h, at, d := c.history, o.At.Stamp(), dangers{rules: o.Rules, placed: map[int][]*api.Rule{}}
	now := c.since(at)
	for i := range c.floods {
		f := &c.floods[i]
		if now <= f.From || f.Alarmed != 0 {
			continue
		}
		if now-max(f.From, f.watched) <= blindAfter {
			f.watched = now
		}
		if f.Met == 0 && now <= f.Until && slices.ContainsFunc(d.rulesIn(f.Subregion), func(r *api.Rule) bool {
			taken := h.taken(f.Subregion, r, interval{at - millis(time.Duration(r.Over)), at})
			return r.Rise == nil && h.mustMeet(f.Subregion, r, taken, taken, (*reading).honest)
		}) {
			f.Met = now
		}
		if slices.ContainsFunc(o.Alarms, func(a api.Alarm) bool { return c.tellsOf(&a, f, now) }) {
			f.Alarmed = now
		}
	}
	for i := range o.Alarms {
		if a := &o.Alarms[i]; a.Raised > c.during.from {
			c.asks.see(a, now, !o.Short)
		}
	}
}

// tellsOf reports whether an alarm stands where a flood is, or says that there was danger in its time.
func (c *chronicle) tellsOf(a *api.Alarm, f *Flood, now Took) bool {
	if a.Kind != api.Danger || !slices.Contains(a.Affected, f.Subregion) {
		return false
	}
	where, _ := standing(a)
	return now <= f.Until && slices.Contains(where, f.Subregion) || a.During != nil && c.since(a.During.From) <= f.Until && f.From <= c.since(a.During.To)
}

// Ask is one time that an alarm wanted an operator, who had acknowledged all before it.
type Ask struct {
	At    Took          `json:"at_ms"`
	Alarm string        `json:"alarm"`
	Kind  api.AlarmKind `json:"kind"`
	Place string        `json:"place"`
	For   News          `json:"for"`
	// Reason is in the alarm's own words.
	Reason string `json:"reason"`
}

// News is what an Ask had to tell.
type News string

// The sorts of News.
const (
	NewPlace News = "place"
	NewLevel News = "level"
	NewSize  News = "size"
	Reminder News = "reminder"
	Backlog  News = "backlog"
	// Return is for a place that had been calm, perhaps only for a moment.
	Return News = "return"
	// Doubt is for readings with no place, which may or may not be from a new one.
	Doubt      News = "doubt"
	NothingNew News = "nothing new"
)

// oneNotice is how far apart two calls for attention are still one, as at the webhook.
const oneNotice = 3 * second / 2

type asks struct {
	history *history
	all     []Ask
	// last has each alarm as it was when it last asked, by id.
	last map[string]*lastAsk
	// out has when each subregion's node was last asked about.
	out map[int]api.Time
}

type lastAsk struct {
	api.Alarm
	// counted is when it was raised for the last Ask.
	counted api.Time
}

func (k *asks) see(a *api.Alarm, now Took, wholeList bool) {
	was := k.last[a.ID]
	for _, id := range a.Includes {
		if other := k.last[id]; other != nil && (was == nil || other.Raised > was.Raised) {
			was = other
		}
	}
	switch {
	case was != nil && a.Raised == was.Raised && wholeList: // a subregion that recovers is new if it returns
		was.Subregions = slices.DeleteFunc(slices.Clone(was.Subregions), func(s int) bool { return !slices.Contains(a.Subregions, s) || a.Closed != nil })
	case was != nil && was.Raised < a.Raised && a.Raised <= was.counted+oneNotice: // what it added is no news later
		k.last[a.ID] = &lastAsk{*a, was.counted}
	case a.Acknowledged != nil, was != nil && a.Raised <= was.Raised:
	default:
		k.last[a.ID] = &lastAsk{*a, a.Raised}
		ask := Ask{At: now, Alarm: a.ID, Kind: a.Kind, Place: a.Place(), For: newsOf(a, was), Reason: cmp.Or(a.Why, a.Reason)}
		// A backlog may ask once for each spell. Its reason names the subregion.
		if slices.ContainsFunc(k.all, func(o Ask) bool { return o.For == Backlog && o.Alarm == ask.Alarm && o.Reason == ask.Reason }) {
			ask.For = NothingNew
		}
		if a.Kind == api.NodeDown && k.relapses(a) && ask.For == NewPlace {
			ask.For = Return
		}
		k.all = append(k.all, ask)
	}
	if a.Kind == api.NodeDown {
		for _, s := range a.Subregions {
			k.out[s] = max(k.out[s], a.Raised)
		}
	}
}

// relapses reports whether all of an outage's subregions have been asked about, and no fault has begun there since, or just before.
func (k *asks) relapses(a *api.Alarm) bool {
	return len(a.Subregions) > 0 && !slices.ContainsFunc(a.Subregions, func(s int) bool {
		since := k.out[s] - minute
		return k.out[s] == 0 || k.history.subregions[s].nodeFault(interval{since, a.Raised}, func(f *fault) bool { return f.from > since })
	})
}

// newsOf compares an alarm with what was last shown of it. Within a subregion, only its own words tell what is new.
func newsOf(a *api.Alarm, was *lastAsk) News {
	says := func(words ...string) bool {
		return slices.ContainsFunc(words, func(w string) bool { return strings.Contains(cmp.Or(a.Why, a.Detail), w) })
	}
	switch {
	case says("arrived late") || a.Late && (was == nil || !was.Late):
		return Backlog
	case was == nil || adds(a.Affected, was.Affected) || adds(a.Processes, was.Processes):
		return NewPlace
	case adds(a.Subregions, was.Subregions) && a.Kind == api.Danger:
		return Return
	case says("at no one place"):
		return Doubt
	case adds(a.Subregions, was.Subregions) || says("is new"):
		return NewPlace
	case says("reminder"):
		return Reminder
	case says("graver") || a.Level == api.LevelAction && was.Level != a.Level || adds(a.Proven, was.Proven) || adds(a.Suspects, was.Suspects):
		return NewLevel
	case says("grown") || a.Kind == api.Silence && a.Reason != was.Reason:
		return NewSize
	}
	return NothingNew
}

func adds[T comparable](now, before []T) bool {
	return slices.ContainsFunc(now, func(x T) bool { return !slices.Contains(before, x) })
}
