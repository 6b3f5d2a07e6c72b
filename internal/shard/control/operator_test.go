package control

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/shard/catalog"
)

func TestAnActionOnAnAlarmIsDroppedOnlyForNewsThatItsOperatorDidNotSee(t *testing.T) {
	for name, tc := range map[string]struct {
		// waited is how long ago the action was given. The alarm was raised 10 s ago.
		waited  time.Duration
		edit    func(*alarm.Episode, *api.Action)
		refusal string
	}{
		"a prompt one":           {},
		"one that waited":        {waited: 5 * time.Second},
		"given as it was raised": {waited: 10 * time.Second},
		"given before":           {waited: 11 * time.Second, refusal: "has had news"},
		"news by a faster clock": {edit: func(e *alarm.Episode, _ *api.Action) {
			e.Events = []*alarm.Event{new(*e.Events[0])}
			e.Events[0].At = e.Events[0].At.Add(time.Minute)
		}},
		"another's ack meanwhile": {waited: 5 * time.Second, edit: func(e *alarm.Episode, _ *api.Action) {
			e.Events = append(e.Events, &alarm.Event{At: e.Opened.Add(8 * time.Second), Step: alarm.Acknowledge})
		}},
		"dated by a slower clock": {edit: func(_ *alarm.Episode, a *api.Action) { a.At -= 60_000 }},
		"a clear that waited":     {edit: func(_ *alarm.Episode, a *api.Action) { a.What, a.At = api.VerbClear, a.At-11_000 }, refusal: "has had news"},
		"an unknown verb":         {edit: func(_ *alarm.Episode, a *api.Action) { a.What = "mute" }, refusal: "use ack or clear"},
		"no events":               {edit: func(e *alarm.Episode, _ *api.Action) { e.Events = nil }, refusal: "never raised"},
		"another shard's":         {edit: func(e *alarm.Episode, _ *api.Action) { e.Subregion = 9 }, refusal: "another control shard"},
	} {
		r := newRig(t)
		r.office.Raise(r.sub.view, alarm.Finding{Kind: api.NodeDown})
		r.after(10 * time.Second)
		e, a := r.Episodes()[0], api.Action{What: api.VerbAck, At: r.now().Add(-tc.waited).Stamp()}
		if tc.edit != nil {
			tc.edit(&e, &a)
		}
		err := r.MayAcknowledge(r.now(), e, tc.waited)
		if err == nil {
			err = r.ActOnAlarm(r.now(), e, a, nil, nil)
		}
		r.Synced(r.now(), r.office.Sync())
		switch {
		case tc.refusal == "" && (err != nil || len(r.Actions()) != 1 || len(r.Episodes()[0].Events) != 2):
			t.Errorf("%s: %v, with the actions %v", name, err, r.Actions())
		case tc.refusal != "" && (err == nil || !strings.Contains(err.Error(), tc.refusal) || len(r.Actions()) != 0):
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

func TestANoteGoesWhereMostNodesAreUpAndIsListedWithRevisions(t *testing.T) {
	r := newRevisedRig(t)
	if err := r.Revisions.Revise(rootKey, &api.Action{What: "rules"}, revision.Change{Rules: &revision.Rules{}}); err != nil {
		t.Fatal(err)
	}
	r.layout.node(0).down = true
	r.Note(r.now(), api.Action{What: "note", At: r.now().Stamp()}, func() {})
	if to := r.pushedTo(); len(r.Actions()) != 1 || len(to) != 3 || slices.Contains(to, 0) {
		t.Errorf("it goes to %v, and before it is on the disk the actions are %+v", to, r.Actions())
	}
	if r.Synced(r.now(), r.office.Sync()); len(r.Actions()) != 2 {
		t.Errorf("the actions are %+v", r.Actions())
	}
}

func TestDeliveriesSurviveAPowerCut(t *testing.T) {
	r := newRig(t)
	cut := func() {
		o, memory := r.Options, r.Disk.(*disk.Memory)
		memory.Flush(r.office.Sync())
		o.Disk, o.Revisions = memory.Copy(memory.Unflushed()), nil
		r.open(o)
		r.after(time.Minute)
	}
	r.Deliveries().SetDelivered("a")
	if cut(); !r.Deliveries().Delivered("a") || r.Deliveries().Delivered("b") {
		t.Error("it has forgotten which was delivered")
	}
}

func TestANodesStatusSaysWhyItIsDownAndWhatItHolds(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.SealAfter = 5 * time.Minute })
	rep := readingOf(21, 58)
	r.log(rep)
	r.primary.down = true
	r.history.Tend(r.sub.view)
	nodes := r.Nodes(r.now())
	if n := nodes[2]; n.Reason == "" || n.Newest == nil || *n.Newest != r.Plan.TimeOf(rep.Slot).Stamp() || n.OriginalsFrom == nil {
		t.Errorf("storage 2: %+v", n)
	}
	if n := nodes[0]; n.Newest != nil || n.OriginalsFrom != nil {
		t.Errorf("storage 0: %+v", n)
	}
}

func TestABackupIsUnsureOfWhatIsUnavailableOrUnread(t *testing.T) {
	r := newRig(t)
	q := &PendingQuery{node: r.Node, query: query.Query{Subregions: []int{3, 2, 1}}, parts: []*assessment{
		{Standing: ledger.Standing{Facts: availability.Facts{Storage: availability.NodeDown}}},
		{Standing: ledger.Standing{Facts: availability.Facts{Storage: availability.Available}}},
		{Standing: ledger.Standing{Facts: availability.Facts{Storage: availability.Available, UnreadFrom: 1, UnreadUntil: roster.Never}}},
	}}
	if got := q.Unsure(); len(got) != 2 || got[0] != 1 || got[1] != 3 {
		t.Errorf("it is unsure of %v", got)
	}
	waitsForHistory := q.CatchingUp()
	q.parts = q.parts[:2]
	waitsForTheDead := q.CatchingUp()
	if q.parts[1].Facts.Storage = availability.LogUnread; !waitsForHistory || waitsForTheDead || !q.CatchingUp() {
		t.Errorf("it waits for history: %v, for a dead node: %v, and for a log: %v", waitsForHistory, waitsForTheDead, q.CatchingUp())
	}
}

func TestTheLedgersNewsAndTrendsReachTheirCallers(t *testing.T) {
	r, told := newRig(t), 0
	r.Listen(func(news []query.News) { told += len(news) })
	if r.log(readingOf(21, 58)); told != 1 {
		t.Errorf("%d readings are news", told)
	}
	q := &PendingQuery{node: r.Node, parts: []*assessment{{}},
		query: query.Query{Subregions: []int{2}, From: r.Plan.PeriodStart(50), To: r.now(), Watermark: r.now()}}
	trends, err := q.Trends(query.Stepping{Periods: 5}, func() error { return nil })
	if err != nil || len(trends) != 1 || trends[0].Subregion != 2 {
		t.Errorf("%+v, %v", trends, err)
	}
	if _, err := q.Trends(query.Stepping{Periods: 5}, func() error { return context.Canceled }); !errors.Is(err, context.Canceled) {
		t.Errorf("a caller that gives up gets %v", err)
	}
}

func TestABackupWaitsForAnotherShardsSegmentThatItLacks(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.ShardSize = 2 })
	q := &PendingQuery{node: r.Node}
	if q.CatchingUp() {
		t.Error("it waits with no segments")
	}
	r.office.FileEntry(catalog.Entry{ID: segment.ID{Interval: segment.Interval{Subregion: 2}}, Made: r.now()})
	if !q.CatchingUp() {
		t.Error("it does not wait")
	}
}

func TestWhatIsKnownListsAWitnessedReadingAsPendingHoweverOld(t *testing.T) {
	r := newRig(t)
	r.log(readingOf(21, 50), r.telling(readingOf(23, 50), 51))
	known := r.Known(query.Query{Subregions: []int{2}, Kind: roster.Pressure, Values: roster.AllValues, From: r.Plan.PeriodStart(49), To: r.now(), Watermark: r.now()})
	if len(known.Readings) != 1 || len(known.Pending) != 1 {
		t.Errorf("%+v", known)
	}
}

func TestAHolderThatLacksASegmentIsNoCopy(t *testing.T) {
	r := newRig(t)
	before := r.Nodes(r.now())[2].Copies
	r.office.FileEntry(catalog.Entry{ID: segment.ID{Interval: segment.Interval{Subregion: 2}}})
	if after := r.Nodes(r.now())[2].Copies; before != 3 || after != 0 {
		t.Errorf("%d copies, and then %d", before, after)
	}
}
