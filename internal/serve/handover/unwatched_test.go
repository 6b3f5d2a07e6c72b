package handover

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestTheReportTellsWhenNoReplicaWatched(t *testing.T) {
	there := func(control int, minutes ...api.Time) Attendance {
		a := Attendance{Control: control, Answered: true}
		for ; len(minutes) > 0; minutes = minutes[2:] {
			a.Spells = append(a.Spells, api.Interval{From: minutes[0] * minute, To: minutes[1] * minute})
		}
		return a
	}
	for name, tc := range map[string]struct {
		replicas   []Attendance
		told, tone string
	}{
		"one after the other":   {[]Attendance{there(0, 0, 70, 80, 130), there(1, 0, 90, 100, 130)}, "", "calm"},
		"before the window":     {[]Attendance{there(0, 0, 10, 20, 130), there(1, 0, 10)}, "", "calm"},
		"both at once":          {[]Attendance{there(0, 0, 70, 80, 130), there(1, 0, 72, 75, 130)}, "Nobody could see subregions 0-19 (12-13 in Pump house) from 01:12:00 to 01:15:00", "unknown"},
		"one has lost a disk":   {[]Attendance{there(0, 80, 130), there(1, 0, 72, 85, 130)}, "Perhaps nobody could see subregions 0-19 (12-13 in Pump house) from 01:12:00 to 01:20:00: no control process was at work, unless control 0 was", "unknown"},
		"one has no record yet": {[]Attendance{there(0, 0, 70, 80, 130), there(1)}, "unless control 1 was, of which there is no record", "unknown"},
		"one lost it earlier":   {[]Attendance{there(0, 30, 70, 80, 130), there(1, 0, 72, 75, 130)}, "Nobody could see subregions 0-19 (12-13 in Pump house) from 01:12:00 to 01:15:00", "unknown"},
		"one does not answer":   {[]Attendance{there(0, 0, 70, 80, 130), {Control: 1}}, "from 01:10:00 to 01:20:00: no control process was at work, unless control 1 was", "unknown"},
		"before there was any":  {[]Attendance{there(0, 80, 130), there(1, 81, 130)}, "no record of whether a control process watched subregions 0-19 (12-13 in Pump house) from 00:00:00 to 01:20:00", "calm"},
	} {
		s := night(t)
		s.Written, s.Watches = 130*minute, []Watch{{Subregions: s.Subregions, Replicas: tc.replicas}}
		if breaks := s.Breaks(); len(breaks) != min(1, len(tc.told)) || !strings.Contains(written(t, s), tc.told) || s.Verdict().Tone != tc.tone {
			t.Errorf("%s: %+v, %+v", name, breaks, s.Verdict())
		}
	}
}

func TestARemovedReplicaMayHaveWatched(t *testing.T) {
	s := night(t)
	spells := []api.Interval{{To: 70 * minute}, {From: 80 * minute, To: 130 * minute}}
	s.Written, s.Watches = 130*minute, []Watch{{Subregions: s.Subregions, Replicas: []Attendance{{Answered: true, Spells: spells}}, Removed: []int{1}}}
	if page := written(t, s); strings.Contains(page, "Nobody could see") || strings.Contains(page, "nobody was watching") || !strings.Contains(page, "unless control 1 was") {
		t.Errorf("%+v, %+v", s.Breaks(), s.Verdict())
	}
}

func TestNoTimeCountsBeforeASubregionWasAdded(t *testing.T) {
	s := night(t)
	var err error
	if s.Plan, err = s.Plan.Amended(roster.Amendment{Edition: 1, Keys: map[int]ed25519.PublicKey{20: make([]byte, ed25519.PublicKeySize)},
		Growth: &roster.Growth{Subregions: 1, Sensors: 10, From: roster.Period(90 * time.Minute / s.Plan.Period)}}); err != nil {
		t.Fatal(err)
	}
	s.Subregions = []int{20}
	for _, label := range []api.Label{api.Complete, api.Unavailable} {
		s.Series.Subregions = []api.Trend{{Subregion: 20, Steps: []api.Step{
			{From: 60*minute - 1, To: 90*minute - 1, Label: api.Unavailable}, {From: 90*minute - 1, To: 120*minute - 1, Label: label}}}}
		trust, calm := s.Trust(), label == api.Complete
		if trust.All != 1 || trust.Steps[label] != 1 || (s.Verdict().Tone == "calm") != calm || strings.Contains(written(t, s), "cell unavailable") == calm || (len(s.Doubts().Listed) == 0) != calm {
			t.Errorf("%s once it had begun: %+v, %+v, %+v", label, trust, s.Verdict(), s.Doubts())
		}
	}
	s.Series.Subregions[0].Steps = s.Series.Subregions[0].Steps[:1]
	if v := s.Verdict(); v.Tone != "unknown" {
		t.Errorf("before it had begun: %+v", v)
	}
	s.Subregions = []int{19, 20}
	s.Series.Subregions = []api.Trend{{Subregion: 19, Steps: []api.Step{{From: 60*minute - 1, To: 90*minute - 1, Label: api.Complete, Count: 60}}}, s.Series.Subregions[0]}
	if v := s.Verdict(); v.Tone != "unknown" || !strings.Contains(v.Text, "subregion 20") {
		t.Errorf("before it had begun, beside one that had: %+v", v)
	}
}
