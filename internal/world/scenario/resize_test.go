package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestResizeKeepsEventsApart(t *testing.T) {
	for n := 4; n <= 200; n++ {
		s := mustLoad(t, "peak", Overrides{Subregions: n})
		hide, outage, crash := s.Attackers[1].Subregions.In(n)[0], s.Faults[0].Who.Index, s.Faults[2].Who.Index
		places := append([]int{hide, outage, crash}, s.Attackers[0].Subregions.In(n)...)
		if len(slices.Compact(slices.Sorted(slices.Values(places)))) != len(places) || hide != 2 || s.Faults[1].Who.Index != outage {
			t.Errorf("%d subregions: hide, outage, crash and masking are at %v", n, places)
		}
		if s.Queries.Bursts[0].Subregion != outage || s.Hints[2].Subregions.In(n)[0] != crash {
			t.Errorf("%d subregions: bursts %v and hints %v lost their events", n, s.Queries.Bursts, s.Hints)
		}
		for _, sub := range places[:3] {
			if !slices.Contains(s.Queries.Hot, sub) || !slices.Contains(s.Values.Floods[0].Subregions.In(n), sub) {
				t.Errorf("%d subregions: %d is outside the flood or the busiest queries", n, sub)
			}
		}
	}
	if s := mustLoad(t, "captured-storage", Overrides{Subregions: 3}); s.Attackers[0].Subregions.String() != "2" {
		t.Errorf("the captured node moved to %v", s.Attackers[0].Subregions)
	}
}

func TestResizeMovesSensorsAndProcesses(t *testing.T) {
	s, err := Parse("f.yaml", []byte(`
deployment: {shard_size: 5}
radio: {squalls: [{first: 100, last: 199, loss: 0.3}]}
faults:
- {what: strand, who: sensor 20007}
- {what: enroll, who: sensor 40401}
- {what: kill, who: control 79}
`))
	if err != nil {
		t.Fatal(err)
	}
	if err := s.Resize(10); err != nil {
		t.Fatal(err)
	}
	got := fmt.Sprint(s.Faults, s.Radio.Squalls[0].First, s.Radio.Squalls[0].Last, s.Check())
	if want := "[strand sensor 1007 enroll sensor 2021 kill control 3] 5 9 <nil>"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestResizeLeavesWhatFitsAndKeepsASpareASpare(t *testing.T) {
	for size, want := range map[int]string{
		13: "[kill storage 12 kill control 1 strand sensor 407 enroll sensor 2605]",
		60: "[kill storage 12 kill control 1 strand sensor 407 enroll sensor 12005]",
	} {
		s, err := Parse("f.yaml", []byte(`
layout: {subregions: 30}
faults: [{what: kill, who: storage 12}, {what: kill, who: control 1}, {what: strand, who: sensor 407}, {what: enroll, who: sensor 6005}]
`))
		if err != nil {
			t.Fatal(err)
		}
		if err := s.Resize(size); err != nil || fmt.Sprint(s.Faults) != want {
			t.Errorf("at %d: %v, %v", size, s.Faults, err)
		}
	}
}

func TestTimeline(t *testing.T) {
	var got []string
	for _, f := range Timeline([]Fault{
		{What: Rollback, Who: Target{Role: Storage, Index: 1}, At: 5 * time.Minute, Age: 4 * time.Minute, For: time.Minute},
		{What: Strand, Who: Target{Role: Subregion, Index: 2}, Share: 0.5, For: 2 * time.Minute},
		{What: Pause, Who: Target{Role: Control, Index: 0}, At: 3 * time.Minute},
	}) {
		got = append(got, fmt.Sprint(f.At.Minutes(), " ", f, " ", f.Share))
	}
	want := []string{
		"0 strand subregion 2 0.5", "1 snapshot storage 1 0", "2 heal subregion 2 0.5",
		"3 pause control 0 0", "5 rollback storage 1 0", "6 restart storage 1 0",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestResizeLeavesWhatHasNoPlaceAlongTheLevee(t *testing.T) {
	for _, n := range []int{2, 20, 199, 400} {
		s, err := Parse("f.yaml", []byte(`
deployment: {replicas: 3}
faults:
- {what: kill, who: site 1}
- {what: degrade, who: site 2, loss: 0.1}
- {what: kill, who: control 2}
- {what: restart, who: cluster}
- {what: kill, who: storage 199}
`))
		if err == nil {
			err = s.Resize(n)
		}
		if err != nil {
			t.Fatal(err)
		}
		if got, want := fmt.Sprint(s.Faults[:4]), "[kill site 1 degrade site 2 kill control 2 restart cluster]"; got != want {
			t.Errorf("%d subregions: got %s, want %s", n, got, want)
		}
	}
}
