package detect

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"gonum.org/v1/gonum/stat/combin"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// The bound rests on this: however many are lost, the bet on their split is no better than fair.
func TestTheBetOnACellIsFair(t *testing.T) {
	const targets, controls = 5, 12
	for lost := range targets + controls + 1 {
		for _, odds := range []float64{1.5, 4, 200} {
			var total, mean float64
			for k := max(0, lost-controls); k <= min(lost, targets); k++ {
				a, b := sample{targets, k}, sample{controls, lost - k}
				chance := float64(combin.Binomial(targets, k)*combin.Binomial(controls, lost-k)) / float64(combin.Binomial(targets+controls, lost))
				total += math.Exp(-surprise(a, b, odds))
				mean += chance * math.Exp(surprise(a, b, 1+leeway)-surprise(a, b, odds))
			}
			if math.Abs(total-1) > 1e-9 || mean > 1+1e-9 {
				t.Errorf("%d lost, odds %v: the chances sum to %v, and the bet returns %v", lost, odds, total, mean)
			}
		}
	}
}

// The weather here is far wilder than any estimate could follow, and the
// allowance is high enough for false alarms to be counted.
func TestComparisonsKeepToTheirAllowanceInAnyWeather(t *testing.T) {
	const rounds, allowed = 20_000, 100
	income := allowance(allowed / (rounds*cellTime + saveFor).Seconds())
	random := rand.New(rand.NewPCG(1, 2))
	plan := newLevee(t, 0).plan
	var c census
	var cs comparisons
	alarms := 0
	for n := range rounds {
		from := roster.Time(0).Add(time.Hour + time.Duration(n)*cellTime)
		loss, flood := math.Pow(random.Float64(), 30), 0.05+0.4*float64(n/500%2)
		for range 50 {
			s := sending{at: from, from: position{x: uint8(random.Uint32())}, lost: random.Float64() < loss}
			if random.Float64() < flood {
				s.class = alarming
			}
			c.add(s, 1)
		}
		cs[0].play(contrasts[0].round(plan, &c, from), income)
		if wealth, _, _ := cs.best(); wealth >= 1 {
			alarms++
			cs.dismiss(roster.Never)
		}
	}
	if alarms == 0 || alarms > allowed {
		t.Errorf("%d false alarms; want some, and at most %d", alarms, allowed)
	}
}

// dropEverywhere has every relay drop a share of the alarming readings.
func (l *levee) dropEverywhere(share float64) {
	l.drops = func(_ roster.SensorID, r *report.Report) bool {
		return r.Alarming(l.plan) && l.random.Float64() < share
	}
}

func TestAnyNumberOfRelaysIsNoticedInAFlood(t *testing.T) {
	l := newLevee(t, 20)
	l.loss, l.alarming = 0.005, 0.5
	l.run(5 * time.Minute)
	l.dropEverywhere(0.15)
	l.run(3 * time.Minute)
	alarms := l.alarms()
	if len(alarms) == 0 || l.droppedAtAlarm > 25 || !strings.HasPrefix(alarms[0].Reason, "Something is dropping") {
		t.Errorf("after %d drops: %+v", l.droppedAtAlarm, alarms)
	}
}

func TestSensorsThatFeignWeatherDoNotHideAnAttack(t *testing.T) {
	l := newLevee(t, 21)
	l.loss, l.alarming = 0.005, 0.5
	l.edit = func(r *report.Report) {
		if r.Sensor%2 == 0 && r.Sensor < first+80 {
			r.Attempt = 1
		}
	}
	l.run(15 * time.Minute)
	l.wantQuiet(t)
	l.dropEverywhere(0.15)
	if l.run(3 * time.Minute); len(l.alarms()) == 0 {
		t.Errorf("no alarm after %d drops", l.dropped)
	}
}

func TestASensorThatLosesAllItsAlarmingReadingsRaisesNoAlarm(t *testing.T) {
	l := newLevee(t, 22)
	l.loss, l.alarming = 0.005, 0.01
	l.edit = func(r *report.Report) {
		if r.Sensor == first+1 {
			r.Value, r.Attempt = 900, 1
		}
	}
	l.run(30 * time.Minute)
	l.wantQuiet(t)
}

// sendCouriers adds three couriers to each alarming reading. The lost ones are
// known only by their own notes.
func (l *levee) sendCouriers(lost func(reading *report.Report) bool) {
	edit := l.edit
	l.edit = func(r *report.Report) {
		if edit != nil {
			edit(r)
		}
		for n := 0; n < 3 && r.Alarming(l.plan); n++ {
			id := first + roster.SensorID(l.random.IntN(180))
			for uint8(id*37)/16 != r.X/16 {
				id = first + roster.SensorID(l.random.IntN(180))
			}
			slot := roster.Slot{Sensor: id, Period: max(0, l.plan.LastDue(id, l.now.Add(-time.Second)))}
			eighth := uint8(max(0, min(7, 8*l.plan.TimeOf(r.Slot).Sub(l.plan.TimeOf(slot))/l.plan.Period)))
			if len(l.notes[id]) < report.MaxNotes {
				l.notes[id] = append(l.notes[id], report.Note{Slot: slot, Courier: true, Eighth: eighth, To: relay0 + roster.SensorID(l.random.IntN(20))})
			}
			if !lost(r) {
				asCourier := report.Report{Header: report.Header{Slot: slot, Subregion: watched, X: r.X}}
				l.detector.Report(l.now, watched, &asCourier, []report.Claim{r.Claim(l.plan)}, nil)
			}
		}
	}
}

