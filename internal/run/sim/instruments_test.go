package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/run/sim"
)

// gaugeIn returns one that has owed a reading a minute since a time of the run, and has a limit of 5.
func gaugeIn(subregion int, name string, from time.Duration) api.Instrument {
	return api.Instrument{Name: name, Quantity: "level", Unit: "m", KM: new(0.2*float64(subregion) + 0.1), Subregion: subregion, Above: new(5.0),
		Interval: api.Duration(time.Minute), Delay: new(api.Duration(90 * time.Second)), From: sim.Start.Add(from).Stamp()}
}

func readingAt(at time.Duration, value float64) instrument.Reading {
	return instrument.Reading{Second: sim.Start.Add(at).Stamp().UTC().Unix(), Value: value}
}

// requireAlarms runs on to a time, and holds each replica's alarms of a kind against a sketch such as "closed asks".
func (s story) requireAlarms(at time.Duration, kind api.AlarmKind, want string) (last api.Alarm) {
	s.Helper()
	s.runUntil(at)
	for control := range s.Plan.Replicas {
		list := slices.DeleteFunc(s.AlarmsOf(control), func(a api.Alarm) bool { return a.Kind != kind })
		slices.SortFunc(list, func(a, b api.Alarm) int { return int(a.Opened - b.Opened) })
		var states []string
		for _, last = range list {
			switch {
			case last.Closed != nil:
				states = append(states, "closed")
			case last.Acknowledged != nil:
				states = append(states, "acknowledged")
			default:
				states = append(states, "asks")
			}
		}
		if got := strings.Join(states, " "); got != want {
			s.Fatalf("at %v, control %d has the %s alarms %q, and should have %q: %+v", at, control, kind, got, want, list)
		}
	}
	return last
}

func TestAnInstrumentAlarmsOnceForEachPassOfItsLimitAndForItsSilence(t *testing.T) {
	t.Parallel()
	s := tell(t, "faults: [{what: wipe, who: control 0, at: 13m, for: 5s}, {what: kill, who: control 1, at: 14m, for: 5s}]")
	river := gaugeIn(1, "river", -24*time.Hour)
	post := func(at time.Duration, readings ...instrument.Reading) {
		s.runUntil(at)
		s.Post(&river, readings, func(bool) {})
	}
	s.runUntil(30 * time.Second)
	s.DeclareInstruments([]api.Instrument{river})
	post(time.Minute, readingAt(-time.Hour, 9), readingAt(time.Minute, 1))
	s.requireAlarms(2*time.Minute, api.InstrumentLimit, "") // that flood was before its time

	for i, value := range []float64{5.5, 4.9, 5.1, 4.9} {
		at := time.Duration(2+i) * time.Minute
		post(at, readingAt(at, value))
		s.requireAlarms(at+3*time.Second, api.InstrumentLimit, "asks")
	}
	post(6*time.Minute, readingAt(6*time.Minute, 4))
	s.requireAlarms(6*time.Minute+5*time.Second, api.InstrumentLimit, "closed")

	s.requireAlarms(8*time.Minute+25*time.Second, api.InstrumentSilent, "")
	if a := s.requireAlarms(8*time.Minute+35*time.Second, api.InstrumentSilent, "asks"); !strings.Contains(a.Reason, "river has given no value since") || a.KM.From != *river.KM {
		t.Errorf("the alarm is %+v", a)
	}
	// The logger's next upload has a peak that is over.
	post(10*time.Minute, readingAt(7*time.Minute, 4), readingAt(8*time.Minute, 7.25), readingAt(9*time.Minute, 4), readingAt(10*time.Minute, 3))
	if a := s.requireAlarms(10*time.Minute+50*time.Second, api.InstrumentLimit, "closed asks"); !strings.Contains(a.Reason, "7.25 m") {
		t.Errorf("the alarm is %+v", a)
	}
	s.requireAlarms(11*time.Minute+10*time.Second, api.InstrumentSilent, "closed")
	// Processes that read those readings again raise nothing.
	s.requireAlarms(15*time.Minute, api.InstrumentLimit, "closed closed")

	post(15*time.Minute, readingAt(15*time.Minute, 6))
	s.requireAlarms(25*time.Minute, api.InstrumentLimit, "closed closed asks") // though it has been silent since
}

