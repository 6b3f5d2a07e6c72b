package alarm

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

const (
	// Reach is how many subregions apart two episodes can be and still lie side by side.
	Reach = 2
	// together is how close in time processes must fail to be one incident,
	// wherever they are. A machine's storage nodes are never neighbours.
	together = 5 * time.Second
)

// related reports whether two episodes are one incident.
func related(a, b *Episode) bool {
	if !a.Lasted().Overlaps(b.Lasted()) {
		return false
	}
	if a.beganWith(b) || a.sharesProcess(b) || a.continuedBy(b) || b.continuedBy(a) {
		return true
	}
	// Sensors that fall silent together may have roamed to either side of one
	// subregion, and a flood may have put one out of sight, so those reach further.
	reach := 1
	if a.Kind == api.Silence || shownAs(a.Kind) == api.Danger {
		reach = Reach
	}
	touching := max(a.touched().First-b.touched().Last, b.touched().First-a.touched().Last) <= 1
	return shownAs(a.Kind) == shownAs(b.Kind) && (touching || max(a.Subregion-b.Subregion, b.Subregion-a.Subregion) <= reach)
}

// beganWith reports whether two episodes may be of one machine's trouble.
func (e *Episode) beganWith(o *Episode) bool {
	return e.Opened.Sub(o.Opened).Abs() <= together && e.machineTrouble() != "" && e.machineTrouble() == o.machineTrouble()
}

// sharesProcess reports whether two episodes are of one control process being down. Two shards can each record that.
func (e *Episode) sharesProcess(o *Episode) bool {
	if e.Kind != api.ControlDown || o.Kind != api.ControlDown {
		return false
	}
	_, own := e.places(true)
	_, others := o.places(true)
	return len(without(own, others)) < len(own)
}

// continuedBy reports whether an isolation began together with an outage just across its shard's
// border. One lost tower does that, if it has most of one shard's nodes and a few of the next.
func (e *Episode) continuedBy(o *Episode) bool {
	if e.Kind != Isolation || o.Kind != api.NodeDown || e.Opened.Sub(o.Opened).Abs() > together {
		return false
	}
	return e.Events[0].First && o.Subregion == e.Subregion-1 || e.Events[0].Last && o.Subregion == e.Subregion+1
}

// machineTrouble returns the kind of trouble that would strike all of the episode's
// machine with it, or "" if it is no matter of machines.
func (e *Episode) machineTrouble() api.AlarmKind {
	switch e.Kind {
	case api.NodeDown, api.ControlDown:
		return api.NodeDown
	case api.Disk, api.Certificate:
		return e.Kind
	}
	return ""
}

// Incident is related episodes, the oldest first.
type Incident []Episode

// IDs yields every id of the incident's episodes.
func (in Incident) IDs(yield func(string) bool) {
	for i := range in {
		for _, id := range in[i].IDs() {
			if !yield(id) {
				return
			}
		}
	}
}

func byOpening(a, b *Episode) int {
	if a.Opened != b.Opened {
		return cmp.Compare(a.Opened, b.Opened)
	}
	return cmp.Or(cmp.Compare(a.Subregion, b.Subregion), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Number, b.Number))
}

// Incidents partitions the episodes. The oldest incident comes first.
func Incidents(episodes []Episode) (all []Incident) {
	members := make([]*member, len(episodes))
	for i := range episodes {
		members[i] = &member{Episode: &episodes[i], lasted: episodes[i].Lasted()}
	}
	joinOverlapping(members)
	slices.SortFunc(members, func(a, b *member) int { return byOpening(a.Episode, b.Episode) })
	// A machine's trouble joins the one that opened just before it, at any distance.
	latest := map[api.AlarmKind]*member{}
	for _, m := range members {
		if before := latest[m.machineTrouble()]; before != nil && m.machineTrouble() != "" {
			m.joinIfRelated(before)
		}
		latest[m.machineTrouble()] = m
	}
	places := map[*member]int{}
	for _, m := range members {
		i, begun := places[m.root()]
		if !begun {
			i, places[m.root()], all = len(all), len(all), append(all, nil)
		}
		all[i] = append(all[i], *m.Episode)
	}
	return all
}

// member is an episode in a disjoint-set forest.
type member struct {
	*Episode
	lasted Span
	parent *member
}

