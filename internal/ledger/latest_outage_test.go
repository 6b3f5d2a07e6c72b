package ledger_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/latest"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// outage is four subregions whose sensors walk at 1 m/s. From period outageBegins on, only their alarming digests are carried out.
type outage struct {
	field
	t    *testing.T
	disk disk.Disk
}

const outageBegins = 10

// outageOf calls after at the end of each period, with the number of the next.
// Where the mean is NaN a sensor is not heard. Where it is infinite, the sensor drowns for good.
func outageOf(t *testing.T, periods roster.Period, mean func(metres float64, p roster.Period) float64, after func(*outage, roster.Period)) *outage {
	o := &outage{t: t, disk: disk.NewMemory()}
	o.plan, _ = roster.NewPlan(roster.DefaultConfig(1e15, 4))
	o.open(0)
	random, at := rand.New(rand.NewPCG(4, 4)), make([]float64, o.plan.Enrolled())
	drowned := map[roster.SensorID]bool{}
	for p := range periods {
		for id := roster.SensorID(1); int(id) < len(at); id += 2 {
			at[id] += 30 * float64(2*random.IntN(2)-1)
			s, x := int(id/200), math.Mod(2.5*float64(id)+at[id]+5000, 500)
			value := mean(500*float64(s)+x, p) + 13*random.NormFloat64()
			if drowned[id] = drowned[id] || math.IsInf(value, 0); drowned[id] || math.IsNaN(value) {
				continue
			}
			r := reading(id, p, s, roster.ValueOf(value))
			if r.X = uint8(x / 500 * 256); p < outageBegins {
				o.Enter([]ledger.Verified{r})
			} else if value > 80.1 {
				o.EnterCarried([]report.Digest{o.DigestOf(r.Claim(o.plan))})
			}
		}
		after(o, p+1)
	}
	return o
}

func (o *outage) open(p roster.Period) {
	var err error
	if o.Ledger, err = ledger.Open(o.plan.PeriodStart(p), o.plan, o.disk, keys.Authority{}, roster.Span{Last: 3}); err != nil {
		o.t.Fatal(err)
	}
}

func (o *outage) before(p roster.Period, byPlace bool) *api.Latest {
	q := latestAt(o.plan, o.plan.PeriodStart(p)-1e6, api.Span(0, 3), query.Latest{ByPlace: byPlace})
	q.Kind = roster.Pressure
	return latestOf(o.t, o.plan, q, o.Ledger)
}

func TestAnOutageMakesNoCalmPlaceTheWorst(t *testing.T) {
	boilAndFlood := func(metres float64, _ roster.Period) float64 {
		return 50 + when(math.Abs(metres-730) < 20, 60) + when(metres >= 1500, 30)
	}
	outageOf(t, 150, boilAndFlood, func(o *outage, p roster.Period) {
		if p < outageBegins {
			return
		}
		places := o.before(p, true).Places
		for _, place := range places {
			if place.PlaceUnknown && place.Subregion%2 == 0 {
				t.Fatalf("before period %d, calm subregion %d has high ground", p, place.Subregion)
			}
		}
		places = slices.DeleteFunc(places, func(p api.Place) bool { return p.PlaceUnknown && p.Subregion == 1 })
		if places[0].PlaceUnknown || !places[0].KM.Contains(0.73) || places[0].KM.To-places[0].KM.From > 0.08 || places[1].Subregion != 3 {
			t.Fatalf("before period %d, the worst places are %+v", p, places[:2])
		}
		for _, place := range places {
			for _, mean := range []*float64{place.Mean, place.SilentMean} {
				if place.Subregion%2 == 0 && mean != nil && *mean > 58 {
					t.Fatalf("before period %d, calm subregion %d has a mean of %v", p, place.Subregion, *mean)
				}
			}
		}
	})
}