func TestDroppedCouriersAreEvidence(t *testing.T) {
	l := newLevee(t, 23)
	l.loss = 0.01
	share := l.loss
	l.sendCouriers(func(*report.Report) bool { return l.random.Float64() < share })
	l.run(10 * time.Minute)
	l.wantQuiet(t)
	share = 0.2
	l.run(5 * time.Minute)
	if alarms := l.alarms(); len(alarms) == 0 || !strings.Contains(alarms[0].Reason, "couriers") {
		t.Errorf("got %+v", alarms)
	}
}

func TestEvidenceSurvivesRestarts(t *testing.T) {
	for name, attack := range map[string]func(*levee){
		"one relay":   func(l *levee) { l.capture(relay0) },
		"every relay": func(l *levee) { l.loss = 0.005; l.dropEverywhere(0.05) },
	} {
		t.Run(name, func(t *testing.T) {
			alarmsWith := func(keepsDisk bool) []Finding {
				l := newLevee(t, 24)
				attack(l)
				for range 30 {
					l.run(2 * time.Minute)
					if !keepsDisk {
						l.disk = newLevee(t, 0).disk
					}
					l.restart(t)
				}
				return l.alarms()
			}
			if alarms := alarmsWith(false); len(alarms) > 0 {
				t.Fatalf("two minutes are enough, so this shows nothing: %+v", alarms[0])
			}
			if len(alarmsWith(true)) == 0 {
				t.Error("restarts hide the attack")
			}
		})
	}
}

func TestAnAlarmAndItsSuspectsSurviveARestartButNotAClear(t *testing.T) {
	l := newLevee(t, 25)
	l.capture(relay0)
	l.run(30 * time.Minute)
	l.drops, l.findings = nil, nil
	l.restart(t)
	if l.run(10 * time.Second); !slices.Equal(l.named(), []string{"sensor 380"}) {
		t.Fatalf("after a restart: %+v", l.findings)
	}
	l.detector.Dismiss(watched, l.now)
	l.findings = nil
	l.restart(t)
	l.run(5 * time.Minute)
	l.wantQuiet(t)
}

func TestTwelveFramersAreNamedAndTheirVictimIsNot(t *testing.T) {
	l := newLevee(t, 26)
	l.frame(12)
	l.run(10 * time.Minute)
	if named := l.named(); len(named) == 0 || slices.Contains(named, "sensor 300") {
		t.Errorf("named %v", named)
	}
}

func TestManyFramersWhoEachLieSeldomDoNotGetAWorkingRelayNamed(t *testing.T) {
	l := newLevee(t, 27)
	l.loss, l.edit = 0.005, func(r *report.Report) {
		if framer := int(r.Sensor - first); framer%2 == 1 && framer < 32 && r.Period == roster.Period(20+framer/4) {
			r.Value, r.Attempt = 900, 1
			l.notes[r.Sensor] = append(l.notes[r.Sensor], report.Note{Slot: r.Slot, To: relay0})
		}
	}
	if l.run(25 * time.Minute); len(l.alarms()) == 0 || slices.Contains(l.named(), "sensor 380") {
		t.Errorf("%d alarms named %v", len(l.alarms()), l.named())
	}
}

// Each alarming reading brings loss to its own 100 m, as flood_report_loss does.
func TestWaterThatRaisesPressureAndLossTogetherRaisesNoAlarm(t *testing.T) {
	l := newLevee(t, 28)
	l.loss, l.alarming = 0, 0.02
	wet := map[roster.SensorID]bool{}
	var puddles [5]int
	l.edit = func(r *report.Report) {
		if puddle := &puddles[int(r.X)*len(puddles)/256]; r.Alarming(l.plan) && !wet[r.Sensor] {
			*puddle++
		} else if !r.Alarming(l.plan) && wet[r.Sensor] {
			*puddle--
		}
		wet[r.Sensor] = r.Alarming(l.plan)
	}
	l.drops = func(_ roster.SensorID, r *report.Report) bool {
		return l.random.Float64() < underWater*float64(puddles[int(r.X)*len(puddles)/256])/20
	}
	l.sendCouriers(func(r *report.Report) bool { return l.drops(0, r) })
	l.run(8 * time.Hour)
	l.wantQuiet(t)
}

func TestSensorsThatWalkIntoAFloodNextDoorRaiseNoAlarm(t *testing.T) {
	l := newLevee(t, 29)
	l.loss, l.alarming = 0.005, 0.01
	l.edit = func(r *report.Report) {
		if r.X > 224 && r.Sensor%2 == 1 && l.random.IntN(4) == 0 {
			r.Subregion, r.X, r.Value = watched+1, 0, 900
		}
	}
	l.drops = func(_ roster.SensorID, r *report.Report) bool {
		return r.Subregion != watched && l.random.IntN(3) == 0
	}
	l.deliver = func(r *report.Report) { l.detector.Report(l.now, r.Subregion, r, nil, nil) }
	l.run(time.Hour)
	l.wantQuiet(t)
}
