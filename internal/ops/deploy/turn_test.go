package deploy

import (
	"errors"
	"testing"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// amend signs the next edition as if it had been taken in a turn with these voters.
func (a authority) amend(change roster.Amendment, voters ...int) shareWriter {
	return a.sign(func(r *Root) (err error) {
		next := *r.Directory
		change.Edition = r.Plan.Edition() + 1
		next.Plan, err = r.Plan.Amended(change)
		a.must(err)
		seats, err := next.seatAdded(r.Layout, r.State(), func(string) bool { return true })
		return errors.Join(err, r.Revise(nil, revision.Change{Amend: &change, Place: seats, Turn: &revision.Turn{After: r.State().Editions(), Voters: voters}}))
	})
}

func TestAQuorumOutlastsLostDisks(t *testing.T) {
	a := newAuthority(t, planned(t, t.TempDir(), 4, machines(4)).Path)
	a.amend(roster.Amendment{Replicas: 3})
	plan := a.amend(roster.Amendment{Growth: &roster.Growth{Subregions: 6, Sensors: 2, From: 9}}).Plan
	q, down := quorum{plan: plan, next: a.amend(roster.Amendment{Replicas: 1}).Plan, edition: 2, shared: true}, errors.New("down")
	for name, tc := range map[string]struct {
		err    error
		enough bool
	}{
		"all control processes":       {q.checkControls(nil), true},
		"all but one that is to go":   {q.checkControls(map[int]error{2: down}), true},
		"all but two that are to go":  {q.checkControls(map[int]error{1: down, 2: down}), false},
		"all but one that stays":      {q.checkControls(map[int]error{0: down}), false},
		"a twin and most nodes":       {q.checkShards(votes{1: {Storage: []int{0, 1, 2, 3, 4, 5}}}, map[int]error{0: down, 2: down}), true},
		"a twin and half the nodes":   {q.checkShards(votes{1: {Storage: []int{0, 1, 2, 3, 4}}}, map[int]error{0: down}), false},
		"no replica of a shard":       {q.checkShards(nil, map[int]error{0: down, 1: down, 2: down}), false},
		"most nodes, through several": {q.checkStorage(votes{0: {Storage: []int{0, 1, 2}}, 1: {Storage: []int{4, 5, 6}}}, 0), true},
		"half, twice over":            {q.checkStorage(votes{0: {Storage: []int{0, 1, 2, 3, 4}}, 1: {Storage: []int{0, 1, 2, 3, 4}}}, 2), false},
		"added nodes, once settled":   {q.checkStorage(votes{0: {Storage: []int{4, 5, 6, 7, 8, 9}}}, 2), true},
		"added nodes, before that":    {q.checkStorage(votes{0: {Storage: []int{4, 5, 6, 7, 8, 9}}}, 1), false},
		"all copies":                  {q.checkShared(votes{0: {}, 1: {}}), true},
		"a record on one replica":     {q.checkShared(votes{0: {}, 1: {Unshared: []int{3}}}), false},
		"the same kept answers":       {q.checkShared(votes{0: {Kept: map[string][]byte{"2027": {1}}}, 1: {Kept: map[string][]byte{"2027": {1}}}}), true},
		"an answer on one replica":    {q.checkShared(votes{0: {Kept: map[string][]byte{"2027": {1}}}, 1: {Kept: map[string][]byte{"2027": {2}}}}), false},
	} {
		if (tc.err == nil) != tc.enough {
			t.Errorf("%s: %v", name, tc.err)
		}
	}
}

func TestOnlyAReplicaThatTookPartLosesItsStore(t *testing.T) {
	a := newAuthority(t, planned(t, t.TempDir(), 8, machines(4)).Path)
	a.amend(roster.Amendment{Replicas: 3}, 0, 1)
	a.amend(roster.Amendment{Replicas: 2}, 0, 1, 2)
	a.amend(roster.Amendment{Replicas: 3}, 0, 1)
	a.amend(roster.Amendment{Replicas: 1}, 0, 1)
	if w := a.amend(roster.Amendment{Retention: 1 << 50}, 0); !w.handedOver(1) || w.handedOver(2) {
		t.Errorf("control 1 has handed over: %v, and control 2: %v", w.handedOver(1), w.handedOver(2))
	}
}

func TestRekeyingARemovedReplicaBringsNoMachineBack(t *testing.T) {
	a, removed := newAuthority(t, planned(t, t.TempDir(), 8, machines(5)).Path), message.ControlAddr(1)
	before := a.amend(roster.Amendment{Replicas: 1})
	host := before.HostOf(removed)
	a.remove(host)
	a.rekey(removed)
	w := a.now()
	if !w.Removed(host) || w.issuer.book.State().Generation(removed.Process()) != 1 || w.issuer.operator.Access.Token == before.issuer.operator.Access.Token {
		t.Errorf("%s is removed: %v, and the generation is %d", host, w.Removed(host), w.issuer.book.State().Generation(removed.Process()))
	}
}

func TestEveryCopyOfTheAuthorityGivesKeysToTheSensorsOfSettledGrowth(t *testing.T) {
	a := newAuthority(t, planned(t, t.TempDir(), 8, machines(4)).Path)
	if w := a.amend(roster.Amendment{Growth: &roster.Growth{Spares: 1, From: 9}}); w.manifest.Keyed != 0 {
		t.Error("they have keys before it is settled")
	}
	if w := a.sign(func(r *Root) error { return r.Revise(nil, revision.Change{Settle: r.State().Editions()}) }); w.manifest.Keyed != 1 {
		t.Error("they have none once it is")
	}
}