func (m *member) root() *member {
	if m.parent == nil {
		return m
	}
	m.parent = m.parent.root()
	return m.parent
}

func (m *member) joinIfRelated(o *member) {
	if m.root() != o.root() && related(m.Episode, o.Episode) {
		m.root().parent = o.root()
	}
}

// joinOverlapping sweeps through time. It holds each episode only against those nearby that lasted until it began.
func joinOverlapping(members []*member) {
	const controlCenter = math.MinInt // stands for a subregion that every control process is near
	slices.SortFunc(members, func(a, b *member) int { return cmp.Compare(a.lasted.From, b.lasted.From) })
	lasting := map[int][]*member{}
	for _, m := range members {
		meet := func(s int, stays bool) {
			others := slices.DeleteFunc(lasting[s], func(o *member) bool { return o.lasted.To < m.lasted.From })
			for _, o := range others {
				m.joinIfRelated(o)
			}
			if stays {
				others = append(others, m)
			}
			lasting[s] = others
		}
		touched := m.touched()
		for s := touched.First - Reach; s <= touched.Last+Reach; s++ {
			meet(s, touched.Contains(s))
		}
		if m.Kind == api.ControlDown {
			meet(controlCenter, true)
		}
	}
}

// Members returns the episodes of the alarm with this id. An id stays good
// after its alarm has merged into an older one.
func Members(episodes []Episode, id string) Incident {
	for _, incident := range Incidents(episodes) {
		if slices.ContainsFunc(incident, func(e Episode) bool { return e.Named(id) }) {
			return incident
		}
	}
	return nil
}

// AsFirstTried returns the incident as it was at the first try of a request, which is all that a repeat may cover.
func (in Incident) AsFirstTried(a api.Action) Incident {
	first := roster.Never
	for i := range in {
		for _, ev := range in[i].Events {
			if ev.Action != nil && a.Repeats(*ev.Action) {
				first = min(first, ev.At)
			}
		}
	}
	if first == roster.Never {
		return in
	}
	return AsOf(in, first)
}

// Group returns one alarm for each incident, oldest first.
func Group(episodes []Episode) []api.Alarm {
	alarms := []api.Alarm{}
	for _, incident := range Incidents(episodes) {
		alarms = append(alarms, incident.Alarm())
	}
	return alarms
}

// Closed returns when the last episode closed, or roster.Never.
func (in Incident) Closed() (closed roster.Time) {
	for i := range in {
		closed = max(closed, in[i].Closed)
	}
	return closed
}

// Alarm returns the incident as operators see it.
func (in Incident) Alarm() api.Alarm { return in.alarm(inFull) }

func (in Incident) alarm(w wording) api.Alarm {
	a := api.Alarm{ID: in[0].ID(), Kind: in.kind(w), Opened: in[0].Opened.Stamp(), Subregions: []int{}, Processes: []string{},
		Affected: []int{}, Suspects: []string{}, Proven: []string{}}
	if closed := in.Closed(); closed != roster.Never {
		a.Closed = new(closed.Stamp())
	}
	var km api.KMRange
	for i := range in {
		e := &in[i]
		if i > 0 {
			a.Includes = append(a.Includes, e.ID())
		}
		if a.Includes = append(a.Includes, e.IDs()[1:]...); w == inFull {
			a.Version += len(e.Events)
		}
		subregions, processes := e.places(a.Closed != nil)
		affected, _ := e.places(true)
		a.Subregions, a.Processes, a.Affected = append(a.Subregions, subregions...), append(a.Processes, processes...), append(a.Affected, affected...)
		a.Suspects, a.Proven = union(a.Suspects, message.Texts(e.Suspects)), union(a.Proven, message.Texts(e.Proven))
		a.Weights = e.addWeights(a.Weights)
		if len(subregions) > 0 {
			a.Stretches = union(a.Stretches, e.Events[0].Stretches)
		}
		km = km.Join(e.whereabouts(a.Closed != nil).km)
		a.Raised = max(a.Raised, e.lastAsk().At.Stamp())
	}
	a.Subregions, a.Processes, a.Affected = sortedSet(a.Subregions), sortedSet(a.Processes), sortedSet(a.Affected)
	a.Acknowledgements, a.Acknowledged = in.acknowledgements()
	if km != (api.KMRange{}) {
		a.KM = &km
	}
	if a.Kind == api.Danger {
		in.describeDanger(&a, w)
	} else {
		a.Reason = in.reason(w)
	}
	if len(a.Subregions) > 1 {
		a.Reason += fmt.Sprintf(" In all, %d subregions are affected.", len(a.Subregions))
	}
	if heard := in.carried(); len(heard) > 0 {
		a.Reason += fmt.Sprintf(" Alarming readings from subregions %v are still heard, carried along the levee by radio. Other readings are not.", heard)
	} else if in.neighboursDown() {
		a.Reason += " Where neighbours are down together, it is not known whether their sensors still report."
	}
	return a
}

