package alarm

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

const randomSubregions = 7

// randomEvents returns what two replicas record that often lack each other's records, and whose clocks are at times wrong.
func randomEvents(r *rand.Rand) (all []PlacedEvent) {
	kinds := []api.AlarmKind{api.NodeDown, api.NodeDown, api.ControlDown, Isolation, api.Disk, api.Silence, api.Misbehaviour, api.Danger, LateDanger}
	r.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:1+r.IntN(4)]
	known, upgraded := [2]logSet{newLogs(), newLogs()}, r.IntN(100)
	redrawn := [2]int{upgraded + r.IntN(150), upgraded + r.IntN(150)}
	second, pace := 1000, 2+r.IntN(12)
	for turn := range 40 + r.IntN(160) {
		second += r.IntN(pace)
		s, replica, now := r.IntN(randomSubregions), r.IntN(2), at(second)
		if r.IntN(30) == 0 {
			now = at(second + r.IntN(1000) - 300)
		}
		logs := known[replica]
		if ev := randomEvent(r, logs[s], now, kinds[r.IntN(len(kinds))], turn); ev != nil {
			block := Block{roster.Block{Span: roster.Span{First: s / 4 * 4, Last: min(s/4*4+3, randomSubregions-1)}}, func(s int) *Log { return logs[s] }}
			if turn >= redrawn[replica] {
				block.From = at(1000)
			}
			if open := logs[s].Open(); len(open) > 0 && block.HandOver(open[0], now) != nil {
				ev = block.HandOver(open[0], now)[0]
			} else if turn >= upgraded {
				block.Place(s, ev)
			} else if ev.Step == Raise && r.IntN(2) == 0 {
				ev.Number = 1 + len(logs[s].OfKind(ev.Kind))
			}
			all = append(all, PlacedEvent{s, *ev})
			for other := range known {
				if other == replica || r.IntN(5) > 0 {
					known[other][s].Add(*ev)
				}
			}
		}
	}
	return all
}

func randomEvent(r *rand.Rand, l *Log, now roster.Time, kind api.AlarmKind, turn int) (ev *Event) {
	f := Finding{Kind: kind, Cause: fmt.Sprint(r.IntN(8) / 7), Extent: Extent{Level: 1 + r.IntN(2), Size: r.IntN(200)}}
	if choice := r.IntN(20); choice >= 13 && len(l.Episodes()) > 0 {
		e := l.Episodes()[r.IntN(len(l.Episodes()))]
		switch last := e.Events[len(e.Events)-1]; {
		case choice == 13:
			return l.Redating(now)
		case last.Action != nil:
			return &Event{At: now, Step: Withdraw, Finding: Finding{Kind: e.Kind}, Action: last.Action}
		case choice == 14 && e.Peak() != nil:
			return e.Amendment(now, Finding{}, &Measure{Peak: &api.Peak{Kind: "pressure", Value: float64(r.IntN(300))}})
		}
		return e.Answer(now, []Step{Acknowledge, Clear}[r.IntN(2)], api.Action{At: now.Stamp(), Comment: fmt.Sprint(turn)})
	} else if ev = (&Event{At: now, Step: Raise, Finding: f}); choice < 8 && kind != LateDanger {
		ev.Step = End
	}
	switch {
	case ev.Step == End:
	case kind == api.ControlDown:
		ev.Process = fmt.Sprint("control ", r.IntN(3))
	case kind == api.Misbehaviour && r.IntN(2) == 0:
		ev.Deed, ev.Proven = at(1000+r.IntN(500)), []message.Name{"sensor 7"}
	case shownAs(kind) == api.Danger:
		ev.Measure = &Measure{Peak: &api.Peak{Kind: "pressure", Value: float64(f.Size)}, Stirring: roster.Span{First: l.subregion - r.IntN(2), Last: l.subregion + r.IntN(3)}}
		if from := 800 + r.IntN(1500); kind == LateDanger {
			ev.During = Span{From: at(from), To: at(from + r.IntN(100))}
		}
	}
	l.Order(ev)
	return ev
}

// wholeList is what a query selects, by a full replay and with no pages.
func wholeList(events []PlacedEvent, q Query) (all []api.Alarm) {
	for _, in := range Incidents(Replay(events)) {
		a := in.Alarm()
		a.History = in.History()
		ofProcess := slices.ContainsFunc(in, func(e Episode) bool {
			return slices.ContainsFunc(e.Events, func(ev *Event) bool { return ev.Process != "" })
		})
		here := q.Subregions == nil || ofProcess || len(a.Affected) == 0 || slices.ContainsFunc(a.Affected, func(s int) bool { return slices.Contains(q.Subregions, s) })
		if q.Window.Sees(&a) && here && (q.ID == "" || a.ID == q.ID || slices.Contains(a.Includes, q.ID)) {
			all = append(all, a)
		}
	}
	return all
}

func selected(t *rapid.T, x *Index, q Query) (all []api.Alarm, _ *api.More) {
	found, more, err := x.Select(q)
	if err != nil {
		t.Fatal(err)
	}
	for _, l := range found {
		all = append(all, *l.Alarm())
	}
	return all, more
}

