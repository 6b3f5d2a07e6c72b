package handover

import (
	"fmt"
	"net/url"

	"example.com/levee/api"
)

// Decision is an action and the answer that was kept with it. Asked is empty if nothing is known of that.
type Decision struct {
	At              api.Time
	What, By, Asked string
	Kept            api.Kept
}

// Decisions returns those of the window, oldest first.
func (s *Shift) Decisions() (all []Decision) {
	for _, a := range s.Actions.Actions {
		if k, has := s.Kept[a.Kept]; has {
			all = append(all, Decision{At: a.At, What: verbs[a.What] + " " + a.Subject, By: a.By, Asked: s.inWords(k.Query), Kept: k})
		}
	}
	return all
}

func (s *Shift) inWords(query string) string {
	params, _ := url.ParseQuery(query) // a control process wrote it
	q, err := api.ParseQuery(params)
	if err != nil {
		return ""
	}
	what, place := q.Kind, "the whole levee"
	for _, bound := range [...][2]string{{"above", "above"}, {"min", "at least"}, {"below", "below"}, {"max", "at most"}} {
		if params.Has(bound[0]) {
			what += fmt.Sprintf(" %s %s %s", bound[1], params.Get(bound[0]), api.Units[q.Kind])
		}
	}
	if len(q.Subregions) > 0 {
		place = s.Place(q.Subregions)
	}
	if q.KM != nil {
		place += fmt.Sprintf(", at km %v", q.KM)
	}
	if params.Has("sensors") {
		place += ", from sensors " + params.Get("sensors")
	}
	return fmt.Sprintf("%s in %s, from %s to %s", what, place, s.Clock(q.From), s.Clock(q.To))
}
