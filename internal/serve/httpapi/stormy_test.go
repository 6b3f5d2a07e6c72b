package httpapi

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// stormy is a world whose sensors walk over borders, lose readings, flood and drown, by a seed. Behind a
// dead node they keep their readings until its repair, and their alarming digests are carried out.
// The test changes its fields only while the world stands still.
type stormy struct {
	*world
	seed    uint64
	random  *rand.Rand
	stop    func()
	flooded [subregions]bool
	drowned map[roster.SensorID]bool
	backlog []report.Report
	// states has each node's at each control process, and flips counts the steps in which one has changed.
	states []string
	flips  atomic.Int64
}

func newStormy(t *testing.T, seed uint64) *stormy {
	config := worldConfig(2)
	config.SealAfter = time.Minute
	w := &stormy{world: newWorldWith(t, config, 0), seed: seed, random: rand.New(rand.NewPCG(seed, 0)), stop: func() {}, drowned: map[roster.SensorID]bool{}}
	w.measure, w.stepped = w.take, w.countFlips
	return w
}

// countFlips notices a node that is out for less time than a view takes, as in a lull among a few surviving sensors.
func (w *stormy) countFlips() {
	var states []string
	for i, control := range w.controls {
		for _, node := range control.Nodes(w.clockOf(i)) {
			states = append(states, node.State)
		}
	}
	if !slices.Equal(states, w.states) {
		w.states = states
		w.flips.Add(1)
	}
}

func (w *stormy) take(slot roster.Slot) {
	chance := rand.New(rand.NewPCG(w.seed<<32|uint64(slot.Sensor), uint64(slot.Period)))
	if w.drowned[slot.Sensor] || chance.IntN(400) == 0 {
		return
	}
	s, _ := w.plan.Home(slot.Sensor)
	if territory := w.plan.Territory(slot.Sensor); slot.Sensor%13 == 0 {
		s = min(max(s+chance.IntN(3)-1, territory.First), territory.Last)
	}
	r := report.Report{Header: report.Header{Slot: slot, Subregion: s, X: uint8(slot.Sensor * 37), HasReading: true, Value: roster.Value(400 + chance.IntN(420))}}
	if w.flooded[s] && w.plan.Kind(slot.Sensor) == roster.Pressure {
		r.Value += 600
	}
	switch {
	case w.dead[s].Load():
		w.backlog = append(w.backlog, r)
		if r.Alarming(w.plan) {
			w.carry(r.Claim(w.plan))
		}
		return
	case chance.IntN(200) == 0:
		r.Earlier, r.HasReading, r.Value = []report.Claim{r.Claim(w.plan)}, false, 0
	}
	w.deliver(&r)
}

func (w *stormy) deliver(r *report.Report) {
	w.storage[r.Subregion].Hear(w.now(), r.Encode(w.plan, w.ring.For(r.Sensor)))
}

func (w *stormy) carry(c report.Claim) {
	load := []report.Carried{c.Digest(w.ring.For(c.Sensor)).Carried(w.plan)}
	for node := range w.plan.Around(c.Subregion).All {
		for control := range w.controls {
			if !w.dead[node].Load() && w.plan.Reaches(control, node) {
				port{w.world, message.StorageAddr(node)}.Send(message.ControlAddr(control), &message.Message{Carried: load})
			}
		}
	}
}

// after makes a change, and lets some time pass at once.
func (w *stormy) after(change func(), d time.Duration) {
	w.stop()
	change()
	for end := w.now().Add(d); w.now() < end; {
		w.step(200 * time.Millisecond)
	}
	w.stop = w.keepRunning()
}

func (w *stormy) repair(s int) {
	w.dead[s].Store(false)
	for _, r := range w.backlog {
		if !w.drowned[r.Sensor] {
			w.deliver(&r)
		}
	}
	w.backlog = nil
}

// play calls check after each event of the seed's story.
func (w *stormy) play(check func(event string)) {
	out := w.random.IntN(subregions)
	wet := min(out+w.random.IntN(3)/2, subregions-1)
	victims := w.plan.Members(wet)[:4+w.random.IntN(37)]
	events := []string{"outage", "repair"}
	for _, event := range []string{"drowning", "retirement", "refill", "expiry"} {
		events = slices.Insert(events, w.random.IntN(len(events)+1), event)
	}
	events = slices.Insert(events, w.random.IntN(slices.Index(events, "repair")+1), "flood")
	w.Logf("%v: node %d, and %d sensors of subregion %d", events, out, len(victims), wet)
	w.after(func() {}, settled)
	for _, event := range events {
		change := func() {}
		switch event {
		case "outage":
			change = func() { w.dead[out].Store(true) }
		case "repair":
			change = func() { w.repair(out) }
		case "flood":
			change = func() { w.flooded[wet] = true }
		case "drowning":
			change = func() {
				for _, id := range victims {
					w.drowned[id] = true
				}
			}
		case "retirement":
			for _, id := range victims[:2] {
				must(w.client(0, 1, 2, 3).ActOnSensor(w.Context(), int(id), api.VerbRetire, api.Note{}))
			}
		case "refill":
			change = func() {
				control := w.random.IntN(len(w.controls))
				w.servers[control].endStreams()
				w.wipe(control)
				w.restart(control)
				w.web[control].CloseClientConnections()
			}
		case "expiry":
			w.setRetention(1, max(3*time.Minute, w.now().Sub(start)*2/3).Round(time.Second))
			w.after(change, 2*time.Minute)
			w.setRetention(2, time.Hour) // or the edge would move between any two requests
		}
		w.after(change, time.Duration(40+w.random.IntN(120))*time.Second)
		check(event)
	}
}
