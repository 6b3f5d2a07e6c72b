package storage

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

const (
	trip  = message.Trip(400 * time.Millisecond)
	slack = 200 * time.Millisecond
	epoch = roster.Time(time.Hour)
)

// wire is what has left an uplink.
type wire []*message.Message

func (w *wire) Send(_ message.Addr, m *message.Message) { *w = append(*w, m) }

func pacedUplink() (*uplink, *wire) {
	w := new(wire)
	u := newUplink(w)
	u.paced = true
	return u, w
}

// occupy puts the uplink so far behind its pace.
func (u *uplink) occupy(now roster.Time, d time.Duration) {
	u.freeAt = now.Add(d)
}

func TestThePaceFallsWithLateRepliesAndRisesOnlyWhileItHoldsTheNodeBack(t *testing.T) {
	queued := func(since time.Duration) func(*uplink) {
		return func(u *uplink) {
			u.occupy(epoch, time.Second)
			u.send(epoch.Add(-since), message.Addr{}, nil, 0)
			u.send(epoch.Add(-since+1), message.Addr{}, nil, 0)
		}
	}
	fetched := func(since time.Duration) func(*uplink) {
		return func(u *uplink) { u.bulk.waiting = []bulkReply{{outgoing: outgoing{queued: epoch.Add(-since)}}} }
	}
	idle := func(*uplink) {}
	for name, tc := range map[string]struct {
		pace   int
		state  func(*uplink)
		probe  message.Probe
		change int
	}{
		"idle":                  {usualPace, idle, message.Probe{Trip: trip}, 0},
		"late":                  {usualPace, idle, message.Probe{Trip: trip, Late: slack + 1}, -1},
		"late on a LAN":         {usualPace, idle, message.Probe{Late: time.Second}, 0},
		"nearly late":           {usualPace, idle, message.Probe{Trip: trip, Late: slack}, 0},
		"recovering":            {leastPace, idle, message.Probe{Trip: trip, Late: slack/2 - 1}, 1},
		"not yet recovering":    {leastPace, idle, message.Probe{Trip: trip, Late: slack / 2}, 0},
		"held back":             {usualPace, queued(heldBackAfter), message.Probe{Trip: trip}, 1},
		"briefly held back":     {usualPace, queued(heldBackAfter - 1), message.Probe{Trip: trip}, 0},
		"a fetch waits":         {usualPace, fetched(longestWait), message.Probe{Trip: trip}, 1},
		"a fetch has just come": {usualPace, fetched(longestWait - 1), message.Probe{Trip: trip}, 0},
	} {
		u, _ := pacedUplink()
		u.pace = tc.pace
		tc.state(u)
		u.hear(epoch, &tc.probe)
		if cmp.Compare(u.pace, tc.pace) != tc.change {
			t.Errorf("%s: the pace goes from %d to %d", name, tc.pace, u.pace)
		}
		// A change takes a round trip to show, but no change is no reason to wait.
		u.pace = mostPace
		settled := epoch.Add(time.Duration(trip) + slack)
		u.hear(settled-1, &message.Probe{Trip: trip, Late: time.Second})
		early := u.pace != mostPace
		if u.hear(settled, &message.Probe{Trip: trip, Late: time.Second}); early != (tc.change == 0) || u.pace == mostPace {
			t.Errorf("%s: it changes again early: %v", name, early)
		}
	}
}

func TestALinkIsOverfullOnlyIfItIsBothLateAndBusy(t *testing.T) {
	for _, tc := range []struct {
		probe           message.Probe
		behind          time.Duration
		tight, overfull bool
	}{
		{message.Probe{Trip: trip, Late: 2*slack + 1}, busyAt, true, true},
		{message.Probe{Trip: trip, Late: 2*slack + 1}, busyAt - 1, true, false},
		{message.Probe{Trip: trip, Late: 2 * slack}, busyAt, true, false},
		{message.Probe{Trip: trip, Late: slack}, busyAt, false, false},
		{message.Probe{Late: time.Second}, busyAt, false, false},
	} {
		u, _ := pacedUplink()
		u.occupy(epoch, tc.behind)
		u.hear(epoch, &tc.probe)
		if u.overfull(epoch) != tc.overfull || u.allows(epoch, partnerWork{}) == tc.overfull || (u.bulk.tightUntil > epoch) != tc.tight {
			t.Errorf("%+v", tc)
		}
	}
}

func TestMessagesKeepToThePaceButNoneWaitsLong(t *testing.T) {
	u, w := pacedUplink()
	for range 20 {
		u.send(epoch, message.Addr{}, nil, usualPace/10-messageCost)
	}
	for _, step := range []struct {
		after time.Duration
		sent  int
	}{{0, 1}, {100 * time.Millisecond, 2}, {longestWait, 20}} {
		if u.tick(epoch.Add(step.after)); len(*w) != step.sent {
			t.Errorf("after %v it has sent %d", step.after, len(*w))
		}
	}
	u.paced = false
	u.charge(epoch, partnerWork{}, 1<<20)
	u.send(epoch, message.Addr{}, nil, 0)
	if u.paced = true; len(*w) != 21 || !u.allows(epoch, partnerWork{}) {
		t.Error("on a LAN a message waits, or work is charged for")
	}
	u.charge(epoch, partnerWork{}, 1<<20)
	if u.paced = false; !u.allows(epoch, partnerWork{}) {
		t.Error("a debt outlasts the backhaul")
	}
}

func TestAFetchThatIsAskedAgainKeepsItsPlaceAndNoneOvertakes(t *testing.T) {
	u, w := pacedUplink()
	u.bulk.tightUntil, u.bulk.shareAt, u.freeAt = epoch+1, epoch+9, epoch+9
	reply := func(subregion int) *message.Message {
		return &message.Message{Batches: &message.Batches{Fetch: message.Fetch{Log: signedlog.Log{Subregion: subregion}}}}
	}
	want := wire{reply(1), {SegmentReply: new(segment.Reply)}, reply(2), reply(1)}
	u.sendBatches(epoch, message.Addr{}, reply(1))
	u.sendPiece(epoch, message.Addr{}, want[1])
	u.sendBatches(epoch, message.Addr{}, want[2])
	u.sendBatches(epoch, message.Addr{}, want[0])
	u.sendBatches(epoch+1, message.Addr{Index: 1}, want[3])
	for u.due() != roster.Never && len(*w) <= len(want) {
		u.tick(u.due())
	}
	if !slices.Equal(*w, want) {
		t.Errorf("it sends %v, not %v", *w, want)
	}
}

func TestFetchesGetOnlyTheirShareOfALinkThatHasOtherWork(t *testing.T) {
	for name, busy := range map[string]func(*uplink){
		"late":   func(u *uplink) { u.late = true },
		"queued": func(u *uplink) { u.queue = make([]outgoing, 1) },
	} {
		u, _ := pacedUplink()
		u.bulk = bulk{waiting: make([]bulkReply, 1), shareAt: epoch}
		free := u.bulkDue()
		if busy(u); free >= epoch || u.bulkDue() != epoch {
			t.Errorf("%s: it is due at %v", name, u.bulkDue())
		}
	}
}