func TestAClearedLimitAlarmOpensAgainAtTheNextReadingBeyondIt(t *testing.T) {
	t.Parallel()
	// The last of fourteen is among those that share one cause.
	for _, count := range []int{2, 14} {
		s := tell(t, "")
		var list []api.Instrument
		for i := range count {
			list = append(list, gaugeIn(1, fmt.Sprintf("well-%02d", i), time.Minute))
		}
		s.runUntil(30 * time.Second)
		s.DeclareInstruments(list)
		s.runUntil(time.Minute)
		for i := range list {
			s.Post(&list[i], []instrument.Reading{readingAt(time.Minute, 5.1)}, func(bool) {})
		}
		s.ActOnAlarm(s.requireAlarms(80*time.Second, api.InstrumentLimit, "asks").ID, api.VerbClear)

		// Neither silence nor a repeat is news, so the alarm of a gauge that broke at a high reading can be cleared.
		last := &list[count-1]
		s.runUntil(2 * time.Minute)
		s.Post(last, []instrument.Reading{readingAt(time.Minute, 5.1)}, func(bool) {})
		s.requireAlarms(4*time.Minute, api.InstrumentLimit, "closed")

		s.Post(last, []instrument.Reading{readingAt(4*time.Minute, 9)}, func(bool) {})
		s.requireAlarms(4*time.Minute+3*time.Second, api.InstrumentLimit, "closed asks")
	}
}

func TestAThousandInstrumentsThatFallSilentMakeOneSmallAlarm(t *testing.T) {
	t.Parallel()
	s := tell(t, "")
	var list []api.Instrument
	for i := range 1000 {
		list = append(list, gaugeIn(1, fmt.Sprint("well-", i), time.Minute))
	}
	s.runUntil(30 * time.Second)
	s.DeclareInstruments(list)
	a := s.requireAlarms(3*time.Minute, api.InstrumentSilent, "asks")
	if !strings.Contains(a.Reason, "1000 instruments here are silent") || a.Version > 2*13 {
		t.Errorf("the alarm has %d records, and says %q", a.Version, a.Reason)
	}
	s.ActOnAlarm(a.ID, api.VerbAck)
	s.requireAlarms(4*time.Minute, api.InstrumentSilent, "acknowledged")
	for i := range list {
		s.Post(&list[i], []instrument.Reading{readingAt(4*time.Minute, 1)}, func(bool) {})
	}
	s.requireAlarms(4*time.Minute+15*time.Second, api.InstrumentSilent, "closed")
}

func TestAStandbyAnswersForSensorsBeforeItHasReadInstrumentsHistory(t *testing.T) {
	const lost, days = 10 * time.Minute, 3000
	// The other shard does not follow subregion 0, so all must come over the links.
	r := beginTakeover(t, 0, append(loseReplicas(0, "what: wipe, at: 10m"), "deployment.backhaul=cellular", "shard_size=5")...)
	river, posted := gaugeIn(0, "river", -days*24*time.Hour), 0
	r.runUntil(30 * time.Second)
	var postNext func(bool)
	postNext = func(bool) {
		var readings []instrument.Reading
		for ; posted < days*1440 && len(readings) < 2048; posted++ {
			readings = append(readings, readingAt(time.Duration(posted-days*1440)*time.Minute, float64(posted%400)/100))
		}
		if readings != nil {
			r.Post(&river, readings, postNext)
		}
	}
	postNext(true)
	r.runUntil(lost)
	shown := func() (count int) {
		table := instrument.Table{Disk: r.ControlDisk(r.Plan.Standbys()[0])}
		table.Scan(instrument.KeyOf(&river), 0, 1<<32, func(instrument.Reading) bool {
			count++
			return true
		})
		return count
	}
	r.await(lost+time.Minute, "five minutes are complete", r.answers(api.Span(0, 4), 5*time.Minute))
	if count := shown(); count > posted/2 {
		t.Errorf("the standby has %d of %d readings already, so the test shows nothing", count, posted)
	}
	r.await(lost+10*time.Minute, "the standby has every reading", func() bool { return shown() == days*1440 })
	r.keptEveryPromise()
}