// kind goes, as the places do, by the episodes that are open, or by all once none is. A storage node's trouble outweighs a control process's.
func (in Incident) kind(w wording) (kind api.AlarmKind) {
	ever := w == forID || in.Closed() != roster.Never
	for i := range in {
		switch e := &in[i]; {
		case !ever && !e.Open():
		case e.Kind == Isolation || e.Kind == api.NodeDown:
			return api.NodeDown
		default:
			kind = shownAs(e.Kind)
		}
	}
	return kind
}

// carried returns the subregions whose nodes are out, and whose alarming readings come along the levee.
func (in Incident) carried() (subregions api.Subregions) {
	for i := range in {
		if slices.ContainsFunc(in[i].Standing, func(f Finding) bool { return f.Carried }) {
			subregions = append(subregions, in[i].Subregion)
		}
	}
	return sortedSet(subregions)
}

// neighboursDown reports whether two storage nodes side by side are down now.
func (in Incident) neighboursDown() bool {
	down := map[int]bool{}
	for i := range in {
		if e := &in[i]; e.Kind == api.NodeDown && slices.ContainsFunc(e.Standing, func(f Finding) bool { return f.Level == LevelDown }) {
			if down[e.Subregion-1] || down[e.Subregion+1] {
				return true
			}
			down[e.Subregion] = true
		}
	}
	return false
}

// acknowledgements returns them all, and the latest if every episode is
// covered by its own. None is borrowed, so none is lost if the incident splits.
func (in Incident) acknowledgements() (all []api.Action, latest *api.Action) {
	all = []api.Action{}
	whole, places := true, map[api.Action]int{}
	for i := range in {
		actions, unanswered := in[i].acknowledgements()
		// Most episodes have the same ones in the same order, and need none looked up.
		next := 0
		for _, a := range actions {
			if next == len(all) || all[next] != *a {
				var known bool
				if next, known = places[*a]; !known {
					next, places[*a], all = len(all), len(all), append(all, *a)
				}
			}
			next++
		}
		whole = whole && len(unanswered) == 0
	}
	slices.SortStableFunc(all, func(a, b api.Action) int { return cmp.Compare(a.At, b.At) })
	all = api.WithoutRepeats(all)
	if whole {
		latest = new(all[len(all)-1])
	}
	return all, latest
}

// reason gives the gravest trouble that stands, and the newest if that is another.
func (in Incident) reason(w wording) string {
	standing := slices.DeleteFunc(slices.Clone(in), func(e Episode) bool { return !e.Open() })
	if len(standing) == 0 {
		standing = in
	}
	gravest := slices.MaxFunc(standing, func(a, b Episode) int {
		return cmp.Or(cmp.Compare(len(a.Proven), len(b.Proven)), cmp.Compare(a.lastAsk().Level, b.lastAsk().Level), cmp.Compare(a.lastAsk().Size, b.lastAsk().Size))
	})
	newest := slices.MaxFunc(standing, func(a, b Episode) int { return cmp.Compare(a.lastAsk().At, b.lastAsk().At) })
	if w == forID {
		newest.Reason, gravest.Reason = strings.TrimSuffix(newest.Reason, newest.lastCluster()), strings.TrimSuffix(gravest.Reason, gravest.lastCluster())
	}
	if newest.Reason == gravest.Reason {
		return gravest.Reason
	}
	return gravest.Reason + " " + newest.Reason
}

func sortedSet[T cmp.Ordered](list []T) []T {
	slices.Sort(list)
	return slices.Compact(list)
}
