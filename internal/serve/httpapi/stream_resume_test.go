package httpapi

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ledger/resume"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/stream"
)

// resumed is what a connection brought, up to its first label that was not resuming.
type resumed struct {
	late   api.Entries
	missed *api.Missed
	label  *api.Labeling
}

func (w *world) resume(control int, q api.StreamQuery, id string) (r resumed, _ error) {
	ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
	defer cancel()
	w.paced.Store(true) // as in follow
	q.LastEventID = id
	for u, err := range w.client(control).Stream(ctx, q) {
		switch e := u.Event; {
		case errors.Is(err, client.ErrNoLabel):
		case err != nil:
			return r, err
		case e.Change != nil && e.Change.Late != nil:
			late := e.Change.Late
			// Each comes at least once. A stall has the client, or a shard's relay, connect again and repeat some.
			late.Readings = slices.DeleteFunc(late.Readings, func(row api.Reading) bool { return slices.Contains(r.late.Readings, row) })
			r.late = api.Entries{Gaps: append(r.late.Gaps, late.Gaps...), Pending: append(r.late.Pending, late.Pending...), Readings: append(r.late.Readings, late.Readings...)}
		case e.Label != nil:
			if r.missed, r.label = r.missed.Join(e.Label.Missed), e.Label; !e.Label.Resuming {
				return r, nil
			}
		}
	}
	return r, ctx.Err()
}

func shortWindow() api.StreamQuery {
	q := standing(0, 7)
	q.Last = 20 * time.Second
	return q
}

func has(readings []api.Reading, sensor int, value float64) bool {
	return slices.ContainsFunc(readings, func(r api.Reading) bool { return r.Sensor == sensor && r.Value == value })
}

// idAt is that of a reader who began with the network, and had everything at some age of it.
func (w *world) idAt(q api.StreamQuery, age time.Duration) resume.ID {
	return resume.ID{Position: resume.Position{At: start.Add(age).Stamp(), End: subregions},
		Reader: resume.Reader{Stream: streamHost{w.servers[0]}.StreamOf(q.Query), Origin: start.Stamp() - 1, Floor: start.Stamp() - 1}}
}

func TestAnyReplicaSendsWhatCameLateInABreak(t *testing.T) {
	t.Parallel()
	w, q := newWorld(t, settled), shortWindow()
	id := must(w.resume(0, q, "")).label.ID
	w.deliver(roster.Slot{Sensor: lostSensor, Period: 2}, 850)
	w.deliver(roster.Slot{Sensor: deadSensor, Period: 3}, 990)
	for control := range w.servers {
		r := must(w.resume(control, q, id))
		old := slices.DeleteFunc(r.late.Readings, func(r api.Reading) bool { return r.Time > start.Add(settled-time.Minute).Stamp() })
		if len(old) != 2 || !has(old, lostSensor, 85) || !has(old, deadSensor, 99) || r.missed != nil {
			t.Errorf("control %d sent %+v, and missed %+v", control, old, r.missed)
		}
	}
}

func TestWhatTheWindowPassedInABreakIsSentWithItsGaps(t *testing.T) {
	t.Parallel()
	w, q := newWorld(t, settled), shortWindow()
	r := must(w.resume(1, q, w.idAt(q, time.Minute).String()))
	passed := alarming(0, 7)
	passed.From, passed.To = start.Add(45*time.Second).Stamp(), start.Add(settled-q.Last).Stamp()
	for _, want := range w.produced(passed) {
		if !slices.Contains(r.late.Readings, want) {
			t.Fatalf("%+v was not sent", want)
		}
	}
	if slices.ContainsFunc(r.late.Readings, func(r api.Reading) bool { return r.Time < start.Add(30*time.Second).Stamp() }) || r.missed != nil {
		t.Errorf("it began again from the start, or missed %+v", r.missed)
	}
	if !slices.ContainsFunc(r.late.Pending, func(p api.Pending) bool { return p.Sensor == lostSensor }) ||
		!slices.ContainsFunc(r.late.Gaps, func(g api.Gap) bool { return g.Sensor == deadSensor }) {
		t.Errorf("its bands are %+v, and its gaps %+v", r.late.Pending, r.late.Gaps)
	}

	tired := w.idAt(q, time.Minute)
	tired.Tries = stream.MostTries
	r = must(w.resume(1, q, tired.String()))
	if m := r.missed; len(r.late.Readings) > 20 || m == nil || len(m.Subregions) != subregions || m.From > passed.From || m.To < passed.To {
		t.Errorf("a reader that kept breaking off was sent %d readings, and missed %+v", len(r.late.Readings), m)
	}
}

