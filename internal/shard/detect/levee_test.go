package detect

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

const (
	watched = 1
	// The watched subregion's sensors are first to first+199. The last 20 relay.
	first  roster.SensorID = 200
	relay0                 = first + 180
)

// levee is a model of one subregion's logs. Each reading goes through one of
// 20 relays, and is resent through another until it arrives.
type levee struct {
	plan     *roster.Plan
	detector *Detector
	disk     *disk.Memory
	random   *rand.Rand
	now      roster.Time
	notes    map[roster.SensorID][]report.Note

	loss, alarming float64
	unwell         bool
	// twoHops puts one of 40 other sensors between each origin and its relay.
	twoHops bool
	// drops says whether a relay drops a sending, edit changes a report before it
	// is sent, and deliver takes each sending that arrives.
	drops   func(relay roster.SensorID, r *report.Report) bool
	edit    func(r *report.Report)
	deliver func(r *report.Report)
	// delay says how long a sending is on its way. The sensor resends one that takes longer than patience.
	delay func(relay roster.SensorID, r *report.Report) time.Duration
	// underWay is the sendings that will arrive.
	underWay []arrival

	dropped  int
	findings []Finding
	// droppedAtAlarm is dropped at the first finding that was not Over.
	droppedAtAlarm int
	// excused is set once Detector.Excused has held.
	excused bool
}

type arrival struct {
	report.Report
	at roster.Time
}

const patience = 700 * time.Millisecond

func newLevee(t testing.TB, seed uint64) *levee {
	plan, err := roster.NewPlan(roster.DefaultConfig(roster.TimeOf(time.Unix(1_800_000_000, 0)), 3))
	if err != nil {
		t.Fatal(err)
	}
	l := &levee{
		plan: plan, disk: disk.NewMemory(), random: rand.New(rand.NewPCG(seed, 0)),
		now: plan.Start, notes: map[roster.SensorID][]report.Note{}, loss: 0.12, alarming: 0.1,
	}
	l.deliver = func(r *report.Report) { l.detector.Report(l.now, watched, r, nil, nil) }
	l.restart(t)
	return l
}

// restart replaces the detector with one that has only the disk.
func (l *levee) restart(t testing.TB) {
	var err error
	if l.detector, err = Open(l.plan, roster.Span{First: watched, Last: watched}, l.disk, FalseAlarmsADay); err != nil {
		t.Fatal(err)
	}
}

func (l *levee) run(d time.Duration) {
	for end := l.now.Add(d); l.now < end; {
		l.now = l.now.Add(time.Second)
		for id := first; id < first+200; id++ {
			if period := l.plan.LastDue(id, l.now); period != l.plan.LastDue(id, l.now.Add(-time.Second)) {
				l.measure(roster.Slot{Sensor: id, Period: period})
			}
		}
		l.arrive()
		for _, f := range l.detector.Findings(l.now, func(int) bool { return !l.unwell }) {
			if !f.Over && len(l.alarms()) == 0 {
				l.droppedAtAlarm = l.dropped
			}
			l.findings = append(l.findings, f)
		}
		l.excused = l.excused || l.detector.Excused(watched)
	}
}

// arrive logs the sendings that are due, in the order of their arrival.
func (l *levee) arrive() {
	slices.SortStableFunc(l.underWay, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	for len(l.underWay) > 0 && l.underWay[0].at <= l.now {
		r := l.underWay[0].Report
		l.underWay = l.underWay[1:]
		l.deliver(&r)
	}
}

func (l *levee) measure(slot roster.Slot) {
	r := report.Report{Header: report.Header{Slot: slot, Subregion: watched, X: uint8(slot.Sensor * 37), HasReading: true, Value: 500}}
	if l.plan.Kind(slot.Sensor) == roster.Pressure && l.random.Float64() < l.alarming {
		r.Value = 900
	}
	r.Trail.Notes, l.notes[slot.Sensor] = l.notes[slot.Sensor], nil
	if l.edit != nil {
		l.edit(&r)
	}
	for ; r.Attempt < 20; r.Attempt++ {
		relay := relay0 + roster.SensorID(l.random.IntN(20))
		if r.Alarming(l.plan) && relay != r.Sensor && r.Attempt < report.MaxNotes {
			from := r.Sensor
			if l.twoHops {
				from = first + 100 + 2*roster.SensorID(l.random.IntN(40))
				l.notes[r.Sensor] = append(l.notes[r.Sensor], report.Note{Slot: slot, Attempt: r.Attempt, To: from})
			}
			l.notes[from] = append(l.notes[from], report.Note{Slot: slot, Attempt: r.Attempt, To: relay})
		}
		if l.drops != nil && l.drops(relay, &r) {
			l.dropped++
		} else if l.random.Float64() >= l.loss {
			var delay time.Duration
			if l.delay != nil {
				delay = l.delay(relay, &r)
			}
			l.underWay = append(l.underWay, arrival{r, l.plan.TimeOf(r.Slot).Add(delay)})
			if delay <= patience {
				return
			}
		}
	}
}

// alarms returns the findings that opened or updated an alarm.
func (l *levee) alarms() (open []Finding) {
	for _, f := range l.findings {
		if !f.Over {
			open = append(open, f)
		}
	}
	return open
}

// named returns every node that an alarm has named, in order.
func (l *levee) named() (all []string) {
	for _, f := range l.findings {
		all = append(all, message.Texts(f.Suspects)...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (l *levee) wantQuiet(t *testing.T) {
	t.Helper()
	if alarms := l.alarms(); len(alarms) > 0 {
		t.Fatalf("false alarm: %+v", alarms[0])
	}
}
