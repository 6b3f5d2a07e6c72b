package main

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"
)

var start = time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC)

func at(seconds int) time.Time { return start.Add(time.Duration(seconds) * time.Second) }

// story has one acknowledged reading in each of four subregions, whose sensors then
// fall silent. Storage 3 is dead from second 50 to 70. The record has a true answer of each kind.
func story(t *testing.T) (*world, []entry) {
	var events []truthEvent
	var rows []reading
	var silence []gap
	for s := range 4 {
		row := reading{Sensor: s, Subregion: s, Time: at(10), Value: 83.4}
		rows, silence = append(rows, row), append(silence, gap{Sensor: s, Subregion: s, From: at(40), To: at(40), Cause: "undetermined"})
		events = append(events, truthEvent{reading: row, Event: "produced", Kind: "pressure"}, truthEvent{reading: row, Event: "acknowledged", At: at(11)})
	}
	fresh := reading{Sensor: 4, Time: at(68), Value: 83.4} // after the last answer's watermark
	events = append(events, truthEvent{reading: fresh, Event: "produced", Kind: "pressure"}, truthEvent{reading: fresh, Event: "acknowledged", At: at(69)})
	exchange := func(path string, now int, gaps []gap, labels ...string) entry {
		a := answer{Label: labels[3], Watermark: at(now - 5), From: at(now - 600), To: at(now), Asked: at(now), Readings: rows, Gaps: gaps}
		for s, label := range labels {
			a.Subregions = append(a.Subregions, part{Subregion: s, Label: label, Steps: []seriesStep{{From: start, To: at(15), Label: label, Count: 1, Highest: 83.4}}})
		}
		if a.To.After(fresh.Time) {
			a.Readings = append(slices.Clone(rows), fresh)
		}
		if path == "/v1/series" {
			a.Readings = nil
		}
		body, err := json.Marshal(a)
		if err != nil {
			t.Fatal(err)
		}
		return entry{Sent: at(now), Got: at(now), Path: path + "?kind=pressure&last=10m", Body: body}
	}
	streamed := func(event string, e entry) entry {
		e.Stream, e.Event = 1, event
		return e
	}
	calm := exchange("/v1/readings", 20, nil, complete, complete, complete, complete)
	entries := []entry{
		calm, streamed("answer", calm), streamed("label", calm),
		exchange("/v1/series", 20, nil, complete, complete, complete, complete),
		{Sent: at(50), Got: at(50), Command: []string{"fault", "kill", "storage", "3"}},
		exchange("/v1/readings", 60, silence, gapsExplained, gapsExplained, gapsExplained, unavailable),
		{Sent: at(70), Got: at(70), Command: []string{"fault", "restart", "storage", "3"}},
		exchange("/v1/readings", 72, silence, gapsExplained, gapsExplained, gapsExplained, suspect),
	}
	p := &plan{Start: start.UnixNano(), Period: 30 * time.Second, Lag: 18 * time.Second, Retention: time.Hour, Sensors: []int{1, 1, 1, 1}, Length: 500}
	return newWorld(p, events, entries), entries
}

func TestATrueRecordPassesAndEachDoctoringIsCaught(t *testing.T) {
	w, entries := story(t)
	v, replies := judge(w, entries)
	if len(v.broken) > 0 {
		t.Fatalf("the true record:\n%s", v)
	}
	if all := doctor(w, replies); all.missed() || slices.Contains(all, tally{}) {
		t.Errorf("the doctored records:\n%s", all)
	}
}