// Sensors of the calm lengths beside a boil walk into it, and their bands get out.
func TestABandIsNotCreditedToWhereItsSensorWasLastLocated(t *testing.T) {
	inBoil := func(metres float64) bool { return math.Abs(metres-730) < 40 }
	outageOf(t, outageBegins+30, func(metres float64, _ roster.Period) float64 { return 50 + when(inBoil(metres), 70) }, func(o *outage, p roster.Period) {
		if p <= outageBegins+1 { // until then, some still report from before it
			return
		}
		l, unknown := o.before(p, true), 0
		for _, place := range l.Places {
			calm := !place.KM.Contains(0.73)
			switch {
			case place.PlaceUnknown:
				if unknown++; place.Subregion != 1 || place.Mean == nil || math.Abs(*place.Mean-120) > 15 {
					t.Fatalf("before period %d, this is said to be high ground: %+v", p, place)
				}
			case place.Census.Over > 0 || place.Mean != nil || place.SilentTime >= o.plan.PeriodStart(outageBegins).Stamp() || calm && *place.SilentMean > 60:
				t.Fatalf("before period %d, a place that nothing has located since the outage began is last at %v: %+v", p, *place.SilentMean, place)
			}
		}
		bySensor := o.before(p, false)
		if unknown != 1 || l.Census != bySensor.Census || l.Census.Over < 5 || l.Census.Unlocated > 0 {
			t.Fatalf("before period %d, there are %d unknown places, and %+v", p, unknown, l.Census)
		}
		for _, r := range slices.Concat(bySensor.Sensors, bySensor.Silent) {
			if (r.KM == nil) != (r.Band != nil) || r.Band != nil && r.Delivered == nil {
				t.Fatalf("before period %d, it lists %+v", p, r)
			}
		}
	})
}

func TestAPlaceThatDrownsInAnOutageKeepsItsRankForGood(t *testing.T) {
	const floods, week = 20, 7 * 2880
	for _, lasts := range []roster.Period{1, 8} {
		live := map[roster.Period][]*api.Latest{}
		o := outageOf(t, 32, func(metres float64, p roster.Period) float64 {
			return 50 + when(metres >= 1500 && p >= floods, 90+when(p >= floods+lasts, math.NaN()))
		}, func(o *outage, p roster.Period) { live[p] = []*api.Latest{o.before(p, true), o.before(p, false)} })
		o.Checkpoint(o.plan.PeriodStart(week))
		o.open(week)
		if worst := o.before(week, true).Places[0]; worst.Subregion != 3 || math.Abs(*worst.SilentMean-140) > 5 {
			t.Errorf("a week after a flood of %d periods, the worst is subregion %d, last at %v", lasts, worst.Subregion, *worst.SilentMean)
		}
		for _, s := range o.Sensors(3, o.plan.PeriodStart(week)) {
			if s.LastHeard != nil && *s.LastHeard < o.plan.PeriodStart(floods).Stamp() {
				t.Fatalf("sensor %d was last heard before the flood", s.Sensor)
			}
		}
		for p, then := range live {
			if !reflect.DeepEqual(o.before(p, true).Places, then[0].Places) || !reflect.DeepEqual(o.before(p, false).Silent, then[1].Silent) {
				t.Errorf("asked afterwards about the start of period %d, it says otherwise than at the time", p)
			}
		}
	}
}

func (f field) places(t *testing.T, lag time.Duration) []api.Place {
	q := latestAt(f.plan, f.plan.Start.Add(20*time.Minute-time.Millisecond), []int{0}, query.Latest{ByPlace: true})
	q.Kind, q.Watermark = roster.Pressure, q.To.Add(-lag)
	q.From = q.Watermark.Add(-time.Minute)
	return latestOf(t, f.plan, q, f.Ledger).Places
}

func TestDeadSensorsOldValuesHideNoNewBoil(t *testing.T) {
	f := fieldOf(t, 30*time.Second, func(sensor int, minute float64) float64 {
		scatter := float64(sensor*7%11)*4 - 20
		return 50 + scatter + when(minute > 5 && sensor%3 != 0, math.NaN()) + when(minute > 10 && sensor >= 39 && sensor <= 51, 60)
	})
	if p := f.places(t, 0)[0]; p.KM.To-p.KM.From > 0.07 || p.Mean == nil || *p.Mean < 95 {
		t.Errorf("the worst place is km %v, with %+v", p.KM, p.Census)
	}
}

func TestALongLagMakesNoTrendOld(t *testing.T) {
	f := fieldOf(t, 30*time.Second, func(_ int, minute float64) float64 { return 50 + 20*max(0, minute-18) })
	if p := f.places(t, 3*time.Minute)[0]; p.Direction != api.Rising {
		t.Errorf("two minutes into a flood it is %s", p.Direction)
	}
}

