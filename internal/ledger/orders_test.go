package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// A story has one character for each of a sensor's slots: h if it is heard,
// and . if nothing happens. Just before the slot, the sensor is retired at R,
// enrolled at E, carries others' digests at c, and does E and c at e. An outcome
// has h for a row, g for a gap and - for a slot that is not owed.
func TestOrdersExcuseOnlyLaterSlots(t *testing.T) {
	const sensor, spare = 1, 3
	for _, c := range []struct {
		name           string
		id             roster.SensorID
		story, outcome string
		retired        int
	}{
		{"the past stays missing", sensor, "h..R..", "hgg---", 1},
		{"a second order adds nothing", sensor, "h.R.R.", "hg----", 1},
		{"enrolling ends the excuse", sensor, "h.R.E.", "hg--gg", 1},
		{"and it stands once the sensor is back", sensor, "h.R.Eh", "hg--gh", 1},
		{"a return without enrolling voids it", sensor, "h.R..h.", "hgggghg", 0},
		{"so does carrying digests", sensor, "h.R.c..", "hgggggg", 0},
		{"but not just after enrolling", sensor, "h.R..e.", "hg---gg", 1},
		{"enrolling does not restore it", sensor, "hR.h.E.", "hgghggg", 0},
		{"retiring again starts a new one", sensor, "hR.h.R.", "hgghg--", 1},
		{"a return voids only the open excuse", sensor, "hR.ER.h", "h--gggh", 1},
		{"a spare owes nothing", spare, "....", "----", 0},
		{"until it is enrolled", spare, "..E.R.", "--gg--", 1},
		{"or heard", spare, "..h.", "--hg", 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			live, orders, reports := smallLedger(t), []Order{}, []Verified{}
			for p, event := range c.story {
				slot := roster.Slot{Sensor: c.id, Period: roster.Period(p)}
				now, known := live.plan.TimeOf(slot)-1, len(orders)
				switch event {
				case 'R':
					orders = append(orders, live.NewOrder(now, now, c.id, Retire))
				case 'E', 'e':
					orders = append(orders, live.NewOrder(now, now, c.id, Enroll))
				}
				for _, o := range orders[known:] {
					live.Obey(o)
				}
				if event != 'h' {
					slot.Period--
				}
				if strings.ContainsRune("hce", event) {
					told := []Verified{{Report: &report.Report{Header: report.Header{Slot: slot, Subregion: int(c.id) % 3, HasReading: event == 'h'}}}}
					live.Enter(told)
					for _, o := range live.Voids(told) {
						live.Obey(o)
						orders = append(orders, o)
					}
					reports = append(reports, told...)
				}
			}
			want := fmt.Sprint(c.outcome, c.retired)
			if got := outcome(live, c.id, len(c.story)); got != want {
				t.Fatalf("%s gives %s, want %s", c.story, got, want)
			}
			rapid.Check(t, func(r *rapid.T) {
				rebuilt := smallLedger(t)
				rebuilt.Enter(reports)
				for _, o := range rapid.Permutation(orders).Draw(r, "orders") {
					rebuilt.Obey(o)
				}
				if got := outcome(rebuilt, c.id, len(c.story)); got != want {
					r.Fatalf("rebuilt, %s gives %s, want %s", c.story, got, want)
				}
			})
		})
	}
}

// smallLedger has sensors 0 to 2 and spares 3 to 5, which do not move.
func smallLedger(t *testing.T) *Ledger {
	config := roster.DefaultConfig(1e15, 3)
	config.Sensors, config.Spares, config.Reach = []int{1, 1, 1}, 1, 0
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	l, err := Open(plan.Start, plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: 2})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// outcome tells what became of a sensor's first slots, and how many sensors its part excuses.
func outcome(l *Ledger, id roster.SensorID, slots int) string {
	a, end := new(api.Answer), l.plan.PeriodStart(roster.Period(slots))-1
	l.AppendPart(a, query.Query{Kind: l.plan.Kind(id), Values: roster.AllValues, To: end, Watermark: end}, int(id)%3, Standing{Facts: availability.Sound()})
	var text strings.Builder
	for p := range roster.Period(slots) {
		switch at := l.plan.TimeOf(roster.Slot{Sensor: id, Period: p}).Stamp(); {
		case slices.ContainsFunc(a.Readings, func(r api.Reading) bool { return r.Sensor == int(id) && r.Time == at }):
			text.WriteByte('h')
		case slices.ContainsFunc(a.Gaps, func(g api.Gap) bool { return g.Sensor == int(id) && g.From <= at && at <= g.To }):
			text.WriteByte('g')
		default:
			text.WriteByte('-')
		}
	}
	return fmt.Sprint(text.String(), a.Subregions[0].Retired)
}

func before(l *Ledger, p roster.Period) roster.Time {
	return l.plan.TimeOf(roster.Slot{Sensor: 1, Period: p}) - 1
}

func TestAnOrderThatWaitedYieldsToLaterOnes(t *testing.T) {
	for stalled, want := range map[Verb]string{Retire: "ggggggg0", Enroll: "gggg---1"} {
		l := smallLedger(t)
		give := func(verb Verb, given, done roster.Period) {
			l.Obey(l.NewOrder(before(l, given), before(l, done), 1, verb))
		}
		give(Retire+Enroll-stalled, 4, 4)
		give(stalled, 2, 5)
		if got := outcome(l, 1, 7); got != want {
			t.Errorf("after a stalled verb %d: %s, want %s", stalled, got, want)
		}
	}
}

func TestASlowClockExcusesNothingThatMostSensorsHavePassed(t *testing.T) {
	l := smallLedger(t)
	l.Obey(l.NewOrder(before(l, 2), before(l, 2), 1, Enroll))
	for _, id := range []roster.SensorID{0, 2} {
		l.Enter([]Verified{{Report: &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: id, Period: 4}, Subregion: int(id), HasReading: true}}}})
	}
	l.Obey(l.NewOrder(before(l, 1), before(l, 1), 1, Retire))
	if got, want := outcome(l, 1, 7), "gggg---1"; got != want {
		t.Errorf("%s, want %s", got, want)
	}
}

func TestAVoidExcuseStaysVoidWithoutTheReport(t *testing.T) {
	l := smallLedger(t)
	retire := l.NewOrder(before(l, 1), before(l, 1), 1, Retire)
	l.Obey(retire)
	voids := l.Voids([]Verified{{Report: &report.Report{}, Witnessed: []report.Claim{{Slot: roster.Slot{Sensor: 1, Period: 2}, Subregion: 1}}}})
	rebuilt := smallLedger(t)
	for _, o := range append(voids, retire) {
		rebuilt.Obey(o)
	}
	if got, want := outcome(rebuilt, 1, 4), "gggg0"; got != want {
		t.Errorf("%s, want %s", got, want)
	}
}

func TestStoredOrdersOfVersion1(t *testing.T) {
	for byOperator, want := range map[bool]string{true: "gg--gg1", false: "gggggg0"} {
		l := smallLedger(t)
		l.Obey(OrderV1{Sensor: 1, At: before(l, 2), Retire: true, Heard: -1}.Upgrade(l.plan, true))
		l.Obey(OrderV1{Sensor: 1, At: before(l, 4), Heard: -1}.Upgrade(l.plan, byOperator))
		if got := outcome(l, 1, 6); got != want {
			t.Errorf("enrolled by an operator %v: %s, want %s", byOperator, got, want)
		}
	}
}
