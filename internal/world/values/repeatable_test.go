package values

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/logfile"
)

// While sensors move to another machine, two processes take the same slots for a moment.
// Each made its Source when it started. If those differ, honest sensors give two versions.

// differ reports whether two sources give a sensor different values in the first ten minutes.
func differ(a, b *Source) bool {
	for at := time.Duration(0); at < 10*time.Minute; at += time.Second {
		one, _ := a.Measure(1, 2100, roster.Time(at))
		if other, _ := b.Measure(1, 2100, roster.Time(at)); one != other {
			return true
		}
	}
	return false
}

func TestGrowthChangesNoValueOfAFloodThatCrossesTheLevee(t *testing.T) {
	c := DefaultConfig()
	c.Floods = []Surge{{Subregions: field.Every(1, 0), Crosses: time.Minute, Rise: 5 * time.Minute, Share: 0.5}}
	before := source(t, c, 7)
	grown, err := before.plan.Amended(roster.Amendment{Edition: 1, Growth: &roster.Growth{Subregions: 2, Sensors: 100, From: 3}})
	if err != nil {
		t.Fatal(err)
	}
	after, err := New(c, 7, grown)
	if err != nil {
		t.Fatal(err)
	}
	if differ(before, after) {
		t.Error("an old subregion has other values")
	}
	wantAlarming(t, after, 5900, 7*time.Minute, 0.5)
}

func TestGrowthMovesNoPatternThatBeganBeyondTheEnd(t *testing.T) {
	c := DefaultConfig()
	c.Seepage = []Surge{{Subregions: field.Every(10, 11), Share: 0.5}}
	c.Replays = []Replay{{File: filepath.Join(t.TempDir(), "well.csv"), Subregions: field.Every(10, 12), Spec: logfile.Spec{Column: "w", Unit: "%", Zone: "UTC"}}}
	if err := os.WriteFile(c.Replays[0].File, []byte("time,w\n2024-01-01 00:00,40.5\n2024-01-01 00:01,41.5\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	fieldOf := func(s *Source) *field.Field {
		f, err := field.New(s.plan, 7, field.DefaultMobility(), s.Probe)
		if err != nil {
			t.Fatal(err)
		}
		return f
	}
	before := source(t, c, 7)
	for edition := 1; edition <= 3; edition++ {
		grown, err := before.plan.Amended(roster.Amendment{Edition: edition, Growth: &roster.Growth{Subregions: 1, Sensors: 100, From: 3}})
		if err != nil {
			t.Fatal(err)
		}
		after, err := New(c, 7, grown)
		if err != nil {
			t.Fatal(err)
		}
		old, moved := fieldOf(before), fieldOf(after)
		for id := range before.plan.Runs(roster.Span{Last: before.plan.Subregions() - 1}) {
			for _, id := range []roster.SensorID{id, id + 1} {
				for p := roster.Period(3); p < 100; p++ {
					one, _ := old.Sensor(id).Measure(p)
					if other, _ := moved.Sensor(id).Measure(p); one != other {
						t.Fatalf("growth %d: sensor %d reads %v and %v in period %d", edition, id, one, other, p)
					}
				}
			}
		}
		before = after
	}
	wantAlarming(t, before, 11.5*before.plan.Length, time.Minute, 0.5)
}

func TestKnownIssueSensorsThatMoveDisagreeWithThemselvesIfTheirLoggersFileHasGrown(t *testing.T) {
	const rows = "time,p\n2024-01-01 00:00,40.5\n2024-01-01 00:01,41.5\n"
	c := DefaultConfig()
	c.Replays = []Replay{{File: filepath.Join(t.TempDir(), "well.csv"), Spec: logfile.Spec{Column: "p", Unit: "kPa", Zone: "UTC"}}}
	startWith := func(text string) *Source {
		if err := os.WriteFile(c.Replays[0].File, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return source(t, c, 7)
	}
	known.IssueIf(t, differ(startWith(rows), startWith(rows+"2024-01-01 00:02,42.5\n")), "the old and the new process give one slot two values")
}
