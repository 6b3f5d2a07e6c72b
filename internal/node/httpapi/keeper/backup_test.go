package keeper

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/kept"
)

func TestAStoreIsWholeForABackupOnlyWithEveryAnswerThatAnotherMayHave(t *testing.T) {
	for _, knownBy := range []string{"its action", "its summary"} {
		synctest.Test(t, func(t *testing.T) {
			all := network(t, 2)
			store := kept.Store{Disk: all[0].kill()}
			id := all[1].act("a")
			time.Sleep(time.Second)
			all[1].out.Store(true)
			var actions []api.Action
			switch record, _ := all[1].keeper.Load().store.Get(id); knownBy {
			case "its action":
				actions = []api.Action{{Kept: id}}
			case "its summary":
				store.Put(kept.Record{Head: record.Head})
			}
			all[0].start(store.Disk)
			if all[0].keeper.Load().CatchUp(t.Context(), actions) {
				t.Errorf("it is whole without an answer that it knows by %s", knownBy)
			}
			all[1].out.Store(false)
			if !all[0].keeper.Load().CatchUp(t.Context(), actions) || !store.Describe(id).State.HasEntries() {
				t.Errorf("it has not fetched an answer that it knows by %s", knownBy)
			}
		})
	}
}

func TestABackupWaitsForAnAnswerThatAnotherIsTakingAndNotForALostOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := network(t, 3)
		all[1].queryTime.Store(int64(5 * time.Second))
		lost := kept.IDOf(api.Action{At: api.TimeOf(time.Now())})
		k, actions := all[0].keeper.Load(), []api.Action{{Kept: all[1].act("a")}, {Kept: lost}}
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if k.CatchUp(brief, actions) {
			t.Error("it is whole before the answer has been taken")
		}
		if !k.CatchUp(t.Context(), actions) || k.lacks(actions[0].Kept) {
			t.Error("it is not whole afterwards")
		}
	})
}
