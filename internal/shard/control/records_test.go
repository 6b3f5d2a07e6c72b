package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/office"
)

// abandonAfter is how long a confirmation is waited for.
const abandonAfter = 30 * time.Second

// filing is an operator's order on its way to the disks.
type filing struct {
	*rig
	stored    message.Stored
	ticket    uint64
	confirmed int
}

func (r *rig) order(id roster.SensorID, verb string) *filing {
	f := &filing{rig: r}
	if err := r.ActOnSensor(r.now(), id, api.Action{What: verb, Subject: fmt.Sprint(id)}, nil, func() { f.confirmed++ }); err != nil {
		r.t.Fatal(err)
	}
	b := r.sent[len(r.sent)-1].Push
	f.stored, f.ticket = message.Stored{Log: b.Log, Head: b.Head}, r.office.Sync()
	return f
}

func (f *filing) storedBy(nodes ...int) {
	for _, node := range nodes {
		f.Receive(f.now(), f.layout.node(node).addr, &message.Message{Stored: &f.stored})
	}
}

// pushedTo removes what has been sent, and returns the nodes that were pushed a batch.
func (r *rig) pushedTo() (nodes []int) {
	for _, m := range r.sent {
		if m.Push != nil {
			nodes = append(nodes, m.to)
		}
	}
	r.sent = nil
	slices.Sort(nodes)
	return nodes
}

func TestAnOrderIsConfirmedOnceItIsOnThisDiskAndEachHolderThatIsUp(t *testing.T) {
	wait := func(f *filing, d time.Duration) { f.after(d); f.office.Confirm() }
	for name, tc := range map[string]struct {
		events func(*filing)
		want   int
	}{
		"every holder has it":  {func(f *filing) { f.storedBy(1, 2, 3) }, 1},
		"one holder lacks it":  {func(f *filing) { f.storedBy(1, 2, 2); wait(f, f.probes.patience()) }, 0},
		"one holder stalls":    {func(f *filing) { f.storedBy(1, 2); wait(f, f.probes.patience()+1) }, 1},
		"one holder is down":   {func(f *filing) { f.primary.down = true; f.storedBy(1, 3) }, 1},
		"no holder has it":     {func(f *filing) { wait(f, time.Second) }, 0},
		"a stranger has it":    {func(f *filing) { f.storedBy(0); wait(f, time.Second) }, 0},
		"they have another":    {func(f *filing) { f.stored.Head.Seq++; f.storedBy(1, 2, 3) }, 0},
		"it is in another log": {func(f *filing) { f.stored.Log.Office = false; f.storedBy(1, 2, 3) }, 0},
		"they have it late":    {func(f *filing) { wait(f, abandonAfter); f.storedBy(1) }, 1},
		"too late":             {func(f *filing) { wait(f, abandonAfter+1); f.storedBy(1) }, 0},
	} {
		f := newRig(t).order(21, api.VerbRetire)
		tc.events(f)
		if f.confirmed > 0 {
			t.Errorf("%s: it is confirmed before it is on this disk", name)
		}
		f = newRig(t).order(21, api.VerbRetire)
		f.Synced(f.now(), f.ticket)
		if tc.events(f); f.confirmed != tc.want {
			t.Errorf("%s: it is confirmed %d times", name, f.confirmed)
		}
	}
}

func TestAnOrderIsPushedAgainUntilAHolderAnswersForIt(t *testing.T) {
	f := newRig(t).order(21, api.VerbRetire)
	f.Synced(f.now(), f.ticket)
	holders := f.pushedTo()
	for turn, want := range [][]int{nil, nil, holders, nil, nil, holders} {
		f.after(f.probes.patience())
		f.office.Confirm()
		if got := f.pushedTo(); !slices.Equal(got, want) {
			t.Errorf("after %d deadlines it is pushed to %v, not to %v", turn+1, got, want)
		}
	}
	f.storedBy(1)
	f.after(3 * f.probes.patience())
	if f.office.Confirm(); f.pushedTo() != nil || f.confirmed != 1 {
		t.Errorf("after a holder's word it is pushed again, or is confirmed %d times", f.confirmed)
	}
}

func TestARetirementCountsOnlyOnceItIsOnThisDisk(t *testing.T) {
	r := newRig(t)
	first, second := r.order(21, api.VerbRetire), r.order(23, api.VerbRetire)
	first.storedBy(1, 2, 3)
	second.storedBy(1, 2, 3)
	for done, ticket := range []uint64{0, first.ticket, second.ticket} {
		r.Synced(r.now(), ticket)
		if retired := r.Plan.Enrolled() - r.ledger.Roster(); retired != done || len(r.Actions()) != done || first.confirmed+second.confirmed != done {
			t.Errorf("after %d syncs, %d are retired and %d actions shown", done, retired, len(r.Actions()))
		}
	}
}

func TestOnlyTheProcesssOwnEventsAreMovedAfterThoseOfAFasterClock(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.Stretches = api.Stretches{{Name: "town", Subregions: api.Subregions{2}}} })
	ahead := r.now().Add(time.Second)
	r.sub.alarms.Add(alarm.Event{At: ahead, Step: alarm.Raise, Finding: alarm.Finding{Kind: api.Misbehaviour}})
	own := &alarm.Event{At: r.now(), Step: alarm.Raise, Finding: alarm.Finding{Kind: api.Misbehaviour}, Suspects: []message.Name{"sensor 21"}}
	operators := &alarm.Event{At: r.now(), Step: alarm.Acknowledge, Finding: alarm.Finding{Kind: api.Misbehaviour}}
	r.log(readingOf(21, 59))
	r.office.Record(r.sub.view, office.Record{Event: own}, nil)
	r.office.Record(r.sub.view, office.Record{Event: operators, Action: &api.Action{}}, nil)
	if own.At <= ahead || !slices.Equal(own.Stretches, []string{"town"}) || own.KM == (api.KMRange{}) || operators.At != r.now() {
		t.Errorf("it files %+v and %+v", own, operators)
	}
}