func TestAReplicaThatCannotTellSaysWhatIsMissed(t *testing.T) {
	t.Parallel()
	w, q := newWorld(t, settled), shortWindow()
	expect := func(why string, id resume.ID, subregions []int) {
		r := must(w.resume(0, q, id.String()))
		if m := r.missed; m == nil || !slices.Equal(m.Subregions, subregions) || m.From != id.Origin || m.To < start.Add(settled-q.Last).Stamp() {
			t.Errorf("%s: it has missed %+v", why, m)
		}
		if next := must(resume.Parse(r.label.ID)); next.Origin != id.Origin {
			t.Errorf("%s: its first window is now at %v", why, next.Origin)
		}
	}
	other := q
	other.Above = new(90.0)
	expect("another query", w.idAt(other, settled), api.Span(0, 7))
	expect("a clock that was fast", w.idAt(q, time.Hour), api.Span(0, 7))
	w.kill(2)
	w.kill(3)
	expect("a dead shard", w.idAt(q, settled), api.Span(4, 7))

	good := w.idAt(q, settled).String()
	for _, id := range []string{"17", good[:len(good)-1], "x" + good[1:], strings.Repeat(good, 10)} {
		if _, err := w.resume(0, q, id); statusOf(err) != http.StatusBadRequest || !strings.Contains(err.Error(), api.LastEventIDHeader) {
			t.Errorf("%s: %v", id, err)
		}
	}
}

func TestWhatComesWhileAnotherShardsNewsIsBrokenIsSent(t *testing.T) {
	t.Parallel()
	w, q := newWorld(t, settled), standing(0, 7)
	q.Last = time.Minute
	until := w.follow(w.client(0), q)
	until("both shards' news", func(u client.Update) bool { return labelled(u) && len(must(resume.Parse(u.Event.Label.ID)).Holds) == 0 })
	w.servers[2].endStreams()
	w.servers[3].endStreams()
	w.deliver(roster.Slot{Sensor: deadSensor, Period: 2}, 990)
	broke := w.now()
	id := until("some time had passed", func(u client.Update) bool {
		return labelled(u) && u.Event.Label.Asked > broke.Add(2*time.Second).Stamp()
	}).Event.Label.ID
	if parsed := must(resume.Parse(id)); parsed.Oldest(subregions) > broke.Stamp() {
		t.Errorf("the id has moved on without that shard: %+v", parsed)
	}
	w.servers[3].streamsEnded.Store(false)
	until("the late reading", func(u client.Update) bool {
		if labelled(u) && u.Event.Label.Missed != nil {
			t.Errorf("it has missed %+v", u.Event.Label.Missed)
		}
		return u.Event.Change != nil && u.Event.Change.Late != nil && has(u.Event.Change.Late.Readings, deadSensor, 99)
	})
	if r := must(w.resume(3, q, id)); !has(r.late.Readings, deadSensor, 99) || r.missed != nil {
		t.Errorf("a reader that left meanwhile was sent %+v, and missed %+v", r.late.Readings, r.missed)
	}
}

func TestReadersWhoWaitForARoundLeaveItASeat(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled, func(o *Options) {
		o.Limits = DefaultLimits()
		o.Limits.Seats = 1
	})
	s := w.servers[0]
	// A round is rightly refused if it begins in the instant between the reader's joining and its waiting.
	w.eventually("the round has the reader's seat", func() bool {
		c := callWith(t.Context(), plenty)
		permit, err := s.gate.Enter(c.client)
		if err != nil {
			return false // a round of the last try has yet to end
		}
		c.Method, c.permit = http.MethodHead, permit
		defer c.permit.Leave()
		r := must(s.feeds.Join(c.client, standing(0, 1)))
		defer r.Leave()
		_, err = s.beginStream(c, r, func() bool { return true })
		if err != nil && !errors.Is(err, admit.ErrBusy) {
			t.Fatal(err)
		}
		return err == nil
	})
}

func TestAReaderThatBeganByAFastClockKeepsNoFutureDate(t *testing.T) {
	t.Parallel()
	w, q := newWorld(t, settled), shortWindow()
	id := w.idAt(q, time.Hour)
	id.Origin, id.Floor = id.At, id.At
	label := must(w.resume(0, q, id.String())).label
	if next := must(resume.Parse(label.ID)); next.Origin > label.Asked || next.Floor > label.Asked {
		t.Errorf("at %v, its id begins at %v, and claims all until %v", label.Asked, next.Origin, next.Floor)
	}
}

func TestAReaderThatChangesReplicaAsAnOutageEndsGetsItsReadings(t *testing.T) {
	t.Parallel()
	w, q := newWorld(t, settled), standing(0, 1)
	q.Last = 5 * time.Second
	until := w.follow(w.client(0), q)
	until("a label", func(u client.Update) bool { return labelled(u) && u.Event.Label.Label != api.Unavailable })
	w.dead[1].Store(true)
	w.hurry.Store(int64(2 * time.Millisecond))
	passed := alarming(1, 1)
	passed.From = w.now().Add(time.Second).Stamp()
	last := until("the window has passed some of the outage's readings", func(u client.Update) bool {
		if labelled(u) {
			passed.To = u.Event.Label.From
		}
		return labelled(u) && len(w.produced(passed)) > 1
	}).Event.Label
	w.hurry.Store(0)
	w.dead[1].Store(false)
	owed := w.produced(passed)
	for control := range 2 {
		c := w.client(control)
		w.eventually("the backlog is in", func() bool { return len(must(c.Query(t.Context(), passed)).Readings) == len(owed) })
		r := must(w.resume(control, q, last.ID))
		if slices.ContainsFunc(owed, func(want api.Reading) bool { return !slices.Contains(r.late.Readings, want) }) {
			t.Errorf("of %+v, control %d sent %+v", owed, control, r.late.Readings)
		}
	}
}
