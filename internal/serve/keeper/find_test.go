package keeper

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
)

func TestASearchAsksOnlyTheCirclesThatShouldHaveAnAnswer(t *testing.T) {
	for _, want := range []api.KeptState{api.KeptWhole, api.KeptFailed, api.KeptTaking} {
		synctest.Test(t, func(t *testing.T) {
			all := network(t, 3*circleSize)
			taker, far := all[circleSize], all[2*circleSize]
			far.out.Store(true)
			for _, p := range all {
				p.refusing.Store(want != api.KeptWhole)
			}
			id := taker.act("a")
			all[0].logged.Store(id, taker.index)
			if want != api.KeptTaking {
				time.Sleep(kept.Within + 3*compareEvery)
			}
			if about, sure := all[0].describe(id); about.State != want || !sure || far.questions.Load() > 0 {
				t.Errorf("it is %v, not %v. Sure: %v. A far process was asked %d times", about, want, sure, far.questions.Load())
			}
		})
	}
}

func TestAnAnswerThatItsCircleLacksIsFoundAnywhereAndFetchedOnlyForABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := network(t, 2*circleSize)
		id := all[circleSize].act("a")
		all[0].logged.Store(id, 0)
		time.Sleep(time.Minute)
		k := all[0].keeper.Load()
		if r, about, sure := k.Await(t.Context(), id, time.Second); about.State != api.KeptWhole || !sure || len(r.Body) == 0 || !k.lacks(id) {
			t.Errorf("it is %v. Sure: %v. Stored: %v", about, sure, !k.lacks(id))
		}
		for _, p := range all[circleSize:] {
			p.out.Store(true)
		}
		if about, sure := all[0].describe(id); about.State != api.KeptMissing || sure || k.CatchUp(t.Context(), []api.Action{{Kept: id}}) {
			t.Errorf("with its holders out it is %v. Sure: %v", about, sure)
		}
		all[circleSize+1].out.Store(false)
		if !k.CatchUp(t.Context(), []api.Action{{Kept: id}}) || k.lacks(id) {
			t.Error("a backup has not fetched it")
		}
	})
}
