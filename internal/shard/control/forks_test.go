package control

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
)

// fork has a holder send two versions of a chain's first batch, one with a reading of a period.
func (r *rig) fork(from int, chain signedlog.Incarnation, p roster.Period) {
	parent := signedlog.Head{Incarnation: chain}
	if versions := []*signedlog.Batch{r.child(parent, readingOf(21, p)), r.child(parent)}; from == 2 {
		r.push(versions...)
	} else {
		r.brings(from, versions...)
	}
}

func (r *rig) accusations() (since []roster.Time) {
	for _, filed := range r.records() {
		if filed.Proof != nil {
			since = append(since, filed.Event.Since)
		}
	}
	return since
}

func TestAForkIsOnRecordAtOnceAndAgainOnlyIfItIsOlder(t *testing.T) {
	r := newRig(t)
	for i, want := range []struct {
		period  roster.Period
		records int
	}{{20, 1}, {30, 1}, {10, 2}} {
		if r.fork(1, signedlog.Incarnation(1+i), want.period); len(r.accusations()) != want.records {
			t.Errorf("after fork %d, it has filed %v", i, r.accusations())
		}
	}
}

func TestForksThatAreMetWhileCatchingUpWaitForTheOfficeLogAndThenCountFromTheOldest(t *testing.T) {
	r := newRig(t)
	r.startup.ready.Store(false)
	r.fork(1, 1, 10)
	r.fork(1, 2, 20)
	for rank := range r.sub.holders {
		if len(r.accusations()) > 0 {
			t.Fatal("it does not wait")
		}
		r.intake.catchUp(r.claims(rank, r.child(signedlog.Head{Incarnation: 1})))
	}
	if since := r.accusations(); len(since) != 1 || since[0] != r.Plan.TimeOf(roster.Slot{Sensor: 21, Period: 10}) {
		t.Errorf("it has filed %v", since)
	}
}

func TestAClearedPrimaryIsAccusedOfAnOldForkOnlyIfItSendsItAgain(t *testing.T) {
	for from, want := range map[int]int{1: 1, 2: 2} {
		r := newRig(t)
		r.fork(1, 1, 10)
		r.after(time.Second)
		r.office.Record(r.sub.view, office.Record{Event: r.sub.alarms.Latest(api.Misbehaviour).Answer(r.now(), alarm.Clear, api.Action{})}, nil)
		r.after(time.Second)
		if r.fork(from, 2, 20); len(r.accusations()) != want {
			t.Errorf("after storage %d has sent one, it has filed %v", from, r.accusations())
		}
	}
}

func TestAForkInAnotherShardsLogOrUnderAReplacedKeyAccusesNobody(t *testing.T) {
	foreign, rekeyed := newRig(t, func(c *roster.Config) { c.ShardSize = 2 }), newRevisedRig(t)
	rekeyed.rekey()
	rekeyed.agree(0, 1, 2, 3, 4)
	for _, r := range []*rig{foreign, rekeyed} {
		if r.fork(1, 1, 10); !r.sub.data.Vector().Forked(1) || len(r.records()) > 0 {
			t.Errorf("it holds %v, and files %+v", r.sub.data.Vector(), r.records())
		}
	}
}
