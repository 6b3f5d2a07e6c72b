package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/radiosim"
)

// Check says what is wrong with the Scenario, if anything. Load calls it.
func (s *Scenario) Check() error {
	if s.Version != Version {
		return fmt.Errorf("version %d is unknown: this program reads version %d", s.Version, Version)
	}
	if err := cmp.Or(s.Layout.check(), s.Mobility.Check(), s.Radio.Check(), s.Protocol.check(), s.Deployment.check(), s.CPU.check()); err != nil {
		return err
	}
	if s.Surge.Happens() && s.Lasts > 0 {
		return errors.New("a surge cannot be a story: set surge.height in place of lasts")
	}
	if s.Mobility.Roam > maxReach*s.Layout.Length {
		return fmt.Errorf("roam %v m is more than %d subregions of %v m", s.Mobility.Roam, maxReach, s.Layout.Length)
	}
	plan, err := s.Plan(0)
	if err != nil {
		return err
	}
	n := plan.Subregions()
	err = cmp.Or(s.Values.Check(n), s.Queries.Validate(n), s.Deployment.Backhaul.check(n), s.Deployment.Sites.Between.Check("the sites'"),
		s.Values.CheckLocal(plan), s.checkRulePlaces(), s.Surge.check())
	if err == nil {
		_, err = danger.NewBook(plan, plan.Danger)
	}
	for _, q := range s.Radio.Squalls {
		if q.Last >= n {
			err = cmp.Or(err, fmt.Errorf("a squall reaches subregion %d, but the last is %d", q.Last, n-1))
		}
	}
	for _, a := range s.Attackers {
		err = cmp.Or(err, a.check(n))
	}
	last, unfit := s.LastPlan(0)
	err = cmp.Or(err, unfit)
	for _, f := range s.Faults {
		if err == nil && f.Check(plan) != nil { // it may strike what a change adds
			err = f.Check(last)
		}
	}
	if err == nil { // so no run is longer than the levee
		err = cmp.Or(checkRollbacks(s.Faults), s.Wear.check(plan), s.Past.check(plan))
	}
	for _, h := range s.Hints {
		err = cmp.Or(err, h.check(n))
	}
	return err
}

func checkRollbacks(faults []Fault) error {
	copied := map[Target]bool{}
	for _, f := range Timeline(faults) {
		if f.What == Rollback && !copied[f.Who] {
			return fmt.Errorf("%s has no copy to go back to: give it an age, or take a snapshot before it", f)
		}
		copied[f.Who] = copied[f.Who] || f.What == Snapshot
	}
	return nil
}

// admitNew checks a Scenario from which a network is yet to be made.
func (s *Scenario) admitNew() error {
	if err := s.checkFiles(); err != nil {
		return err
	}
	if err := s.Layout.readLines(); err != nil {
		return err
	}
	plan, err := s.Plan(0)
	if err != nil {
		return err
	}
	rules, err := danger.NewBook(plan, plan.Danger)
	if err != nil {
		return err
	}
	shortest := plan.Retention
	for _, c := range s.Changes {
		shortest = min(shortest, cmp.Or(c.Retention, shortest))
	}
	return rules.CheckWindows(shortest)
}

// admitEstablished checks that of a network which exists, and marks its replays as that network's.
func (s *Scenario) admitEstablished() error {
	for i := range s.Values.Replays {
		s.Values.Replays[i].Established = true
	}
	return s.checkFiles()
}

// checkFiles reads the files that the Scenario names, so that a bad one is
// reported before any process starts.
func (s *Scenario) checkFiles() error {
	if err := s.Check(); err != nil {
		return err
	}
	plan, err := s.Plan(0)
	if err != nil {
		return err
	}
	if _, err = s.Field(plan); err == nil && s.Radio.Trace != "" {
		_, err = radiosim.LoadTrace(s.Radio.Trace)
	}
	return err
}

// maxReach bounds how many subregions from home a sensor may roam.
const maxReach = 8

func checkSubregions(n int) error {
	if n < 2 || n > roster.MaxSubregions {
		return fmt.Errorf("%d subregions: use 2 to %d, since each needs a neighbour as its backup", n, roster.MaxSubregions)
	}
	return nil
}

func (l *Layout) check() error {
	if err := checkSubregions(l.Subregions); err != nil {
		return err
	}
	for _, metres := range []float64{l.Length, l.Width, l.Range} {
		if !(metres >= 1 && metres <= 100_000) {
			return fmt.Errorf("%v m: length, width and range go from 1 to 100000", metres)
		}
	}
	if !(l.Uneven >= 0 && l.Uneven < 1) {
		return fmt.Errorf("uneven %v: use a share from 0 to below 1", l.Uneven)
	}
	if l.Spares < 0 || l.Spares > roster.MaxSensors {
		return fmt.Errorf("%d spares: use 0 to %d", l.Spares, roster.MaxSensors)
	}
	if l.FlashKB < 4 || l.FlashKB > 8192 {
		return fmt.Errorf("flash_kb %d: use 4 to 8192", l.FlashKB)
	}
	err := cmp.Or(checkSensors(l.Sensors), l.checkStretches(), l.checkDistricts())
	for _, size := range l.Sizes {
		err = cmp.Or(err, size.Subregions.Check(l.Subregions), checkSensors(size.Sensors))
	}
	return err
}

func checkSensors(n int) error {
	if n < 1 || n > roster.MaxSensors {
		return fmt.Errorf("%d sensors in a subregion: use 1 to %d", n, roster.MaxSensors)
	}
	return nil
}

func (p *Protocol) check() error {
	for kind, scale := range []Scale{roster.Pressure: p.Pressure, roster.Moisture: p.Moisture} {
		if _, err := scale.bands(roster.Kind(kind)); err != nil {
			return err
		}
	}
	if !(p.TransmitBudget > 0 && p.TransmitBudget <= 1) {
		return fmt.Errorf("transmit_budget %v: use a share above 0 and up to 1, such as 0.01 for 1%%", p.TransmitBudget)
	}
	return nil
}

func (d *Deployment) check() error {
	switch {
	case d.Replicas > roster.MaxReplicas:
		return fmt.Errorf("%d replicas: use 1 to %d", d.Replicas, roster.MaxReplicas)
	case d.ShardSize > roster.MaxSubregions:
		return fmt.Errorf("shard_size %d: use 1 to %d", d.ShardSize, roster.MaxSubregions)
	case d.SensorsPerProcess != 0 && d.SensorsPerProcess != 1:
		return fmt.Errorf("sensors_per_process %d: use 1 for a process each, or 0 to let them share", d.SensorsPerProcess)
	case d.Webhook == "":
		return nil
	}
	if u, err := url.Parse(d.Webhook); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return errors.New("the webhook is not an http or https URL") // which may be a secret
	}
	return nil
}

func (a *Attacker) check(subregions int) error {
	if a.At < 0 || a.For < 0 {
		return errors.New("at and for cannot be negative")
	}
	return cmp.Or(a.Validate(), a.Subregions.Check(subregions))
}

func (h *Hint) check(subregions int) error {
	labels := []api.Label{api.Complete, api.GapsExplained, api.Suspect, api.Unavailable}
	if h.Label != "" && !slices.Contains(labels, h.Label) {
		return fmt.Errorf("unknown label %q: use one of %v", h.Label, labels)
	}
	return h.Subregions.Check(subregions)
}
