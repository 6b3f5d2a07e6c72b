package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/proof/oldrules"
)

// account is a ledger of subregions 2 and 3 of nine, ten periods old.
type account struct {
	*ledger.Ledger
	t    *testing.T
	plan *roster.Plan
	disk *disk.Memory
	now  roster.Time
	// id is a sensor of subregion 2, and spare one of its spares.
	id, spare roster.SensorID
}

func newAccount(t *testing.T) *account {
	config := roster.DefaultConfig(1e15, 9)
	config.Sensors, config.Spares, config.Length = slices.Repeat([]int{50}, 9), 3, 40
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	a := &account{t: t, plan: plan, disk: disk.NewMemory(), now: plan.PeriodStart(10), id: plan.Members(2)[0], spare: plan.Members(2)[50]}
	if err := a.open(); err != nil {
		t.Fatal(err)
	}
	return a
}

func (a *account) open() (err error) {
	a.Ledger, err = ledger.Open(a.now, a.plan, a.disk, keys.Authority{}, roster.Span{First: 2, Last: 3})
	return err
}

func reading(id roster.SensorID, p roster.Period, subregion int, v roster.Value) ledger.Verified {
	return ledger.Verified{Report: &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: id, Period: p}, Subregion: subregion, Y: 64, HasReading: true, Value: v}}}
}

func (a *account) digest(of ledger.Verified, by roster.SensorID) ledger.Verified {
	return ledger.Verified{Report: &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: by}}}, Witnessed: []report.Claim{of.Claim(a.plan)}}
}

func (a *account) enter(all ...ledger.Verified) []report.Claim { return a.Enter(all) }

// about returns an answer about the first ten periods, with only one sensor's gaps.
func (a *account) about(id roster.SensorID, s int) *api.Answer {
	answer := new(api.Answer)
	q := query.Query{Kind: a.plan.Kind(id), Values: roster.AllValues, To: a.plan.PeriodStart(10) - 1, Watermark: a.now}
	a.AppendPart(answer, q, s, ledger.Standing{Facts: availability.Sound()})
	answer.Gaps = slices.DeleteFunc(answer.Gaps, func(g api.Gap) bool { return g.Sensor != int(id) })
	return answer
}

// silent returns the runs of periods in which a sensor's silence is charged to a subregion.
func (a *account) silent(id roster.SensorID, s int) string {
	var runs []string
	for _, g := range a.about(id, s).Gaps {
		period := func(t api.Time) roster.Period { return a.plan.PeriodAt(roster.TimeOf(t.UTC())) }
		runs = append(runs, fmt.Sprint(period(g.From), "-", period(g.To)))
	}
	return fmt.Sprint(runs)
}

func TestWhatOneSlotCanCostIsBounded(t *testing.T) {
	a := newAccount(t)
	var conflicts []report.Claim
	for i, by := range a.plan.Members(2)[1:41] {
		conflicts = append(conflicts, a.enter(reading(a.id, 0, 2, roster.Value(i)), a.digest(reading(a.id, 0, 3, 900), by))...)
	}
	if rows, gap := a.about(a.id, 2).Readings, a.about(a.id, 3).Gaps[0]; len(rows) != 32 || gap.Witnesses != 32 {
		t.Errorf("%d versions, %d witnesses", len(rows), gap.Witnesses)
	}
	if len(conflicts) != 2 || conflicts[0].Subregion != 2 || conflicts[1].Subregion != 3 {
		t.Errorf("each subregion must be told once: %v", conflicts)
	}
}

func TestOthersSensorsAreLeftAlone(t *testing.T) {
	a := newAccount(t)
	far, next := a.plan.Members(8)[0], a.plan.Members(1)[0]
	a.Obey(ledger.Order{Sensor: far, Verb: ledger.Retire})
	a.enter(reading(far, 0, 8, 1), a.digest(reading(next, 0, 1, 1), a.id))
	a.Rewitness([]ledger.Verified{a.digest(reading(far, 0, 8, 1), a.id)})
	for _, id := range []roster.SensorID{far, next, roster.MaxSensors - 1} {
		if d := a.EvidenceFor(roster.Slot{Sensor: id}); d != nil {
			t.Errorf("sensor %d: %+v", id, d)
		}
	}
}

