package keeper

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/platform/known"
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

// survivorHasAll reports whether process 1 can stand in for process 0, which is lost after an action and whatever follows that.
func survivorHasAll(t *testing.T, act func(all []*process) (id string)) (has bool) {
	synctest.Test(t, func(t *testing.T) {
		all := network(t, 2)
		id := act(all)
		time.Sleep(4 * kept.Within)
		all[0].kill()
		has = all[1].keeper.Load().HasAll(t.Context(), []api.Action{{Kept: id}})
	})
	return has
}

const tooLong = int64(kept.Within + time.Second)

func TestALostProcessHasNoOnlyCopyOfWhatItsTakerSaidWasNotKept(t *testing.T) {
	for name, hinder := range map[string]func(*process){
		"NOT KEPT": func(p *process) { p.refusing.Store(true) },
		"LATE":     func(p *process) { p.queryTime.Store(tooLong) },
	} {
		for taker := range 2 {
			if !survivorHasAll(t, func(all []*process) string { hinder(all[0]); hinder(all[1]); return all[taker].act("a") }) {
				t.Errorf("an answer that control %d called %s may be on the lost disk", taker, name)
			}
		}
	}
}

func TestALostTakerMayHaveTheAnswerForWhichItsStandInWasLate(t *testing.T) {
	if survivorHasAll(t, func(all []*process) string {
		all[1].queryTime.Store(tooLong)
		id := all[0].act("a")
		time.Sleep(50 * time.Millisecond)
		all[0].out.Store(true)
		return id
	}) {
		t.Error("the taker's own answer is given up")
	}
}

func TestKnownIssueAnAnswerThatNoProcessHadPassesForALostOnesOnlyCopy(t *testing.T) {
	has := survivorHasAll(t, func(all []*process) string {
		id := kept.IDOf(api.Action{At: api.TimeOf(time.Now())})
		if k, sure := all[1].describe(id); k.State != api.KeptMissing || !sure {
			t.Error(k, sure)
		}
		return id
	})
	known.IssueIf(t, !has, "the survivor does not remember that the other lacked it too")
}
