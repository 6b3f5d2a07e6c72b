package control

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/revision"
)

// floodPassesUnseen has a minute of flood in subregion 2, and four of calm, under rules that it does not meet.
func (r *rig) floodPassesUnseen() {
	for p := range 24 {
		if p < 6 {
			r.water(21, 23, 25, 27, 29)
		} else {
			r.water()
		}
		r.look()
	}
	if alarms := r.lookFor(time.Minute); len(alarms) > 0 {
		r.t.Fatalf("under the lax rule: %+v", alarms)
	}
}

// stopAndStart is a clean restart that keeps the revisions.
func (r *rig) stopAndStart() {
	r.reader.checkpoint()
	r.open(r.Options)
}

var laxRule = api.Rule{Name: "lax", Threshold: api.Threshold{Above: new(200.0)}}

func TestReadingsAreRetriedWhenTheirRulesTurnOutToHaveBeenOthers(t *testing.T) {
	high := floodRule("high", api.LevelAction)
	for name, c := range map[string]struct {
		// apart is what happens here and elsewhere before the flood.
		apart  func(r *rig, elsewhere *revision.Book) error
		alarms int
	}{
		"lax rules are void": {func(r *rig, elsewhere *revision.Book) error {
			r.setRules(high)
			err := errors.Join(elsewhere.Add(r.Revisions.State().Signed()...),
				elsewhere.Revise(rootKey, &api.Action{At: r.now().Stamp()}, revision.Change{Rotate: []revision.Rotate{{Name: revision.OperatorToken, Generation: 1}}}))
			r.after(time.Minute)
			return errors.Join(err, r.Revise(&api.Action{At: r.now().Stamp()},
				revision.Change{Rules: &revision.Rules{List: []api.Rule{laxRule}}, By: &revision.Bearer{Name: revision.OperatorToken}}))
		}, 1},
		"strict rules come late":              {strictRulesElsewhere(high, 0), 1},
		"strict rules date from after it all": {strictRulesElsewhere(high, 4*time.Minute), 0},
	} {
		for _, restarts := range []bool{false, true} {
			r := newRevisedRig(t)
			elsewhere := revision.NewBook(r.Revisions.Signers)
			if err := c.apart(r, elsewhere); err != nil {
				t.Fatal(err)
			}
			r.floodPassesUnseen()
			if err := r.Revisions.Add(elsewhere.State().Signed()...); err != nil {
				t.Fatal(err)
			}
			if restarts {
				r.stopAndStart()
			}
			if alarms := r.lookFor(time.Minute); len(alarms) != c.alarms || c.alarms > 0 && (!alarms[0].Late || alarms[0].Level != api.LevelAction) {
				t.Errorf("%s, with a restart %t: %+v", name, restarts, alarms)
			}
		}
	}
}

func strictRulesElsewhere(rule api.Rule, after time.Duration) func(*rig, *revision.Book) error {
	return func(r *rig, elsewhere *revision.Book) error {
		r.setRules(laxRule)
		return errors.Join(elsewhere.Add(r.Revisions.State().Signed()...),
			elsewhere.Revise(rootKey, &api.Action{At: r.now().Add(after).Stamp()}, revision.Change{Rules: &revision.Rules{List: []api.Rule{rule}}}))
	}
}

func TestAListThatAnEarlierReleasePassedOverIsInForceAndItsTimeIsRetried(t *testing.T) {
	r := newRevisedRig(t)
	r.setRules(laxRule)
	applied := &api.Action{At: r.now().Stamp()}
	r.floodPassesUnseen()
	long := api.Threshold{Kind: "pressure", Level: api.LevelWarning, Above: new(102.5), Share: 0.3333, Count: 10, Over: api.Duration(90 * time.Second), Within: 30.48}
	if err := r.Revise(applied, revision.Change{Rules: &revision.Rules{List: []api.Rule{floodRule("high", api.LevelAction), {Name: long.Description(), Threshold: long}}}}); err != nil {
		t.Fatal(err)
	}
	r.Disk.Write(disk.Change{Key: []byte("Judged under")})
	r.stopAndStart()
	if alarms := r.lookFor(time.Minute); len(alarms) != 1 || len(r.Rules().Rules) != 2 {
		t.Errorf("%+v, under %+v", alarms, r.Rules())
	}
}

func TestRulesThatCannotBeReadAreNotPassedOverInSilence(t *testing.T) {
	r := newRevisedRig(t)
	r.setRules(laxRule)
	r.setRules(api.Rule{})
	if rules := r.Rules(); rules.Rules[0].Name != "lax" || !strings.Contains(rules.Unreadable, "revision 2") {
		t.Errorf("%+v", rules)
	}
	r.setRules(api.Rule{Subregions: "0-1", Threshold: laxRule.Threshold})
	if rules := r.Rules(); rules.Unreadable != "" || len(rules.Unwatched) != r.Plan.Subregions()-2 {
		t.Errorf("%+v", rules)
	}
}
