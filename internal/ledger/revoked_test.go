package ledger_test

import (
	"testing"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

func TestARevokedSensorCountsOnlyUpToItsPlaceInTheLog(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	other, far := a.id+1, a.plan.Members(4)[0]
	for _, seq := range []uint64{5, 3} { // revocations add up
		a.Revoke(revision.Revocation{Sensor: a.id, Logged: map[int]signedlog.Vector{2: {{Incarnation: 1, Seq: seq}}}})
	}
	a.Revoke(revision.Revocation{Sensor: far})
	own, others := reading(a.id, 1, 2, 400), reading(other, 1, 2, 400)
	b := batchOf(a.sealed(own), a.recalling(2, own), a.carrying(other, 1, own), a.carrying(a.id, 1, others), a.sealed(others))
	for head, counts := range map[signedlog.Head]bool{{Incarnation: 1, Seq: 5}: true, {Incarnation: 1, Seq: 6}: false, {Incarnation: 2, Seq: 1}: false} {
		b.Head = head
		all := a.Verify(b)
		if all[0].HasReading != counts || (len(all[1].Earlier) > 0) != counts || (len(all[2].Witnessed) > 0) != counts || all[3].Revoked == counts {
			t.Errorf("at %v, its own word should count: %v", head, counts)
		}
		if len(all[3].Witnessed) != 1 || !all[4].HasReading {
			t.Errorf("at %v, another sensor's word was struck", head)
		}
	}
	if near := a.RevocationsNear(roster.Span{First: 2, Last: 2}); len(near) != 2 || len(a.RevocationsNear(roster.Span{First: 3, Last: 3})) != 3 {
		t.Errorf("near subregion 2 are %v", near)
	}
}

func TestARevocationExcusesFromItsFirstSlotWhateverFollows(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	a.now = a.plan.PeriodStart(10)
	a.Obey(ledger.Order{Sensor: a.id, Verb: ledger.Retire, At: 1, First: 4})
	a.Revoke(revision.Revocation{Sensor: a.id, First: 6})
	a.enter(reading(a.id, 7, 2, 400)) // from before the revocation was known
	a.Revoke(revision.Revocation{Sensor: a.id + 1, First: 6})
	a.Obey(ledger.Order{Sensor: a.id + 1, Verb: ledger.Enroll, At: 1, First: 8})
	a.enter(reading(a.id+1, 0, 2, 400))
	if first, second := a.silent(a.id, 2), a.silent(a.id+1, 2); first != "[0-3]" || second != "[1-5]" || a.Sensors(2, a.now)[0].State != "revoked" {
		t.Errorf("they are silent in %s and %s", first, second)
	}
}

func TestOnlyALaterOppositeOrderOvertakes(t *testing.T) {
	waited := ledger.Order{Verb: ledger.Retire, At: 5}
	for known, want := range map[ledger.Order]bool{
		{Verb: ledger.Enroll, At: 6}: true,
		{Verb: ledger.Enroll, At: 5}: false,
		{Verb: ledger.Retire, At: 6}: false,
		{Verb: ledger.Void, At: 6}:   false,
	} {
		a := accountOf(t, sealingPlan(t))
		waited.Sensor, known.Sensor = a.id, a.id
		alone := a.Overtaken(waited)
		if a.Obey(known); alone || a.Overtaken(waited) != want {
			t.Errorf("%+v should overtake: %v", known, want)
		}
	}
}

func TestOnlyTheOwnerVoidsARetirementAndNotOnARevokedSensorsWord(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	next := a.plan.Members(1)[0]
	a.Obey(ledger.Order{Sensor: a.id, Verb: ledger.Retire})
	a.Obey(ledger.Order{Sensor: next, Verb: ledger.Retire})
	struck := reading(a.id, 1, 2, 0)
	struck.HasReading, struck.Revoked = false, true
	if voids := a.Voids([]ledger.Verified{struck, reading(next, 1, 2, 400)}); voids != nil {
		t.Errorf("it orders %+v", voids)
	}
}
