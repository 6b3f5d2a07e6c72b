package alarm

import (
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/proto/roster"
)

// replica records as a control process's office does. It has ten subregions of 500 m, in two blocks unless they are redrawn.
type replica struct {
	logs   logSet
	blocks []roster.Block
	// written is what it has recorded itself.
	written []PlacedEvent
}

func newReplica() *replica {
	r := &replica{blocks: []roster.Block{{Span: roster.Span{Last: 4}}, {Span: roster.Span{First: 5, Last: 9}}}}
	for s := range 10 {
		r.logs = append(r.logs, NewLog(s))
	}
	return r
}

func (r *replica) blockOf(s int) Block {
	return Block{r.blocks[slices.IndexFunc(r.blocks, func(b roster.Block) bool { return b.Contains(s) })], func(s int) *Log { return r.logs[s] }}
}

func (r *replica) record(s int, ev Event) {
	if ev.Action == nil {
		r.logs[s].Order(&ev)
		r.blockOf(s).Place(s, &ev)
	}
	r.logs[s].Add(ev)
	r.written = append(r.written, PlacedEvent{s, ev})
}

// meet gives each of two replicas what the other has written since they last met.
func (r *replica) meet(other *replica) {
	r.logs.add(other.written...)
	other.logs.add(r.written...)
	r.written, other.written = nil, nil
}

func (r *replica) episodes() (all []Episode) {
	for _, l := range r.logs {
		all = append(all, l.Episodes()...)
	}
	return all
}

func (r *replica) alarms() []api.Alarm { return Group(r.episodes()) }

func (r *replica) only(t *testing.T) api.Alarm {
	t.Helper()
	alarms := r.alarms()
	if len(alarms) != 1 {
		t.Fatalf("want one alarm, got %+v", alarms)
	}
	return alarms[0]
}

// answer acts on an alarm as it was listed, and reports whether that was all of it.
func (r *replica) answer(t *testing.T, second int, step Step, id string, shown api.Shown) (whole bool) {
	t.Helper()
	saw, whole, err := Members(r.episodes(), id).AsShown(shown)
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range saw {
		brief := e.ToAnswer()
		r.record(e.Subregion, *brief.Answer(secondsIn(second), step, api.Action{At: secondsIn(second).Stamp(), Subject: id}))
	}
	return whole
}

func (r *replica) acknowledgeAll(t *testing.T, second int) {
	t.Helper()
	for _, a := range r.alarms() {
		r.answer(t, second, Acknowledge, a.ID, a.Shown())
	}
}

// flood records a rule about high pressure, which is named for its level, as met in some cells.
func (r *replica) flood(second, s int, level api.Level, cells cell.Steps) {
	r.record(s, wet(second, s, level, cells))
}

func wet(second, s int, level api.Level, cells cell.Steps) Event {
	ev := met(second, s, string(level), level, 100)
	ev.Class, ev.Cells, ev.Along = "pressure above", cells, api.KMRange{From: float64(s) / 2, To: float64(s+1) / 2}
	ev.Measure.Rule = &api.Threshold{Kind: "pressure", Above: new(80.0), Level: level}
	return ev
}
