package report

import (
	"encoding/hex"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// longPlan has the most periods, and more subregions than a byte can number.
func longPlan(t *testing.T) *roster.Plan {
	t.Helper()
	c := roster.DefaultConfig(0, 600)
	c.Period, c.Reach = time.Second, roster.MaxReach
	plan, err := roster.NewPlan(c)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestAReportOfAnyAgeIsAsLongAndParsesWhole(t *testing.T) {
	plan, ring := longPlan(t), keys.Authority{}.Ring()
	if years := plan.PeriodStart(plan.End()).Sub(plan.Start).Hours() / 24 / 366; years < 100 {
		t.Errorf("the network ends after %.0f years", years)
	}
	for _, home := range []int{0, 255, 256, 599} {
		id, size := plan.Members(home)[0], 0
		for subregion := range plan.Territory(id).All {
			for _, period := range []roster.Period{40, 1<<24 - 1, 1 << 24, 1<<24 + 1, 1<<31 - 1, 1 << 31, plan.End() - 1} {
				r := &Report{Header: Header{Slot: roster.Slot{Sensor: id, Period: period}, Subregion: subregion, HasReading: true, Value: 900}}
				r.Earlier = []Claim{{roster.Slot{Sensor: id, Period: period - 2}, 3, subregion}}
				r.Block.Plain = []Digest{r.Earlier[0].Digest(ring.For(id))}
				encoded := r.Encode(plan, ring.For(id))
				if got, err := Parse(plan, encoded); err != nil || !reflect.DeepEqual(got, r) || size != 0 && len(encoded) != size {
					t.Fatalf("%+v took %d bytes, not %d, and came back as %+v, %v", r, len(encoded), size, got, err)
				}
				size = len(encoded)
			}
		}
	}
}

func TestNothingPassesForThatOfALaterLap(t *testing.T) {
	plan, ring := longPlan(t), keys.Authority{}.Ring()
	dated := func(lap roster.Period) *Report {
		r := reading(plan)
		r.Sensor, r.Period, r.Value = plan.Members(2)[1], r.Period+lap*roster.NarrowPeriods, 900
		return r
	}
	own := ring.For(dated(0).Sensor)
	for _, laps := range [][2]roster.Period{{0, 1}, {1, 0}, {1, 2}, {0, 128}, {1, 129}} {
		old, later := dated(laps[0]), dated(laps[1])
		was, is := old.Encode(plan, own), later.Encode(plan, own)
		body := len(was) - keys.TagSize
		if Authentic(slices.Concat(is[:body], was[body:]), own) || IDOf(was).Share(own) == IDOf(is).Share(own) {
			t.Errorf("laps %v: a report's tag or receipt serves twice", laps)
		}
		replayed, ok := old.Claim(plan).Digest(own).Carried(plan).Digest(plan, plan.TimeOf(later.Slot))
		if !ok || replayed.Claim != later.Claim(plan) {
			t.Fatalf("laps %v: carried as %+v", laps, replayed)
		}
		if authentic, _ := (&Block{Plain: []Digest{replayed}}).Verify(plan, ring); len(authentic) > 0 {
			t.Errorf("laps %v: a digest's tag serves twice", laps)
		}
	}
}

// Logs hold the reports, and the digests' tags, that earlier releases made.
func TestTheNarrowFormNeverChanges(t *testing.T) {
	plan := longPlan(t)
	r := reading(plan)
	own := keys.Authority{}.Ring().For(r.Sensor)
	r.Period = 1<<24 - 1
	r.Block.Plain = []Digest{r.Claim(plan).Digest(own)}
	if got := hex.EncodeToString(r.Encode(plan, own)); got != "49000190ffffff0002000001900100000798434b636cb1a52bb0b794fc0c763c51" {
		t.Error(got)
	}
}
