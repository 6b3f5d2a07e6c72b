package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// maxRulesBody has room for the most rules, each with every field and a long name.
const maxRulesBody = api.MaxRules * 512

func (s *Server) rules(c *call) error {
	params, err := c.only("district")
	if err != nil {
		return err
	}
	var district roster.DistrictID
	if params.Has("district") {
		if district, err = s.Plan.InForce().DistrictNamed(params.Get("district")); err != nil {
			return badRequest(err)
		}
	}
	return c.writeJSON(http.StatusOK, s.rulesOf(district))
}

// rulesOf returns the rules in force in a district, or all of them for none.
func (s *Server) rulesOf(district roster.DistrictID) *api.Rules {
	rules, inForce := s.Node.Rules(), s.Plan.InForce()
	if district.None() {
		return rules
	}
	rules.District = district.Name
	rules.Unwatched = slices.DeleteFunc(rules.Unwatched, func(n int) bool { return inForce.DistrictOf(n) != district })
	if rules.Districts = slices.DeleteFunc(rules.Districts, func(d api.DistrictRules) bool { return d.District != district.Name }); len(rules.Districts) > 0 {
		rules.Rules, rules.Applied = rules.Districts[0].Rules, &rules.Districts[0].Applied
	}
	rules.Rules = danger.Within(inForce, rules.Rules, inForce.SubregionsOf(district))
	return rules
}

func (s *Server) applyRules(c *call) error {
	var change api.RulesChange
	taken, err := s.readRevision(c, maxRulesBody, &change)
	if err != nil {
		return err
	}
	if change.Rules == nil {
		return problem(http.StatusBadRequest, "rules is missing: give the whole list, or [] for the default rules")
	}
	book, err := s.checkedBook(change.Rules)
	if err != nil {
		return err
	}
	district, err := s.rulingDistrict(c, change.District, book)
	if err != nil {
		return err
	}
	stored, subject := book.StoredFor(district), fmt.Sprintf("danger rules (%d)", len(book.Rules()))
	if !district.None() {
		subject = fmt.Sprintf("danger rules of %s (%d)", district.Name, len(stored.List))
	}
	action, err := c.newAction(taken, change.Note, api.VerbRules, subject)
	if err != nil {
		return err
	}
	if err := s.commitRules(c, &action, book, stored); err != nil {
		return err
	}
	applied := s.rulesOf(district)
	if district.None() { // another's may have followed at once
		applied.Rules = book.Rules()
	}
	applied.Applied = &action
	applied.Reach, err = s.publishToStorage(c)
	if err := cmp.Or(s.checkHonoured(c, action), err); err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, applied)
}

// checkedBook refuses rules that could not be applied.
func (s *Server) checkedBook(rules []api.Rule) (*danger.Book, error) {
	book, err := danger.NewBook(s.Plan.InForce(), rules)
	if err == nil {
		err = cmp.Or(book.CheckNames(s.Plan), book.CheckLengths(s.Plan), book.CheckWindows(s.Plan.InForce().Retention))
	}
	if err != nil {
		return nil, badRequest(err)
	}
	return book, nil
}

// rulingDistrict returns the district whose rules a request replaces, or none for the network's. The rules must name no subregion outside it.
func (s *Server) rulingDistrict(c *call, name string, book *danger.Book) (district roster.DistrictID, err error) {
	inForce := s.Plan.InForce()
	if district = c.district; name != "" {
		if district, err = inForce.DistrictNamed(name); err != nil {
			return district, badRequest(err)
		}
	}
	if err := s.refuseOutside(c.by, append(book.Named(), inForce.SubregionsOf(district)...)...); err != nil || district.None() {
		return district, err
	}
	if outside := subregionsOutside(inForce, district, book.Named()); len(outside) > 0 {
		return district, problem(http.StatusBadRequest, "the rules name %s, outside district %s", outside.Named(nil), district.Name)
	}
	return district, nil
}

// commitRules puts them in force, unless the request is a repeat: that must not undo what somebody has applied since.
func (s *Server) commitRules(c *call, a *api.Action, book *danger.Book, stored *revision.Rules) error {
	log := s.Node.Revisions.State().Actions
	i := slices.IndexFunc(log, a.Repeats)
	if i < 0 {
		return s.commit(c, a, revision.NewRules(stored))
	}
	inForce, given := s.rulesOf(stored.District), book.Rules()
	held := inForce.Rules
	if !stored.District.None() {
		held, given = nil, stored.List
		for _, own := range inForce.Districts {
			held = own.Rules
		}
	}
	if !reflect.DeepEqual(held, given) {
		return problem(http.StatusConflict, "this request_id was carried out at %v, and other rules than these are now in force: look at them, and give a new request_id to replace them", log[i].At)
	}
	*a = log[i]
	return nil
}

// sameRules reports whether two actions replace the rules of one district, or both the network's. Their subjects end in a count.
func sameRules(a, b api.Action) bool {
	whose := func(a api.Action) string { return strings.TrimRight(a.Subject, "(0123456789)") }
	return a.What == api.VerbRules && b.What == api.VerbRules && whose(a) == whose(b)
}