func TestAnUnavailablePlaceIsNotCalledFalling(t *testing.T) {
	f := fieldOf(t, 30*time.Second, func(_ int, minute float64) float64 { return 120 - 33*max(0, minute-18) })
	q := latestAt(f.plan, f.plan.Start.Add(20*time.Minute-time.Millisecond), []int{0}, query.Latest{ByPlace: true})
	q.Kind = roster.Pressure
	for label, want := range map[api.Label]api.Direction{api.GapsExplained: api.Falling, api.Unavailable: api.Unclear} {
		a := q.EmptyAnswer()
		a.Subregions = []api.Part{{Label: label}}
		_ = f.AppendLatest(a, q, carryOn)
		if l, err := latest.Merge(f.plan, &q, a); err != nil || l.Places[0].Direction != want {
			t.Errorf("%s: %+v, %v", label, l, err)
		}
	}
}

func TestTheFirstBandsAfterAnOutageDoNotEndABoil(t *testing.T) {
	const ends = outageBegins + 6
	o := outageOf(t, ends, func(metres float64, _ roster.Period) float64 { return 50 + when(math.Abs(metres-730) < 20, 60) }, func(*outage, roster.Period) {})
	for id := roster.SensorID(201); id < 400; id += 2 {
		witness := ledger.Verified{Report: &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: 200, Period: ends}, Subregion: 1}}}
		witness.Witnessed = []report.Claim{reading(id, ends, 1, 500).Claim(o.plan)}
		o.Enter([]ledger.Verified{witness})
	}
	if p := o.before(ends+1, true).Places[0]; p.PlaceUnknown || !p.KM.Contains(0.73) || p.Mean != nil || *p.SilentMean < 95 {
		t.Errorf("the worst place is %+v", p)
	}
}

func TestABoilThatBeginsInAnOutageRanksAboveDampGround(t *testing.T) {
	const begins = outageBegins + 2
	outageOf(t, 40, func(metres float64, p roster.Period) float64 {
		return 50 + when(p >= begins && math.Abs(metres-730) < 20, 70) + when(metres >= 1500, 14)
	}, func(o *outage, p roster.Period) {
		if p <= begins+1 {
			return
		}
		if worst := o.before(p, true).Places[0]; worst.Subregion != 1 || !worst.PlaceUnknown || worst.Mean == nil || *worst.Mean < 100 {
			t.Errorf("before period %d, the worst place is %+v", p, worst)
		}
	})
}

func TestABoilThatBeginsAndFallsSilentInAnOutageKeepsItsRank(t *testing.T) {
	const ends = outageBegins + 3
	o := outageOf(t, ends, func(metres float64, p roster.Period) float64 {
		return 50 + when(p >= outageBegins && math.Abs(metres-730) < 15, 70) + when(metres >= 1500, 14)
	}, func(*outage, roster.Period) {})
	if worst := o.before(ends, true).Places[0]; worst.Subregion != 1 {
		t.Fatalf("while its bands get out, the worst place is %+v", worst)
	}
	if worst := o.before(ends+10, true).Places[0]; worst.Subregion != 1 || *worst.SilentMean < 100 {
		t.Errorf("once they have stopped, the worst place is %+v", worst)
	}
}

const boilBegins, boilDrowns = outageBegins + 60, outageBegins + 70

// seepAndBoil has both in subregion 1, and a flood that lies between their heights in subregion 3.
func seepAndBoil(seepLength float64) func(metres float64, p roster.Period) float64 {
	return func(metres float64, p roster.Period) float64 {
		if p >= boilBegins && math.Abs(metres-900) < 20 {
			return 150 + when(p >= boilDrowns, math.NaN())
		}
		return 50 + when(metres >= 500 && metres < 500+seepLength, 35) + when(metres >= 1500, 55)
	}
}

func TestASeepHidesNoBoilThatBeginsInAnOutage(t *testing.T) {
	for length, periods := range map[float64]roster.Period{60: boilDrowns + 2, 200: boilDrowns + 2, 500: boilDrowns} {
		outageOf(t, periods, seepAndBoil(length), func(o *outage, p roster.Period) {
			worst := o.before(p, true).Places[0]
			if p <= boilBegins && worst.Subregion != 3 || p > boilBegins && worst.Subregion != 1 {
				t.Errorf("with a seep of %v m, before period %d, the worst place is %+v", length, p, worst)
			}
		})
	}
}