func TestRulesAboutTheWholeRecord(t *testing.T) {
	list := func(path, body string) entry { return entry{Sent: at(72), Got: at(72), Path: path, Body: []byte(body)} }
	for broken, falsify := range map[rule]func(*world, []entry) []entry{
		recovers: func(_ *world, all []entry) []entry { return all[:len(all)-1] },
		noneFramed: func(_ *world, all []entry) []entry {
			return append(all, list("/v1/alarms", `{"alarms": [{"proven": ["storage 1"]}]}`))
		},
		notesKept: func(w *world, all []entry) []entry {
			w.notes["sandbags"] = at(20)
			return append(all, list("/v1/actions", `{"actions": []}`))
		},
		streamsAddUp: func(_ *world, all []entry) []entry {
			return append(all, entry{Path: "?", Stream: 1, Event: "change", Body: []byte(`{"gone": {"readings": [{"sensor": 9}]}}`)})
		},
		proofsHold: func(_ *world, all []entry) []entry {
			all[0].Form, all[0].Unverified = asProof, "a reading was removed"
			return all
		},
		tokensEnd: func(w *world, all []entry) []entry {
			w.tokenRevoking = interval{at(20), at(20)}
			return append(all, entry{Sent: at(21), Guest: true})
		},
		tokensKept: func(w *world, all []entry) []entry {
			w.tokenAdded = at(20)
			return append(all, entry{Sent: at(40), Got: at(40), Guest: true, Failure: "401 Unauthorized"})
		},
		copiesMade: func(_ *world, all []entry) []entry {
			return append(all, list("/v1/status", `{"nodes": [{"subregion": 1, "copies": 2}]}`))
		},
		dangerPast: func(w *world, all []entry) []entry {
			for id := range plainDanger {
				row := reading{Sensor: 10 + id, Time: at(70), Value: 90}
				w.produced, w.acknowledged[row.slot()] = append(w.produced, truthEvent{reading: row, Kind: "pressure"}), at(200)
			}
			late := list("/v1/alarms", `{}`)
			late.Sent, late.Got = at(300), at(300)
			return append(all, late)
		},
		dangerReal: func(_ *world, all []entry) []entry {
			return append(all, list("/v1/alarms", `{"alarms": [{"peak": {"sensor": 1, "subregion": 1, "time": "2027-01-04T10:00:10Z", "value": 90}}]}`))
		},
		dangerShown: func(w *world, all []entry) []entry {
			for id := range plainDanger {
				row := reading{Sensor: 10 + id, Time: at(70), Value: 90}
				w.produced, w.acknowledged[row.slot()] = append(w.produced, truthEvent{reading: row, Kind: "pressure"}), at(80)
			}
			late := list("/v1/alarms", `{}`)
			late.Sent, late.Got = at(110), at(110)
			return append(all, late)
		},
		alarmsKept: func(_ *world, all []entry) []entry {
			early := list("/v1/alarms", `{"alarms": [{"kind": "danger", "affected": [2]}]}`)
			early.Sent, early.Got = at(20), at(20)
			return append(all, early, list("/v1/alarms", `{}`))
		},
		notBeforeAdded: func(w *world, all []entry) []entry {
			w.added[0] = at(5)
			return all
		},
		pastStays: func(w *world, all []entry) []entry {
			w.amended = []interval{{at(30), at(31)}}
			fixed := func(now int, label string) entry {
				body, _ := json.Marshal(answer{Label: label, Watermark: at(now), From: at(1), To: at(2), Subregions: []part{{Label: label}}})
				return entry{Sent: at(now), Got: at(now), Body: body,
					Path: "?kind=pressure&subregions=0-0&from=" + at(1).Format(milliseconds) + "&to=" + at(2).Format(milliseconds)}
			}
			return append([]entry{fixed(20, complete), fixed(40, gapsExplained)}, all...)
		},
		lateShown: func(w *world, all []entry) []entry {
			row := reading{Sensor: 9, Time: at(-599), Value: 90}
			w.produced, w.acknowledged[row.slot()] = slices.Insert(w.produced, 0, truthEvent{reading: row, Kind: "pressure"}), at(11)
			first := all[1]
			first.Body = bytes.Replace(first.Body, []byte(at(-580).Format(time.RFC3339)), []byte(at(-600).Format(time.RFC3339)), 1)
			return slices.Replace(all, 1, 2, first)
		},
		theftUndone: func(w *world, all []entry) []entry {
			w.withdrawn[9] = at(50)
			return append(all, list("/v1/actions", `{"actions": []}`))
		},
		revokedStay: func(w *world, all []entry) []entry {
			w.revoking[1] = interval{at(-20), at(-20)}
			return all
		},
	} {
		t.Run(string(broken), func(t *testing.T) {
			w, entries := story(t)
			if v, _ := judge(w, falsify(w, entries)); len(v.broken) != 1 || v.broken[broken] == nil {
				t.Errorf("got\n%s", v)
			}
		})
	}
}

func TestAFaultOfARunStrikesEachNode(t *testing.T) {
	cut := entry{Sent: at(5), Got: at(5), Command: strings.Fields("fault cut storage 1-2 --from backup")}
	w := newWorld(&plan{}, nil, []entry{cut})
	for node, want := range []bool{false, true, true, false} {
		if got := w.wasDown(node, interval{at(5), at(6)}); got != want {
			t.Errorf("storage %d: down is %v", node, got)
		}
	}
}

func TestTheLeaderIsTheReplicaThatAuditedLast(t *testing.T) {
	l := leaders{inquiries: map[controlOf]int{}, auditedAt: map[controlOf]time.Time{}}
	l.note(2, []nodeStatus{{Subregion: 4, Inquiries: 9}}, at(1))
	l.note(3, []nodeStatus{{Subregion: 4, Inquiries: 1}}, at(2))
	l.note(2, []nodeStatus{{Subregion: 4, Inquiries: 9}}, at(3))
	l.note(0, []nodeStatus{{Subregion: 4, Inquiries: 2}}, at(4)) // another shard's
	got := l.resolve(&plan{Replicas: 2, ShardSize: 3}, strings.Fields("kill leader:4 same follower:4 same"))
	if want := strings.Fields("kill 3 3 2 2"); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTheDrillsCanBeRead(t *testing.T) {
	drills, err := readDrills(nil)
	if err != nil || len(drills) == 0 {
		t.Fatal(drills, err)
	}
	for _, d := range drills {
		if len(d.steps) == 0 || d.steps[len(d.steps)-1].command[0] != "end" {
			t.Errorf("%s does not end: %v", d.name, d.steps)
		}
	}
}
