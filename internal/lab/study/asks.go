package study

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
)

// Asks is what a run's alarms wanted of an operator who looks every 2 s, by kind of alarm.
type Asks map[api.AlarmKind]*Asked

// Asked counts the alarms of one kind, and the looks at which one had asked to be acknowledged anew.
type Asked struct {
	Alarms int `json:"alarms"`
	Times  int `json:"times"`

	raised api.Time
}

func (all Asks) observe(o loadgen.Observation) {
	alarms, raised := map[api.AlarmKind]int{}, map[api.AlarmKind]api.Time{}
	for _, a := range o.Alarms {
		alarms[a.Kind], raised[a.Kind] = alarms[a.Kind]+1, max(raised[a.Kind], a.Raised)
	}
	for kind, count := range alarms {
		if all[kind] == nil {
			all[kind] = new(Asked)
		}
		asked := all[kind]
		if asked.Alarms = max(asked.Alarms, count); raised[kind] > asked.raised {
			asked.Times, asked.raised = asked.Times+1, raised[kind]
		}
	}
}

func (all Asks) String() string {
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(all)) {
		kinds = append(kinds, fmt.Sprintf("%d %s (%d)", all[kind].Alarms, kind, all[kind].Times))
	}
	return strings.Join(kinds, ", ")
}
