package check

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
)

// labelsOf spells an overview by district out as an answer whose parts have only their labels.
func labelsOf(o *api.BriefOverview) (*api.Answer, error) {
	a := &api.Answer{Label: o.Label, Watermark: o.Watermark, From: o.From, To: o.To}
	for _, d := range o.ByDistrict {
		subregions, err := api.ParseSubregions(d.Subregions)
		if err != nil {
			return nil, err
		}
		labelled, worst := map[int]api.Label{}, api.Complete
		for label, runs := range d.Labels {
			those, err := api.ParseSubregions(runs)
			if err != nil {
				return nil, err
			}
			for _, s := range those {
				labelled[s], worst = label, worst.Worse(label)
			}
		}
		if worst != d.Label {
			return nil, fmt.Errorf("district %q labelled %s, though its worst subregion is %s", d.District, d.Label, worst)
		}
		for _, s := range subregions {
			a.Subregions = append(a.Subregions, api.Part{Subregion: s, Label: cmp.Or(labelled[s], api.Complete)})
		}
	}
	slices.SortFunc(a.Subregions, func(a, b api.Part) int { return a.Subregion - b.Subregion })
	return a, nil
}

// brief checks the labels of an overview by district, and that no district has less than its complete subregions have stored.
func (j *judge) brief(o *api.BriefOverview, parts []*part) {
	var complete []*part
	place, readings := map[int]int{}, 0
	for _, p := range parts {
		if !p.own {
			continue
		}
		j.availability(p)
		j.suspicion(p)
		if p.Label == api.Complete {
			_, first, end := j.window(p)
			place[p.Subregion], complete, readings = len(complete), append(complete, p), readings+end-first
		}
	}
	extents := make([]extent, len(complete))
	j.each(len(complete), readings, func(i int) { extents[i] = j.stored(complete[i]) })

	for _, d := range o.ByDistrict {
		subregions, _ := api.ParseSubregions(d.Subregions) // labelsOf has read them
		stored := noReadings()
		var last *part
		for _, s := range subregions {
			if i, ok := place[s]; ok {
				stored, last = stored.with(extents[i]), complete[i]
			}
		}
		if stored.count > 0 && (d.Matches < stored.count || d.Highest == nil || *d.Highest < stored.highest) {
			j.broke(completeIsWhole, last, "district %q has %d matches, but its complete subregions have stored %+v", d.District, d.Matches, stored)
		}
	}
}

// shortLatest checks that the values were read. With no parts, the reply does not claim that any one sensor has none that is newer.
func (j *judge) shortLatest(call *loadgen.Call) {
	parameters, _ := url.ParseQuery(call.Parameters) // the load has encoded them
	kind, err := roster.ParseKind(parameters.Get("kind"))
	if err != nil {
		j.breach(answersTheQuery, call.Received.Stamp(), "a reply to /v1/latest?%s, which has %v", call.Parameters, err)
		return
	}
	a := &asked{kind: kind, received: call.Received.Stamp(), answer: new(api.Answer)}
	for _, last := range slices.Concat(call.Latest.Sensors, call.Latest.Silent) {
		j.lastReading(a, &last)
	}
}