func TestACheckpointSavesOnlyWhatHasChanged(t *testing.T) {
	a := newAccount(t)
	a.enter(reading(a.id, 0, 2, 1), reading(a.id+1, 0, 2, 1), reading(a.id, 1, 2, 1))
	unsaved := a.Unsaved()
	a.Checkpoint(a.now)
	if unsaved != 2 || a.Unsaved() != 0 {
		t.Errorf("%d pages unsaved, and then %d", unsaved, a.Unsaved())
	}
	a.disk.Write(disk.Change{Key: []byte{0}, End: []byte{255}})
	a.Checkpoint(a.now)
	a.disk.Scan([]byte{0}, []byte{255}, func(key, _ []byte) bool {
		t.Errorf("%q was written again", key)
		return true
	})
}

// Whichever entry is lost or spoilt, the readings are not passed over in silence.
func TestADamagedLedgerIsNeverAnsweredFrom(t *testing.T) {
	for _, age := range []time.Duration{0, 2 * ledger.Recent} {
		a := newAccount(t)
		a.enter(reading(a.id, 0, 2, 1))
		a.Checkpoint(a.now)
		a.enter(reading(a.id, 1, 3, 1), reading(a.id, 2, 3, 1))
		a.Checkpoint(a.now)
		a.now = a.now.Add(age)
		whole := a.disk.Copy(0)
		var saved [][]byte
		whole.Scan([]byte{0}, []byte{255}, func(key, _ []byte) bool {
			saved = append(saved, slices.Clone(key))
			return true
		})
		for _, key := range saved {
			for _, change := range []disk.Change{{Key: key, End: append(slices.Clone(key), 0)}, {Key: key, Value: []byte{0xff}}} {
				a.disk = whole.Copy(0)
				a.disk.Write(change)
				func() {
					opened := false
					defer func() {
						if recover() != nil && opened && age == 0 {
							t.Errorf("the loss of the recent %q showed only in a query", key)
						}
					}()
					if opened = a.open() == nil; opened && len(a.about(a.id, 2).Readings)+len(a.about(a.id, 3).Readings) != 3 {
						t.Errorf("it answers without %q", key)
					}
				}()
			}
		}
	}
}

func TestSparesAndPositionsAreDescribed(t *testing.T) {
	a := newAccount(t)
	a.Obey(ledger.Order{Sensor: a.spare + 1, Verb: ledger.Enroll})
	a.Obey(ledger.Order{Sensor: a.spare, Verb: ledger.Enroll})
	a.Obey(ledger.Order{Sensor: a.id + 1, Verb: ledger.Enroll})
	a.Obey(ledger.Order{Sensor: a.id + 2, Verb: ledger.Retire})
	a.enter(reading(a.id, 9, 2, 1), a.digest(reading(a.id+1, 9, 3, 1), a.id))
	all := a.Sensors(2, a.plan.TimeOf(roster.Slot{Sensor: a.id, Period: 10}))
	got := fmt.Sprint(all[0].State, " ", all[2].State, " ", all[50].State, " ", all[52].State, " ", all[0].Y/a.plan.Width*256, all[1].Y/a.plan.Width)
	if want := "silent retired silent spare 64.5 0.5"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	a.Obey(ledger.Order{Sensor: a.spare + 2, Verb: ledger.Retire})
	if got := a.EnrolledSpares(2); !slices.Equal(got, []roster.SensorID{a.spare, a.spare + 1}) {
		t.Errorf("enrolled spares: %v", got)
	}
	unheard := func(s int) bool {
		return slices.ContainsFunc(a.SilentIn(s, a.plan.TimeOf(roster.Slot{Sensor: a.id + 3})), func(x api.Sensor) bool { return x.Sensor == int(a.id+3) })
	}
	if !unheard(2) || unheard(3) {
		t.Error("a sensor that was never heard is silent at home, from its first slot")
	}
}

