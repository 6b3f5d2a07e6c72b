package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/world/scenario"
)

func smallNetwork(t *testing.T, faults string, o Options) *Simulation {
	t.Helper()
	sc, err := scenario.Parse(t.Name(), []byte("version: 1\nlayout: {subregions: 3, sensors: 20, length: 100}\nfaults: ["+faults+"]"))
	if err != nil {
		t.Fatal(err)
	}
	s, err := New(sc, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

func TestAnOrderIsConfirmedWithItsDateInTheLog(t *testing.T) {
	t.Parallel()
	var confirmed []api.Action
	s := smallNetwork(t, "{what: skew-clock, who: control 1, at: 20s, offset: -400ms}",
		Options{Confirmed: func(_ int, a api.Action) { confirmed = append(confirmed, a) }})
	for i, verb := range []string{api.VerbRetire, api.VerbEnroll} {
		if err := s.RunUntil(t.Context(), 30*time.Second+time.Duration(i)*50*time.Millisecond); err != nil {
			t.Fatal(err)
		}
		s.turn = i + 1 // so that control i takes it
		s.ActOnSensor(21, verb)
	}
	if err := s.RunUntil(t.Context(), 40*time.Second); err != nil {
		t.Fatal(err)
	}
	if o, _ := s.Observe(0); len(confirmed) != 2 || slices.ContainsFunc(confirmed, func(a api.Action) bool { return !slices.Contains(o.Actions, a) }) {
		t.Errorf("confirmed %v, logged %v", confirmed, o.Actions)
	}
}

func TestMeddlingOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	s, key := smallNetwork(t, "", Options{}), []byte("meddled")
	s.Meddle(time.Second, 1, func(d disk.Disk) { d.Write(disk.Change{Key: key, Value: key}) })
	if err := s.RunUntil(t.Context(), time.Second+time.Microsecond); err != nil {
		t.Fatal(err)
	}
	if s.Disk(1).Get(key) == nil {
		t.Error("it does not")
	}
}
