package control_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
)

// passRevisions gives one control process all that another knows.
func (b *bench) passRevisions(from, to int) {
	if err := b.control(to).Revisions.Add(b.control(from).Revisions.State().Signed()...); err != nil {
		b.t.Fatal(err)
	}
}

func TestReplicasComeToKeepTheSameOfARevokedSensor(t *testing.T) {
	b := running(t)
	revoke := func(id roster.SensorID) {
		b.control(0).RevokeSensor(b.now, id, api.Action{What: "revoke", Subject: fmt.Sprint(id)}, func(api.Action, error) {})
		b.run(time.Second)
	}
	claim := func() {
		b.hear(2, b.skip(21))
		b.run(time.Second)
	}
	claim()
	revoke(21)
	claim() // control 1 has not heard of it yet, and may have shown this one
	b.expect(b.ask(2), api.Complete, 1, 0)
	b.passRevisions(0, 1)
	claim()
	b.passRevisions(1, 0)
	revoke(21)
	revoke(23)
	b.passRevisions(0, 1)
	b.hear(2, b.skip(23))
	b.run(b.plan.Lag)
	b.expect(b.askAt(1, b.above80(2)), api.Complete, 2, 0)

	b.start(center(1), disk.NewMemory())
	b.passRevisions(0, 1)
	b.run(5 * time.Second)
	for c := range 2 {
		b.expect(b.askAt(c, b.above80(2)), api.Complete, 2, 0)
	}
	if n := len(b.control(0).Revisions.State().IDs()); n != 5 {
		t.Errorf("it took %d revisions", n)
	}
}

// In the lost network that made the revocation, the id was that of a sensor far away.
func TestARevocationThatNamesOtherLogsTakesNoRowBack(t *testing.T) {
	b := running(t)
	b.hear(2, b.skip(21))
	b.run(b.plan.Lag)
	b.expect(b.ask(2), api.Complete, 1, 0)
	foreign := revision.Revocation{Sensor: 21, Logged: map[int]signedlog.Vector{40: nil}}
	if err := b.control(0).Revise(&api.Action{What: "revoke", Subject: "21"}, revision.Change{RevokeSensor: &foreign}); err != nil {
		t.Fatal(err)
	}
	b.run(time.Second)
	b.passRevisions(0, 1)
	b.hear(2, b.skip(21))
	b.run(b.plan.Lag)
	b.start(center(1), disk.NewMemory())
	b.passRevisions(0, 1)
	b.run(5 * time.Second)
	for c := range 2 {
		b.expect(b.askAt(c, b.above80(2)), api.Complete, 1, 0)
	}
}

func TestOrdersThatCannotBeCarriedOutAreRefused(t *testing.T) {
	b := running(t, func(c *roster.Config) { c.ShardSize, c.Replicas = 3, 1 })
	if err := b.revoke(21); err != nil {
		t.Fatal(err)
	}
	for id, what := range map[roster.SensorID]string{1: "repair", 21: "enroll", 41: "retire", roster.MaxSensors - 1: "retire"} {
		if b.control(0).ActOnSensor(b.now, id, api.Action{What: what}, nil, func() {}) == nil {
			t.Errorf("it would %s sensor %d", what, id)
		}
	}
}

func TestNoSensorIsRevokedByAWrongClock(t *testing.T) {
	b := running(t)
	s := b.restartSkewed(disk.NewMemory(), time.Hour)
	b.run(5 * time.Second)
	var err error
	s.RevokeSensor(b.now.Add(s.by), 21, api.Action{}, func(_ api.Action, failure error) { err = failure })
	if b.run(time.Second); !errors.Is(err, office.ErrNoTime) {
		t.Errorf("got %v", err)
	}
}

func TestAnUncheckedClockServesOnlyOnceCutOffAndHasOtherShardsCheckIt(t *testing.T) {
	for _, shardSize := range []int{5, 3} {
		b := running(t, func(c *roster.Config) { c.ShardSize = shardSize })
		if !b.control(0).MayAnswer(b.now) || b.control(0).MayAnswer(b.now.Add(time.Hour)) {
			t.Error("it may answer only by the time that was checked")
		}
		for s := range b.plan.Subregions() {
			b.kill(store(s))
		}
		b.work = nil
		b.start(center(0), disk.NewMemory())
		early := b.control(0).MayAnswer(b.now)
		b.run(20 * time.Second)
		if early || !b.control(0).MayAnswer(b.now) || b.control(0).Unchecked(b.now) != b.now || b.control(0).MayAnswer(b.now.Add(time.Hour)) {
			t.Errorf("in shards of %d; at its start: %v", shardSize, early)
		}
	}
}
