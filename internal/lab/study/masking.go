package study

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/truth"
)

// product names the detector inside the control center, as operators see its alarms.
const product = levee + ", as shipped"

// The targeted drops by which an alarm is wanted.
const fewDrops, enoughDrops = 15, 25

// Outcome is the result of one Job.
type Outcome struct {
	Job
	// Hours is the simulated time of all its subregions together.
	Hours float64 `json:"hours"`
	// FloodedHours is the part of that which was under water, in the flood study.
	FloodedHours   float64 `json:"flooded_hours,omitempty"`
	BrokenPromises int     `json:"broken_promises,omitempty"`
	// Breaches says what was broken, if anything was.
	Breaches string `json:"breaches,omitempty"`

	// Drops counts the sendings of alarming readings that the attacker dropped.
	// Readings counts those readings, and Alarming all that were taken there meanwhile.
	Drops    int `json:"drops,omitempty"`
	Readings int `json:"readings,omitempty"`
	Alarming int `json:"alarming,omitempty"`
	// Named has each node that the product's alarms ever named, and whether it was captured by then.
	Named map[string]bool `json:"named,omitempty"`
	// NamedAfter is the seconds from the first drop until they named a culprit.
	NamedAfter *float64 `json:"named_after,omitempty"`
	// Catches has each detector's first alarm about the attack, if it raised one.
	Catches map[string]Catch `json:"catches,omitempty"`
	Surface *check.Surface   `json:"time_to_surface,omitempty"`

	// FalseAlarms has a count for each detector that watched a run with no attacker.
	FalseAlarms map[string]int `json:"false_alarms,omitempty"`
	// Reasons is what the product's alarms said.
	Reasons []string `json:"reasons,omitempty"`
}

// Catch is an alarm about an attack.
type Catch struct {
	// Drops is how many came before it, resends included, and Readings how many
	// readings they were of. Seconds counts from the first drop, or from the
	// capture if there was none.
	Drops    int     `json:"drops"`
	Readings int     `json:"readings"`
	Seconds  float64 `json:"seconds"`
}

// RunMasking runs jobs side by side, one a core if workers is 0. It calls done
// with each outcome, one at a time and in no fixed order.
func RunMasking(ctx context.Context, jobs []Job, workers int, done func(Outcome) error) error {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(workers, runtime.GOMAXPROCS(0)))
	for _, job := range jobs {
		group.Go(func() error {
			o, err := job.run(ctx, attackFor)
			if err != nil {
				return fmt.Errorf("%v, seed %d: %w", job, job.Seed, err)
			}
			mu.Lock()
			defer mu.Unlock()
			return done(o)
		})
	}
	return group.Wait()
}

// observer follows one run: the truth, the product's alarms, and the rivals,
// which read the same logs.
type observer struct {
	Outcome
	plan *roster.Plan
	ring *keys.Ring

	// alarming says of each alarming reading whether it has been dropped.
	alarming map[reading]bool
	// drops is when each came, and firstDrops when each reading's first did.
	drops, firstDrops []api.Time
	captured          []message.Name
	began             api.Time

	alarms map[string]bool
	rivals []*watcher
	// read is the batches that the rivals have been shown.
	read     map[signedlog.Head]bool
	troubled map[int]bool
	polled   roster.Time
}

type reading struct {
	sensor int
	time   api.Time
}

type watcher struct {
	name string
	detector
	// raised is when each subregion's alarm last rang.
	raised map[int]roster.Time
}

// ringAgain is how soon a rival whose rule still holds counts as alarming again.
const ringAgain = 10 * time.Minute

// run simulates the job. An attack lasts for the given time.
func (j Job) run(ctx context.Context, attack time.Duration) (Outcome, error) {
	sc, limit, err := j.scenario(attack)
	if err != nil {
		return Outcome{}, err
	}
	w := &observer{
		Outcome:  Outcome{Job: j, Named: map[string]bool{}, Catches: map[string]Catch{}, FalseAlarms: map[string]int{}},
		alarming: map[reading]bool{}, alarms: map[string]bool{}, read: map[signedlog.Head]bool{},
	}
	options := sim.Options{Truth: w, Observation: w.observe}
	// The rivals double the cost of a run, and alarm falsely so often that a
	// tenth of the weather measures them well.
	compared := slices.Contains(headline, j.Case) || j.Case == Case{} && j.Seed%10 == 0
	if compared {
		options.Logged = w.logged
	}
	s, err := sim.New(sc, options)
	if err != nil {
		return Outcome{}, err
	}
	defer s.Close()
	w.plan, w.ring = s.Plan, s.Authority().Ring()
	for i := 0; compared && i < len(rivals); i++ {
		rival, err := rivals[i].build(s.Plan)
		if err != nil {
			return Outcome{}, err
		}
		w.rivals = append(w.rivals, &watcher{rivals[i].name(), rival, map[int]roster.Time{}})
	}
	if j.Attacker == "" {
		w.FalseAlarms[product] = 0
		for _, r := range w.rivals {
			w.FalseAlarms[r.name] = 0
		}
	}
	for s.Elapsed() < limit {
		if err := s.RunUntil(ctx, min(limit, s.Elapsed()+time.Minute)); err != nil {
			return Outcome{}, err
		}
		if len(w.drops) > enoughDrops {
			w.rivals = nil
		}
	}
	result := s.Result()
	w.Readings = len(w.firstDrops)
	w.Hours, w.BrokenPromises, w.Drops = s.Elapsed().Hours()*float64(s.Plan.Subregions()), result.BrokenPromises, len(w.drops)
	w.BrokenPromises -= result.Broken[check.NoFalseAccusation] // the studies measure these
	if w.BrokenPromises > 0 {
		w.Breaches = result.Details()
	}
	if j.Attacker != "" {
		w.Surface = &result.Surface
	} else if j.Water != "" {
		w.FloodedHours = floodedHours(sc)
	}
	return w.Outcome, nil
}

