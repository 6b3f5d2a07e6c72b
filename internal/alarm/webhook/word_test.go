package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
)

// duty is a receiver that drops repeats by id, and keeps its last word about each alarm.
type duty struct {
	*testing.T
	mu     sync.Mutex
	bodies map[string]string
	events []string
	last   map[string]string
	// mute takes each notice, and never says so.
	mute bool
	// path is in its URL.
	path string
	// era and earlier are its senders'.
	era     int
	earlier []int
	// opened is added to the times of every alarm.
	opened api.Time
	// partial is what its senders say of every alarm.
	partial bool
}

func (d *duty) RoundTrip(r *http.Request) (*http.Response, error) {
	var n api.Notice
	if err := json.NewDecoder(r.Body).Decode(&n); err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	body, _ := json.Marshal(n)
	if first, repeat := d.bodies[n.ID]; repeat && first != string(body) {
		d.Errorf("one id came with %s and %s", first, body)
	} else if !repeat {
		d.bodies[n.ID], d.events = string(body), append(d.events, n.Alarm.ID+" "+n.Event)
		note(d.last, &n)
	}
	if d.mute {
		return nil, context.DeadlineExceeded
	}
	return httptest.NewRecorder().Result(), nil
}

// note keeps the state of each alarm that is open.
func note(open map[string]string, n *api.Notice) {
	open[n.Alarm.ID] = fmt.Sprint(n.Alarm.Reason, n.Alarm.Acknowledged != nil)
	if n.Alarm.Closed != nil {
		delete(open, n.Alarm.ID)
	}
	for _, id := range n.Alarm.Includes {
		if n.Event == api.Merged {
			delete(open, id)
		}
	}
}

// replica is one control process's disk.
type replica struct {
	receiver
	notes map[string][]byte
	began api.Time
}

func (p *replica) EachWord(visit func([]byte)) {
	for _, note := range p.notes {
		visit(note)
	}
}

func (p *replica) Word(alarm string) []byte { return p.notes[alarm] }

func (p *replica) SetWord(alarm string, note []byte) { p.notes[alarm] = note }

func onDuty(t *testing.T, test func(d *duty, replicas [2]*replica)) {
	synctest.Test(t, func(t *testing.T) {
		var replicas [2]*replica
		for i := range replicas {
			replicas[i] = &replica{receiver{delivered: map[string]bool{}}, map[string][]byte{}, 0}
		}
		test(&duty{T: t, bodies: map[string]string{}, last: map[string]string{}}, replicas)
	})
}

// storiesOf reads a text such as "a:opened b:opened a:merged+b; c:opened". An alarm such as a+b includes b.
func storiesOf(text string) (stories [][]api.Notice) {
	for story := range strings.SplitSeq(text, ";") {
		var notices []api.Notice
		last := map[string]api.Notice{}
		for step := range strings.FieldsSeq(story) {
			id, rest, _ := strings.Cut(step, ":")
			event, included, _ := strings.Cut(rest, "+")
			n := last[id]
			n.ID, n.Event, n.Alarm.ID = n.ID+"/"+step, event, id
			n.Alarm.Includes = append(slices.Clone(n.Alarm.Includes), strings.Split(included, "")...)
			switch event {
			case api.Acknowledged:
				n.Alarm.Acknowledged = &api.Action{}
			case api.Closed:
				n.Alarm.Closed = new(api.Time(1))
			default:
				n.Alarm.Reason += event
			}
			notices, last[id] = append(notices, n), n
		}
		stories = append(stories, notices)
	}
	return stories
}

func (d *duty) restores() (all []Restore) {
	for _, era := range append([]int{d.era}, d.earlier...) {
		if era != 0 {
			all = append(all, Restore{era, api.Time(era)})
		}
	}
	return all
}

// hear has a process run for a minute with these stories.
func (d *duty) hear(p *replica, text string) {
	stories := storiesOf(text)
	for _, story := range stories {
		for i := range story {
			a := &story[i].Alarm
			if a.Opened += d.opened; a.Closed != nil {
				a.Closed = new(*a.Closed + d.opened)
			}
		}
	}
	s, err := New(Options{URL: "http://127.0.0.1/hook" + d.path, Era: d.era, Restores: d.restores, Secret: secret, Record: p, Words: p, Told: func(int) {},
		Began: func() api.Time { return p.began }, Hold: 3 * time.Second, Count: func(Outcome) {},
		Log: slog.New(slog.DiscardHandler), Stories: func(context.Context) [][]api.Notice { return stories }, Whole: func() bool { return true },
		Partial: func(*api.Alarm) bool { return d.partial }})
	if err != nil {
		d.Fatal(err)
	}
	s.poster.client.Transport = d
	ctx, cancel := context.WithTimeout(d.Context(), time.Minute)
	defer cancel()
	s.Run(ctx)
}

