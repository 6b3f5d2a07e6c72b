package detect

import (
	"math"
	"math/rand/v2"
	"testing"

	"gonum.org/v1/gonum/stat/combin"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// The bound rests on these two sums.
func TestEachBetIsFairAndThePriorsSumToOne(t *testing.T) {
	for habit := range habits {
		for _, chance := range []float32{leastChance, 0.12, 0.6, 1} {
			lost, arrived := &part{Chance: chance, Failed: true}, &part{Chance: chance}
			mean := float64(chance)*math.Exp(new(trial).evidence(lost, habit)) + float64(1-chance)*math.Exp(new(trial).evidence(arrived, habit))
			if math.Abs(mean-1) > 1e-6 {
				t.Errorf("habit %d, chance %v: the mean likelihood ratio is %v", habit, chance, mean)
			}
		}
	}
	s := search{sensors: 200, bar: -liarsPrice}
	var sensors, storage float64
	for habit := range habits {
		storage += math.Exp(-s.price([]transceiver.Addr{transceiver.OfStorage(0)}, habit))
		for size := 1; size <= maxTeam; size++ {
			sensors += float64(combin.Binomial(s.sensors-1, size-1)) * math.Exp(-s.price(make([]transceiver.Addr, size), habit))
		}
	}
	if math.Abs(sensors-1) > 1e-9 || math.Abs(storage-1) > 1e-9 {
		t.Errorf("the hypotheses that start at one part weigh %v for a sensor and %v for a storage node", sensors, storage)
	}
}

// Here honest nodes fail at exactly the rate allowed, and patience is low
// enough for false alarms to be counted.
func TestFalseAlarmsKeepToTheBound(t *testing.T) {
	const patience, parts, sensors = 20, 20_000, 20
	random := rand.New(rand.NewPCG(1, 2))
	var d trialWindow
	alarms := 0
	for n := range parts {
		p := part{Who: transceiver.Addr(random.IntN(sensors)), Accuser: transceiver.Addr(1000 + n), Chance: 0.12, Failed: random.Float64() < 0.12}
		p.LastHolder = p.Who
		d.add(&trial{At: roster.Time(n), Origin: p.Accuser, Bar: float32(math.Log(patience)), Parts: []part{p}})
		if len(d.trials) > 200 {
			d.trials = d.trials[1:]
		}
		if !p.Failed {
			continue
		}
		if _, found := judge(d.trials, sensors); found {
			alarms, d = alarms+1, trialWindow{}
		}
	}
	if alarms == 0 || alarms > parts/patience {
		t.Errorf("%d false alarms; want some, and at most %d", alarms, parts/patience)
	}
}