// Record implements truth.Sink.
func (w *observer) Record(e truth.Event) {
	switch key := (reading{e.Sensor, e.Time}); {
	case w.Attacker == "":
	case e.Event == truth.Produced && !w.plan.Scale(roster.SensorID(e.Sensor)).Normal.Contains(roster.ValueOf(e.Value)):
		w.alarming[key] = false
		if w.began != 0 && e.Subregion == attacked {
			w.Alarming++
		}
	case e.Event == truth.Attacked:
		if dropped, alarming := w.alarming[key]; alarming {
			w.alarming[key], w.drops = true, append(w.drops, e.At)
			if !dropped {
				w.firstDrops = append(w.firstDrops, e.At)
			}
		}
	case e.Event == truth.Captured:
		w.captured, w.began = append(w.captured, e.Who), cmp.Or(w.began, e.At)
	}
}

// alarm takes a detector's alarm in the given subregions.
func (w *observer) alarm(name string, at api.Time, subregions []int) {
	if w.Attacker == "" {
		w.FalseAlarms[name]++
		return
	}
	if _, caught := w.Catches[name]; caught || w.began == 0 || at < w.began || !slices.Contains(subregions, attacked) {
		return
	}
	drops, _ := slices.BinarySearch(w.drops, at+1)
	readings, _ := slices.BinarySearch(w.firstDrops, at+1)
	w.Catches[name] = Catch{Drops: drops, Readings: readings, Seconds: w.into(at)}
}

// into returns the seconds since the first drop, or since the capture if there has been none.
func (w *observer) into(at api.Time) float64 {
	since := w.began
	if len(w.drops) > 0 && w.drops[0] <= at {
		since = w.drops[0]
	}
	return at.UTC().Sub(since.UTC()).Seconds()
}

func (w *observer) observe(o loadgen.Observation) {
	w.troubled = map[int]bool{}
	for _, n := range o.Nodes {
		w.troubled[n.Subregion] = n.State != api.StateUp
	}
	for _, a := range o.Alarms {
		if a.Kind != api.Misbehaviour {
			continue
		}
		if !w.alarms[a.ID] || w.Attacker != "" {
			w.alarm(product, a.Opened, a.Subregions)
		}
		if !w.alarms[a.ID] {
			w.alarms[a.ID], w.Reasons = true, append(w.Reasons, fmt.Sprint(a.Opened, " ", a.Subregions, " ", a.Reason))
		}
		for _, who := range a.Suspects {
			if _, named := w.Named[who]; !named {
				w.Named[who] = slices.Contains(w.captured, message.Name(who))
			}
			if w.Named[who] && w.NamedAfter == nil {
				w.NamedAfter = new(w.into(o.At.Stamp()))
			}
		}
	}
}

func (w *observer) logged(now roster.Time, b *signedlog.Batch) {
	if w.rivals == nil || b.Log.Office || w.read[b.Head] {
		return
	}
	w.read[b.Head] = true
	for _, encoded := range b.Entries {
		if r, err := report.Parse(w.plan, encoded); err == nil && report.Authentic(encoded, w.ring.For(r.Sensor)) {
			witnessed, spoiled := r.Block.Verify(w.plan, w.ring)
			for _, rival := range w.rivals {
				rival.Report(now, b.Log.Subregion, r, witnessed, spoiled)
			}
		}
	}
	if now.Sub(w.polled) < time.Second {
		return
	}
	w.polled = now
	for _, rival := range w.rivals {
		for _, f := range rival.Findings(now, func(s int) bool { return !w.troubled[s] }) {
			if !f.Over && (w.Attacker != "" || now.Sub(rival.raised[f.Subregion]) >= ringAgain) {
				rival.raised[f.Subregion] = now
				w.alarm(rival.name, now.Stamp(), []int{f.Subregion})
			}
		}
	}
}
