package alarm

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Releases before 0.7.0 had no blocks and no cells. Their episodes keep the ids and the groups that they had,
// within one shard. One that was open at the upgrade goes on under its id, until it closes or its block is redrawn.

// firstDated is above any count of episodes. A process that could not know the count took the time instead.
const firstDated = 1_000_000_000

// number sets the Numbers of those of one subregion's episodes of one kind that have no Home. Of two that were given one
// number, the earlier keeps it. Those that were given none count on from the one before, unless they were meant to continue it.
func number(episodes []Episode) {
	taken, last := map[int]bool{}, 0
	var earlier []*Episode
	for i := range episodes {
		if e := &episodes[i]; e.Home.none() {
			earlier, e.Numbers = append(earlier, e), nil
			for _, ev := range e.Events {
				if given := ev.Number; given != 0 && !taken[given] {
					e.Numbers, taken[given] = append(e.Numbers, given), true
				}
			}
		}
	}
	for _, e := range earlier {
		switch first := e.Events[0]; {
		case first.Number == 0 && !first.Continues && !taken[last+1]:
			e.Numbers = slices.Insert(e.Numbers, 0, last+1)
		case len(e.Numbers) == 0:
			dated := max(firstDated, int(first.At.Stamp().UTC().Unix()))
			for taken[dated] {
				dated++
			}
			e.Numbers = []int{dated}
		}
		if taken[e.Numbers[0]] = true; e.Numbers[0] < firstDated {
			last = max(last, e.Numbers[0])
		}
	}
}

// askedAgainEarlier reports whether a Raise began a new round of asking. Each replica may have begun the same one.
func (e *Episode) askedAgainEarlier(ev *Event) bool {
	return ev.Round > 0 && !slices.ContainsFunc(e.Events[:len(e.Events)-1], func(before *Event) bool { return before.Round >= ev.Round })
}

// sameNews is how far apart two replicas could make one ask.
const sameNews = time.Minute

// coversEarlier reports whether an action that lists no cells covers a row. It listed asks by their times, or covered all.
func (ev *Event) coversEarlier(r *Row) bool {
	return len(ev.Shown) == 0 || slices.ContainsFunc(ev.Shown, func(s Shown) bool { return s.Cells == "" && r.Generation <= s.At.Add(sameNews) })
}

const (
	// Reach is how many subregions apart two episodes could be and still lie side by side.
	Reach = 2
	// together is how close in time processes had to fail to be one alarm, wherever they were.
	together = 5 * time.Second
)

// wereOne reports whether two episodes with no Home are of one alarm.
func wereOne(a, b *Episode) bool {
	if !a.Home.none() || !b.Home.none() || !a.Lasted().Overlaps(b.Lasted()) {
		return false
	} else if a.beganWith(b) {
		return true
	}
	reach := 1
	if a.Kind == api.Silence || shownAs(a.Kind) == api.Danger {
		reach = Reach
	}
	touching := max(a.touched().First-b.touched().Last, b.touched().First-a.touched().Last) <= 1
	return shownAs(a.Kind) == shownAs(b.Kind) && (touching || max(a.Subregion-b.Subregion, b.Subregion-a.Subregion) <= reach)
}

// touched returns the subregions that showed signs of the same flood as the episode opened.
func (e *Episode) touched() roster.Span {
	if m := e.Events[0].Measure; m != nil && m.Stirring.Contains(e.Subregion) {
		return m.Stirring
	}
	return roster.Span{First: e.Subregion, Last: e.Subregion}
}

// beganWith reports whether two episodes with no Home may be of one machine's trouble.
func (e *Episode) beganWith(o *Episode) bool {
	return e.Opened.Sub(o.Opened).Abs() <= together && e.machineTrouble() != "" && e.machineTrouble() == o.machineTrouble()
}

// machineTrouble returns the kind of trouble that would strike all of the episode's machine with it, or "".
func (e *Episode) machineTrouble() api.AlarmKind {
	switch {
	case !e.Home.none():
	case e.Kind == api.NodeDown || e.Kind == api.ControlDown:
		return api.NodeDown
	case e.Kind == api.Disk || e.Kind == api.Certificate:
		return e.Kind
	}
	return ""
}

// joinEarlier joins the members that wereOne. They must be in the order of their openings.
func joinEarlier(members []*member) {
	members = slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return !m.Home.none() })
	latest := map[api.AlarmKind]*member{}
	for _, m := range members {
		if before := latest[m.machineTrouble()]; before != nil && wereOne(m.Episode, before.Episode) {
			m.join(before)
		}
		latest[m.machineTrouble()] = m
	}
	// This sweeps through time, and holds each episode only against those nearby that lasted until it began.
	slices.SortFunc(members, func(a, b *member) int { return cmp.Compare(a.Lasted().From, b.Lasted().From) })
	lasting := map[int][]*member{}
	for _, m := range members {
		touched := m.touched()
		for s := touched.First - Reach; s <= touched.Last+Reach; s++ {
			lasting[s] = slices.DeleteFunc(lasting[s], func(o *member) bool { return o.Lasted().To < m.Lasted().From })
			for _, o := range lasting[s] {
				if wereOne(m.Episode, o.Episode) {
					m.join(o)
				}
			}
			if touched.Contains(s) {
				lasting[s] = append(lasting[s], m)
			}
		}
	}
}
