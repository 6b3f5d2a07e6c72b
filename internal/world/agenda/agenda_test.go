package agenda

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/levee/internal/proto/roster"
)

func TestQueueIsAStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var q Queue[int]
	var model []entry[int]
	for i := range 20000 {
		if len(model) == 0 || random.IntN(100) < 52 {
			at := roster.Time(random.IntN(50))
			q.Add(at, i)
			model = append(model, entry[int]{at: at, event: i})
			continue
		}
		slices.SortStableFunc(model, func(a, b entry[int]) int { return cmp.Compare(a.at, b.at) })
		if at, event := q.Pop(); at != model[0].at || event != model[0].event {
			t.Fatalf("popped %d at %d, want %d at %d", event, at, model[0].event, model[0].at)
		}
		model = model[1:]
	}
}

func TestAlarmsRingOnceAtTheLastSetting(t *testing.T) {
	const clocks = 8
	random := rand.New(rand.NewPCG(3, 4))
	alarms, wanted := NewAlarms(clocks), slices.Repeat([]roster.Time{roster.Never}, clocks)
	for now := range roster.Time(5000) {
		i, at := random.IntN(clocks), now+roster.Time(random.IntN(20))
		if random.IntN(10) == 0 {
			at = roster.Never
		}
		alarms.Set(i, at)
		wanted[i] = at
		for alarms.Due() <= now {
			if i, rings := alarms.Pop(); rings {
				if wanted[i] != now {
					t.Fatalf("clock %d rang at %d, but was set for %d", i, now, wanted[i])
				}
				wanted[i] = roster.Never
			}
		}
		if slices.Min(wanted) <= now {
			t.Fatalf("at %d a clock failed to ring: %v", now, wanted)
		}
	}
}