func TestPagesHaveEveryOpenAlarmAndAddUpToTheWholeList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		events := randomEvents(r)
		x, logs, all := NewIndex(), newLogs(), wholeList(events, Query{})
		logs.add(events...)
		x.Update(logs.episodes)
		from := at(1000 + r.IntN(500)).Stamp()
		for _, q := range []Query{{}, {Subregions: []int{1, 5}}, {Window: api.Window{From: from, To: from + 100_000}}, {ID: "node-down-3-1"}, {ID: "none"}} {
			want := wholeList(events, q)
			if got, more := selected(t, x, q); more != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("%+v gives %d of %d alarms, want %d", q, len(got), len(all), len(want))
			}
			open := slices.DeleteFunc(slices.Clone(want), func(a api.Alarm) bool { return a.Closed != nil })
			left := slices.DeleteFunc(want, func(a api.Alarm) bool { return a.Closed == nil })
			for q.Page = new(api.Page); ; q.Page.Limit = 1 + r.IntN(4) {
				page, more := selected(t, x, q)
				wanted := len(open) + min(len(left), q.Page.Limit)
				left = slices.DeleteFunc(left, func(a api.Alarm) bool {
					return slices.ContainsFunc(page, func(b api.Alarm) bool { return a.ID == b.ID })
				})
				unseen := len(slices.DeleteFunc(slices.Clone(left), func(a api.Alarm) bool { return a.Acknowledged != nil }))
				passed := unseen > 0 && slices.ContainsFunc(page, func(a api.Alarm) bool { return a.Closed != nil && a.Acknowledged != nil })
				if len(page) != wanted || passed || (more == nil) != (len(left) == 0) || more != nil && (more.Alarms != len(left) || more.Unacknowledged != unseen) {
					t.Fatalf("%+v has %d alarms and %+v; want %d, with %d left and %d of them unseen", q.Page, len(page), more, wanted, len(left), unseen)
				} else if more == nil {
					break
				}
				q.Page.Before = more.Before
			}
		}
	})
}

type logSet []*Log

func newLogs() (logs logSet) {
	for s := range randomSubregions {
		logs = append(logs, NewLog(s))
	}
	return logs
}

func (logs logSet) add(events ...PlacedEvent) {
	for _, e := range events {
		logs[e.Subregion].Add(e.Event)
	}
}

func (logs logSet) episodes(yield func(int, []Episode) bool) {
	for s := 0; s < len(logs) && yield(s, logs[s].Episodes()); {
		s++
	}
}

func TestAlarmsThatAreKeptUpAreThoseOfAFullReplay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		events := randomEvents(r)
		for i, disorder := 0, 1<<r.IntN(9); i < len(events); i++ {
			j := min(i+r.IntN(disorder), len(events)-1)
			events[i], events[j] = events[j], events[i]
		}
		x, logs, turn := NewIndex(), newLogs(), 0
		told := map[*Listed]api.Alarm{}
		for n := range events {
			if logs.add(events[n]); r.IntN(3) == 0 && n+1 < len(events) {
				continue
			}
			var episodes []Episode
			for _, some := range logs.episodes {
				episodes = append(episodes, some...)
			}
			if !reflect.DeepEqual(episodes, Replay(events[:n+1])) {
				t.Fatalf("the episodes differ after event %d, %+v", n, events[n])
			}
			x.Update(logs.episodes)
			if got, _ := selected(t, x, Query{}); !reflect.DeepEqual(got, wholeList(events[:n+1], Query{})) {
				t.Fatalf("the alarms differ after event %d, %+v", n, events[n])
			}
			all, _, _ := x.Select(Query{})
			for _, l := range all {
				if _, had := told[l]; had == l.ListedAfter(turn) {
					t.Fatalf("after event %d, it is %t that %s is news", n, had, l.id)
				} else if !had {
					told[l] = l.Incident.Alarm()
				}
			}
			turn = x.Turn()
		}
		for l, was := range told {
			if !reflect.DeepEqual(l.Incident.Alarm(), was) {
				t.Fatalf("%s has changed under its reader", was.ID)
			}
		}
	})
}

func TestTheSweepGroupsEarlierEpisodesAsHoldingEachPairTogetherDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all := Replay(randomEvents(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))))
		all = slices.DeleteFunc(all, func(e Episode) bool { return !e.Home.none() || len(e.Aliases) > 0 })
		slices.SortFunc(all, func(a, b Episode) int { return byOpening(&a, &b) })
		first := make([]int, len(all))
		for i := range all {
			a, inTurn := &all[i], all[i].machineTrouble() != ""
			first[i] = i
			for j := i - 1; j >= 0; j-- {
				b := &all[j]
				near := max(a.touched().First-b.touched().Last, b.touched().First-a.touched().Last) <= Reach
				if a.machineTrouble() == b.machineTrouble() {
					near, inTurn = near || inTurn, false
				}
				for k, from, to := 0, max(first[i], first[j]), min(first[i], first[j]); k <= i && near && wereOne(a, b); k++ {
					if first[k] == from {
						first[k] = to
					}
				}
			}
		}
		for _, in := range Incidents(all) {
			for _, e := range in {
				if want := all[first[slices.IndexFunc(all, func(o Episode) bool { return o.ID() == e.ID() })]].ID(); in[0].ID() != want {
					t.Fatalf("%s is in %s, want %s", e.ID(), in[0].ID(), want)
				}
			}
		}
	})
}

// BenchmarkNews times an alarm's event, from its record to a page, after 500 alarms in each of 200 subregions.
func BenchmarkNews(b *testing.B) {
	x, logs, count := NewIndex(), make(logSet, 200), 0
	for s := range logs {
		logs[s] = NewLog(s)
	}
	next := func() {
		logs[count/2*37%len(logs)].Add(Event{At: at(60 * count), Step: Raise + Step(count%2), Finding: Finding{Kind: api.NodeDown}, Home: Home{Number: 1 + count/2}})
		count++
	}
	for range 200_000 {
		next()
	}
	x.Update(logs.episodes)
	for b.Loop() {
		next()
		x.Update(logs.episodes)
		_, _, _ = x.Select(Query{Page: &api.Page{Limit: 20}})
	}
}
