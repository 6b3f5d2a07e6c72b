package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/atlas"
	"example.com/levee/internal/proto/roster"
)

// Change is what an operator asks of `levee grow` or `levee settings set`. Zero leaves a setting as it is.
type Change struct {
	// At counts from the network's start.
	At time.Duration `yaml:"at"`

	// These are the numbers wanted, not how many to add.
	Subregions int `yaml:"subregions,omitempty"`
	Spares     int `yaml:"spares,omitempty"`
	Replicas   int `yaml:"replicas,omitempty"`
	// NewLevee puts a break before the subregions that are added.
	NewLevee bool `yaml:"new_levee,omitempty"`

	Retention time.Duration `yaml:"retention,omitempty"`
	SealAfter time.Duration `yaml:"seal_after,omitempty"`
	// Districts replaces them all. They list their subregions by number.
	Districts []District `yaml:"districts,omitempty"`
}

// Amendment returns what takes a plan to the numbers wanted, if it is signed now. An added subregion gets so many sensors.
func (c Change) Amendment(plan *roster.Plan, now roster.Time, sensors int) roster.Amendment {
	a := roster.Amendment{Edition: plan.Edition() + 1}
	if c.Retention != plan.Retention {
		a.Retention = c.Retention
	}
	if c.SealAfter != plan.SealAfter {
		a.SealAfter = c.SealAfter
	}
	if c.Replicas != plan.Replicas {
		a.Replicas = c.Replicas
	}
	if c.Districts != nil {
		layout := Layout{Subregions: plan.Subregions(), Districts: c.Districts}
		a.Redraw = plan.NewRedrawing(layout.districts(), now)
	}
	g := roster.Growth{Subregions: cmp.Or(c.Subregions, plan.Subregions()) - plan.Subregions(), Spares: cmp.Or(c.Spares, plan.Spares) - plan.Spares}
	if g == (roster.Growth{}) {
		return a
	}
	if g.Subregions > 0 {
		g.Sensors, g.Break = sensors, c.NewLevee
	}
	// By then the new processes must have started, each replica have had its turn, and the new sensors have found routes.
	lead := 30*time.Second + time.Duration(plan.Replicas)*10*time.Second + time.Duration(max(0, g.Subregions))*200*time.Millisecond
	g.From = max(0, plan.PeriodAt(now.Add(lead))) + 1
	if n := len(plan.Growth); n > 0 {
		g.From = max(g.From, plan.Growth[n-1].From)
	}
	a.Growth = &g
	return a
}

// LastPlan returns the plan once all the changes have been made.
func (s *Scenario) LastPlan(start roster.Time) (*roster.Plan, error) {
	plan, err := s.Plan(start)
	for i, c := range s.Changes {
		if err != nil {
			break
		}
		if c.At < 0 || i > 0 && c.At < s.Changes[i-1].At {
			return nil, errors.New("changes must be listed in order of time, and at cannot be negative")
		}
		if plan, err = plan.Amended(c.Amendment(plan, s.Present(plan).Add(c.At), s.Layout.Sensors)); err != nil {
			err = fmt.Errorf("the change at %v: %w", c.At, err)
		}
	}
	return plan, err
}

// ParseStretches reads a value of layout.stretches for a network, and the files of their lines.
func ParseStretches(text string, plan *roster.Plan) (api.Stretches, []atlas.Line, error) {
	set, err := parsePair("layout.stretches", "layout.stretches="+text)
	sc := Default()
	sc.Layout.Subregions, sc.Layout.Length = plan.Subregions(), plan.Length
	if err == nil {
		err = set.apply(sc)
	}
	if err == nil {
		err = sc.Layout.checkStretches()
	}
	if err == nil {
		err = sc.Layout.readLines()
	}
	return append(api.Stretches{}, sc.Layout.stretches()...), sc.Layout.lines, err
}
