package sim

import (
	"errors"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// ApplyRules has an operator replace the danger rules, at a control process of the first shard.
func (s *Simulation) ApplyRules(rules []api.Rule) error {
	return s.ApplyRulesOf(roster.DistrictID{}, rules)
}

// ApplyRulesOf is ApplyRules for a district's own.
func (s *Simulation) ApplyRulesOf(district roster.DistrictID, rules []api.Rule) error {
	book, err := danger.NewBook(s.Plan, rules)
	if err != nil {
		return err
	}
	h := s.replica(0)
	if h == nil {
		return errors.New("no control process of shard 0 is serving")
	}
	h.do(func() {
		err = h.control.Revise(&api.Action{At: h.now.Stamp(), What: api.VerbRules, Subject: "danger rules", By: "operator"},
			revision.NewRules(book.StoredFor(district)))
	})
	return err
}