func TestOnlyASlotInsideARetirementVoidsIt(t *testing.T) {
	a := newAccount(t)
	a.Obey(ledger.Order{Sensor: a.id, Verb: ledger.Retire, At: 1, First: 3})
	a.Obey(ledger.Order{Sensor: a.id, Verb: ledger.Enroll, At: 2, First: 6})
	for p, want := range []int{0, 0, 0, 1, 1, 1, 0} {
		r := reading(a.id, roster.Period(p), 2, 1)
		if got := a.Voids([]ledger.Verified{r, r}); len(got) != want {
			t.Errorf("a reading of period %d: %v", p, got)
		}
	}
}

func TestRetiringASensorWhoseClockIsAheadStands(t *testing.T) {
	for verb, want := range map[ledger.Verb]roster.Period{ledger.Retire: 11, ledger.Enroll: 10} {
		a := newAccount(t)
		a.enter(reading(a.id, 10, 2, 1))
		now := a.plan.TimeOf(roster.Slot{Sensor: a.id, Period: 10}) - 1
		if o := a.NewOrder(now, now, a.id, verb); o.First != want {
			t.Errorf("%+v, want it from period %d", o, want)
		}
	}
}

func TestSilenceUnderTheRulesOfVersion1(t *testing.T) {
	at := func(a *account, p roster.Period) roster.Time {
		return a.plan.TimeOf(roster.Slot{Sensor: a.id, Period: p})
	}
	for name, tc := range map[string]struct {
		heard     map[roster.Period]int
		orders    func(*account) []ledger.OrderV1
		subregion int
		want      string
	}{
		"no further than the next subregion": {map[roster.Period]int{0: 1}, nil, 3, "[]"},
		"never heard":                        {nil, nil, 3, "[0-9]"},
		"further once it is heard again":     {map[roster.Period]int{0: 1, 9: 3}, nil, 3, "[2-8]"},
		"retiring excuses the whole silence": {map[roster.Period]int{2: 2}, func(a *account) []ledger.OrderV1 {
			return []ledger.OrderV1{{Sensor: a.id, At: at(a, 7), Retire: true, Heard: 2}}
		}, 2, "[0-1]"},
		"and no later one": {map[roster.Period]int{0: 2, 5: 2}, func(a *account) []ledger.OrderV1 {
			return []ledger.OrderV1{{Sensor: a.id, At: at(a, 3), Retire: true, Heard: 0}}
		}, 2, "[6-9]"},
		"until an enrolment": {map[roster.Period]int{0: 2}, func(a *account) []ledger.OrderV1 {
			return []ledger.OrderV1{{Sensor: a.id, At: at(a, 3), Retire: true, Heard: 0}, {Sensor: a.id, At: at(a, 6)}}
		}, 2, "[7-9]"},
	} {
		a := newAccount(t)
		for p, s := range tc.heard {
			a.enter(reading(a.id, p, s, 1))
		}
		orders := []ledger.OrderV1{{Sensor: a.spare, At: a.plan.TimeOf(roster.Slot{Sensor: a.spare, Period: 4})}}
		if tc.orders != nil {
			orders = append(orders, tc.orders(a)...)
		}
		oldrules.Version1(a.Ledger, a.plan, orders)
		if got := a.silent(a.id, tc.subregion); got != tc.want || a.silent(a.spare, 2) != "[5-9]" || a.silent(a.spare+1, 2) != "[]" {
			t.Errorf("%s: got %s, want %s; the spares %s and %s", name, got, tc.want, a.silent(a.spare, 2), a.silent(a.spare+1, 2))
		}
	}
}