func TestABoilThatDrownsInAnOutageKeepsItsRankAmidASeep(t *testing.T) {
	outageOf(t, boilDrowns+20, func(metres float64, p roster.Period) float64 {
		if p == boilDrowns && math.Abs(metres-900) < 50 {
			return math.Inf(1)
		}
		return seepAndBoil(500)(metres, p)
	}, func(o *outage, p roster.Period) {
		places := o.before(p, true).Places
		// The seep is so little over the limit that its bands seldom give a present mean.
		worst := places[0]
		boilIsPast := worst.SilentBoil && *worst.SilentMean >= 135 && (worst.Mean == nil || *worst.Mean <= 100)
		if p > boilDrowns+1 && (worst.Subregion != 1 || !worst.PlaceUnknown || !boilIsPast) {
			t.Errorf("before period %d, the worst place is %+v", p, worst)
		}
		for _, place := range places {
			if place.SilentBoil && (place.Subregion != 1 || p <= boilDrowns) {
				t.Errorf("before period %d, no boil has fallen silent in %+v", p, place)
			}
		}
	})
}

// Of a short boil, fewer than three sensors are heard at times.
func TestABoilThatIsStillHeardIsNotCalledSilent(t *testing.T) {
	const begins = outageBegins + 10
	inBoil := map[roster.Period]int{}
	outageOf(t, begins+40, func(metres float64, p roster.Period) float64 {
		switch {
		case p >= begins && math.Abs(metres-900) < 20:
			if inBoil[p]++; p >= begins+4 && p%4 > 1 && inBoil[p] > 1 {
				return math.NaN()
			}
			return 200
		case p >= begins+4 && p%4 > 1 && math.Abs(metres-900) < 80: // so those that walk out keep their last words
			return math.NaN()
		}
		return 50 + when(metres >= 500 && metres < 1000, 50) + when(metres >= 1500, 65)
	}, func(o *outage, p roster.Period) {
		worst := o.before(p, true).Places[0]
		boil := worst.Mean
		// Only after two periods with one sensor heard may the boil's figure be its last one.
		if p > begins+4 && p%4 == 0 {
			boil = cmp.Or(worst.SilentMean, worst.Mean)
		}
		if p > begins+1 && (worst.Subregion != 1 || worst.SilentBoil || boil == nil || *boil < 135) {
			t.Errorf("before period %d, the worst place is %+v", p, worst)
		}
	})
}

func TestKnownIssueAnUnheardBoilWhoseSensorsWalkOutRanksAsTheSeepAllAroundIt(t *testing.T) {
	o := outageOf(t, boilDrowns+2, seepAndBoil(500), func(*outage, roster.Period) {})
	known.IssueIf(t, o.before(boilDrowns+2, true).Places[0].Subregion != 1, "a lower flood ranks above it")
}

// timesFirst returns in how many of 40 periods a boil of 40 m ranks first. It begins in an outage, in ground of some height, beside a rival.
func timesFirst(t *testing.T, ground, boil, rival float64) (first int) {
	const begins, shows = outageBegins + 20, outageBegins + 28
	outageOf(t, shows+40, func(metres float64, p roster.Period) float64 {
		if p >= begins && math.Abs(metres-730) < 20 {
			return boil
		}
		return []float64{50, ground, 50, rival}[int(metres/500)]
	}, func(o *outage, p roster.Period) {
		if p > shows && o.before(p, true).Places[0].Subregion == 1 {
			first++
		}
	})
	return first
}

func TestALowBoilInAnOutageShowsInTheBandsOfSeveralPeriods(t *testing.T) {
	if first := timesFirst(t, 50, 100, 64); first < 40 {
		t.Errorf("a boil of 100 kPa ranks above damp ground in %d of 40 periods", first)
	}
	if first := timesFirst(t, 72, 72, 80); first > 0 {
		t.Errorf("ground of 72 kPa ranks above some of 80 in %d of 40 periods", first)
	}
}

func TestKnownIssueABoilJustOverTheLimitGetsNoRankInAnOutage(t *testing.T) {
	known.IssueIf(t, timesFirst(t, 50, 85, 64) < 20, "damp ground mostly ranks above it")
}

func TestKnownIssueABoilJustOverAWideSeepGetsNoRankInAnOutage(t *testing.T) {
	known.IssueIf(t, timesFirst(t, 85, 110, 100) < 20, "a lower flood mostly ranks above it")
}

func TestAFloodIsNotLastAtTheMeanOfItsBandsAndOlderCalm(t *testing.T) {
	o := outageOf(t, outageBegins+1, func(metres float64, p roster.Period) float64 {
		return 50 + when(p == outageBegins && metres >= 1500, 90+when(int(metres/5)%3 != 0, math.NaN()))
	}, func(*outage, roster.Period) {})
	if last := *o.before(outageBegins+10, true).Places[0].SilentMean; math.Abs(last-140) > 8 {
		t.Errorf("a flood of 140 kPa, a third of whose bands got out, is last at %v", last)
	}
}
