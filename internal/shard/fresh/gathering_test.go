package fresh

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

const ms = time.Millisecond

// wideLoad is a minute of wide queries. Each takes sweep to have its replies.
type wideLoad struct {
	// perSecond come at random, whatever becomes of the others.
	perSecond float64
	// clients each ask again, after about pause, once they have their replies.
	clients      int
	pause, sweep time.Duration
	national     bool
}

type wideQuery struct {
	came, done steady.Time
	again      bool
}

// play returns how long each query was held, and how many sweeps they took.
func (l wideLoad) play() (waits []time.Duration, sweeps int) {
	var g Gathering[*wideQuery]
	var sweeping []*wideQuery
	random, coming := rand.New(rand.NewPCG(1, 2)), slices.Repeat([]steady.Time{steady.Start}, l.clients)
	for now := steady.Start; now < steady.Start.Add(time.Minute); now = now.Add(ms) {
		var leaving []*wideQuery
		come := func(again bool) {
			if q := (&wideQuery{came: now, again: again}); !g.Hold(now, roster.Time(now), q, l.national) {
				leaving = append(leaving, q)
			}
		}
		sweeping = slices.DeleteFunc(sweeping, func(q *wideQuery) bool {
			if q.done == now {
				if g.Done(); q.again {
					coming = append(coming, now.Add(l.pause+time.Duration(random.IntN(3))*ms))
				}
			}
			return q.done == now
		})
		coming = slices.DeleteFunc(coming, func(at steady.Time) bool {
			if at == now {
				come(true)
			}
			return at == now
		})
		if random.Float64() < l.perSecond/1000 {
			come(false)
		}
		if now >= g.Due() {
			leaving = append(leaving, g.Release()...)
		}
		for _, q := range leaving {
			q.done, sweeping, waits = now.Add(l.sweep), append(sweeping, q), append(waits, now.Sub(q.came))
		}
		sweeps += min(len(leaving), 1)
	}
	return waits, sweeps
}

func TestASteadyLoadOfWideQueriesSharesSweeps(t *testing.T) {
	waits, sweeps := wideLoad{perSecond: 30, sweep: 5 * ms}.play()
	if 2*sweeps > len(waits) || slices.Max(waits) > SweepEvery {
		t.Errorf("%d queries took %d sweeps, and one was held for %v", len(waits), sweeps, slices.Max(waits))
	}
}

func TestNationalQueriesTakeNoMoreSweepsHoweverManyTheyAre(t *testing.T) {
	_, few := wideLoad{perSecond: 30, sweep: 5 * ms, national: true}.play()
	waits, many := wideLoad{perSecond: 300, sweep: 5 * ms, national: true}.play()
	const beforeTheyGather = 300 * steadySpans * int(loadSpan/time.Second)
	if many-beforeTheyGather > few+few/4 || slices.Max(waits) > SweepEvery {
		t.Errorf("ten times as many took %d sweeps, and not %d. One was held for %v", many, few, slices.Max(waits))
	}
}

func TestWideQueriesAreNotHeldWhereThatWouldOnlySlowThem(t *testing.T) {
	for name, load := range map[string]wideLoad{
		"a few a second":           {perSecond: 2, sweep: 5 * ms},
		"one quick client":         {clients: 1, sweep: 5 * ms},
		"one client of long reads": {clients: 1, sweep: 5 * ms, pause: 40 * ms},
		"one client of slow nodes": {clients: 1, sweep: 50 * ms},
		"two quick clients":        {clients: 2, sweep: 5 * ms, pause: 10 * ms},
		"many clients":             {clients: 32, sweep: 10 * ms, pause: 100 * ms},
	} {
		if waits, _ := load.play(); slices.Max(waits) > 0 {
			t.Errorf("%s: one was held for %v", name, slices.Max(waits))
		}
	}
}

func TestAWideQueryAfterALoadHasEndedIsNotHeld(t *testing.T) {
	var g Gathering[int]
	now, held := steady.Start, false
	for ; now < steady.Start.Add(10*time.Second); now = now.Add(SweepEvery) {
		held = g.Hold(now, roster.Time(now), 0, false)
		g.Hold(now, roster.Time(now), 1, false)
		g.Release()
		g.Done()
		g.Done()
	}
	if now = now.Add(2 * loadSpan); !held || g.Hold(now, roster.Time(now), 2, false) {
		t.Errorf("under load it is held: %v; and afterwards until %v", held, g.Due())
	}
}