func TestWhatLateRecordsUndoIsCorrectedOnce(t *testing.T) {
	for _, c := range []struct{ told, truth, correction string }{
		{"a:opened", "a:opened a:spread a:closed", "a spread, a closed"},
		{"a:opened a:eased a:closed", "a:opened a:eased", "a opened"},
		{"a:opened a:closed", "a:opened a:eased", "a eased, a opened"},
		{"a:opened a:acknowledged", "a:opened", "a opened"},
		{"a:opened; b:opened", "a:opened+b", "a opened, a merged"},
		{"a:opened+b; c:opened", "a:opened+b", "c closed"},
		{"a:opened b:opened a:merged+b", "a:opened b:opened a:merged+b a:closed", "a closed"},
		{"a:opened; b:opened", "a:opened b:opened a:merged+b", "a merged"},
	} {
		onDuty(t, func(d *duty, replicas [2]*replica) {
			for _, p := range replicas {
				d.hear(p, c.told)
			}
			d.events = nil
			for _, p := range append(replicas[:], replicas[:]...) {
				d.hear(p, c.truth)
			}
			if got := strings.Join(d.events, ", "); got != c.correction {
				d.Errorf("from %q to %q, the receiver hears %q", c.told, c.truth, got)
			}
		})
	}
}

func TestEachRestoreOfABackupTellsTheReceiverWhatIsOpen(t *testing.T) {
	for name, keptWords := range map[string]bool{"of this release": true, "of an earlier release": false} {
		onDuty(t, func(d *duty, replicas [2]*replica) {
			const backedUp = "a:opened a:acknowledged; b:opened b:closed"
			d.hear(replicas[0], backedUp)
			restore := func() *replica {
				p := &replica{receiver{delivered: maps.Clone(replicas[0].delivered)}, map[string][]byte{}, 0}
				if keptWords {
					p.notes = maps.Clone(replicas[0].notes)
				}
				return p
			}
			for d.era = 0; d.era < 3; d.era++ {
				one, other := restore(), restore()
				d.events = nil
				for _, p := range []*replica{one, other, one, other} {
					d.hear(p, backedUp)
				}
				if got := strings.Join(d.events, ", "); d.era > 0 && got != "a opened" || d.era == 0 && got != "" {
					d.Errorf("a backup %s, in era %d: the receiver hears %q", name, d.era, got)
				}
				if d.hear(one, "a:opened a:acknowledged a:closed; b:opened b:closed"); len(d.last) > 0 {
					d.Errorf("a backup %s, in era %d: the receiver takes %v for open", name, d.era, d.last)
				}
			}
		})
	}
}

// The lost network went on to post the very notices that the backup had yet to.
func TestARestoredNetworkUsesNoIdOfTheLostOne(t *testing.T) {
	onDuty(t, func(d *duty, replicas [2]*replica) {
		d.hear(replicas[0], "a:opened a:closed")
		d.events, d.era = nil, 1
		if d.hear(replicas[1], "a:opened"); len(d.last) != 1 {
			d.Errorf("the receiver hears %q, and takes %v for open", d.events, d.last)
		}
	})
}

func TestAnAlarmThatWasOverBeforeARestoreIsNotToldAgain(t *testing.T) {
	onDuty(t, func(d *duty, replicas [2]*replica) {
		d.hear(replicas[0], "a:opened a:closed; b:opened b:closed")
		d.events, d.era = nil, 2
		d.hear(replicas[1], "b:opened")
		d.hear(replicas[1], "a:opened a:closed; b:opened b:closed") // a survivor has brought the rest
		if got := strings.Join(d.events, ", "); got != "b opened, b closed" {
			d.Errorf("the receiver hears %q", got)
		}
	})
}

