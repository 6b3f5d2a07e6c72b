package alarm

import (
	"cmp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Incident is the episodes of one alarm, the oldest first.
type Incident []Episode

// IDs returns the alarm's id, and then the others under which it has been shown.
func (in Incident) IDs() (ids []string) {
	for i := range in {
		if e := &in[i]; i == 0 || e.Home.none() || e.Home != in[0].Home || len(e.Aliases) > 0 {
			ids = union(ids, e.IDs())
		}
	}
	return ids
}

func byOpening(a, b *Episode) int {
	if a.Opened != b.Opened {
		return cmp.Compare(a.Opened, b.Opened)
	}
	return cmp.Or(cmp.Compare(a.Subregion, b.Subregion), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.During.From, b.During.From),
		cmp.Compare(a.Home.Since, b.Home.Since), cmp.Compare(a.Closed, b.Closed)) // one can be handed over at the instant at which it opens
}

// Incidents partitions some episodes: those that share an id are of one alarm. The oldest incident comes first.
func Incidents(episodes []Episode) (all []Incident) {
	members, named := make([]*member, len(episodes)), map[string]*member{}
	for i := range episodes {
		members[i] = &member{Episode: &episodes[i]}
		for _, id := range episodes[i].IDs() {
			named[id] = cmp.Or(named[id], members[i])
			members[i].join(named[id])
		}
	}
	slices.SortFunc(members, func(a, b *member) int { return byOpening(a.Episode, b.Episode) })
	joinEarlier(members)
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
	parent *member
}

func (m *member) root() *member {
	if m.parent == nil {
		return m
	}
	m.parent = m.parent.root()
	return m.parent
}

func (m *member) join(o *member) {
	if m.root() != o.root() {
		m.root().parent = o.root()
	}
}

// Members returns the episodes of the alarm with this id.
func Members(episodes []Episode, id string) Incident {
	for _, incident := range Incidents(episodes) {
		if slices.Contains(incident.IDs(), id) {
			return incident
		}
	}
	return nil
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

func sortedSet[T cmp.Ordered](list []T) []T {
	slices.Sort(list)
	return slices.Compact(list)
}