func TestAnAlarmThatWasOverBeforeASecondRestoreIsNotToldAgain(t *testing.T) {
	for opened, want := range map[api.Time]string{5: "", 15: "", 9: "a opened, a closed"} { // the last spans the first restore
		onDuty(t, func(d *duty, replicas [2]*replica) {
			d.opened, d.era = opened, 10
			d.hear(replicas[0], "a:opened a:closed")
			d.events, d.era, d.earlier = nil, 20, []int{10}
			if d.hear(replicas[1], "a:opened a:closed"); strings.Join(d.events, ", ") != want || len(d.last) > 0 {
				d.Errorf("of an alarm that opened at %d, the receiver hears %q, and takes %v for open", opened, d.events, d.last)
			}
		})
	}
}

func TestALaterNoticeDoesNotStandInForTellingAnAlarmAgain(t *testing.T) {
	story := storiesOf("a:opened a:spread")[0]
	ws := words{}
	ws.take(&item{Notice: story[0], of: story[0].ID}, "before")
	ws.take(&item{Notice: story[1], of: story[1].ID}, "after")
	run := ws.corrected(outlineOf(story), nil, "after")
	if len(run) != 1 || run[0].Event != api.Opened {
		t.Fatalf("it goes on with %+v", run)
	}
	if ws.take(&run[0], "after"); len(ws.corrected(outlineOf(story), nil, "after")) > 0 {
		t.Error("it tells the alarm a third time")
	}
}

func TestANewReceiverHearsOnceOfEachAlarmThatIsOpen(t *testing.T) {
	onDuty(t, func(first *duty, replicas [2]*replica) {
		second := &duty{T: first.T, bodies: map[string]string{}, last: map[string]string{}, path: "/new"}
		for _, step := range []struct {
			receiver      *duty
			stories, want string
		}{
			{first, "a:opened; b:opened b:closed", ""},
			{second, "a:opened; b:opened b:closed", "a opened"},
			{second, "a:opened a:closed; b:opened b:closed", "a closed"},
		} {
			step.receiver.events = nil
			for _, p := range append(replicas[:], replicas[:]...) {
				step.receiver.hear(p, step.stories)
			}
			if got := strings.Join(second.events, ", "); got != step.want {
				first.Errorf("of %q, the new receiver hears %q", step.stories, got)
			}
		}
	})
}

func TestTheLastWordIsTrueWhateverEachReplicaBelievedBefore(t *testing.T) {
	beliefs := []string{"", "a:opened", "a:opened a:closed", "a:opened a:acknowledged", "a:opened a:spread a:closed", "b:opened", "a:opened; b:opened",
		"a:opened a:closed; b:opened b:closed", "a:opened+b", "a:opened+b a:closed", "a:opened b:opened a:merged+b", "a:opened b:opened b:grew a:merged+b a:closed", "b:opened+a"}
	for seed := range uint64(300) {
		onDuty(t, func(d *duty, replicas [2]*replica) {
			dice, truth := rand.New(rand.NewPCG(seed, 0)), ""
			var history []string
			for range 6 {
				who := dice.IntN(2)
				truth, d.mute = beliefs[dice.IntN(len(beliefs))], dice.IntN(5) == 0
				history = append(history, fmt.Sprint(who, d.mute, " ", truth))
				d.hear(replicas[who], truth)
			}
			d.mute = false
			for _, p := range replicas {
				d.hear(p, truth)
			}
			want := map[string]string{}
			for _, n := range slices.Concat(storiesOf(truth)...) {
				note(want, &n)
			}
			if !maps.Equal(d.last, want) {
				d.Errorf("after %q the receiver has %v, want %v: %q", history, d.last, want, d.events)
			}
		})
	}
}

func TestNothingCalmsTheReceiverWhileAnAlarmMayBeKnownOnlyInPart(t *testing.T) {
	onDuty(t, func(d *duty, replicas [2]*replica) {
		for _, step := range []struct {
			partial     bool
			story, want string
		}{
			{true, "a:opened a:acknowledged a:eased", "a opened"},
			{true, "a:opened a:acknowledged a:eased a:grew a:closed", "a acknowledged, a eased, a grew"},
			{false, "a:opened a:acknowledged a:eased a:grew a:closed", "a closed"},
		} {
			d.partial, d.events = step.partial, nil
			d.hear(replicas[0], step.story)
			if got := strings.Join(d.events, ", "); got != step.want {
				d.Errorf("of %q, the receiver hears %q", step.story, got)
			}
		}
	})
}
