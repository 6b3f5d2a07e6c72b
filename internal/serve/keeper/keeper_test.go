package keeper

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/platform/disk"
)

// process is a control process in virtual time, 20 ms from the others.
type process struct {
	all   []*process
	index int
	// out loses all that it sends, gets and writes. refusing fails its queries, and shedding all but the brief ones.
	out, refusing, shedding atomic.Bool
	queryTime               atomic.Int64
	keeper                  atomic.Pointer[Keeper]
	// logged, of the first process, has the shard of each id whose action all have heard of. questions counts the searches that have come.
	logged    sync.Map
	questions atomic.Int32
}

// life is one start of a process.
type life struct {
	*process
	store kept.Store
	mu    sync.Mutex
}

func network(t *testing.T, n int) []*process {
	all := make([]*process, n)
	for i := range all {
		all[i] = &process{all: all, index: i}
		all[i].queryTime.Store(int64(300 * time.Millisecond))
	}
	for _, p := range all {
		p.start(disk.NewMemory())
		t.Cleanup(func() {
			p.keeper.Load().Close(0)
			time.Sleep(time.Second)
		})
	}
	return all
}

func (p *process) start(d disk.Disk) {
	l := &life{process: p, store: kept.Store{Disk: d}}
	k := New(l, l.store, kept.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Control: p.index}, slog.New(slog.DiscardHandler))
	p.keeper.Store(k)
	p.out.Store(false)
	go k.Run(k.life)
}

func (p *process) kill() disk.Disk {
	p.out.Store(true)
	p.keeper.Load().Close(0)
	synctest.Wait()
	return p.keeper.Load().store.Disk
}

func (p *process) act(subject any) string {
	a := api.Action{At: api.TimeOf(time.Now()), Subject: fmt.Sprint(subject)}
	p.keeper.Load().Keep(&a, []int{p.index}, api.Query{}, nil)
	return a.Kept
}

func (p *process) describe(id string) (api.Kept, bool) {
	all, sure := p.keeper.Load().Describe(context.Background(), []string{id})
	return all[0], sure
}

func (l *life) Now() api.Time { return api.TimeOf(time.Now()) }

func (l *life) Answer(ctx context.Context, o kept.Order, use func(*api.Answer)) error {
	if l.shedding.Load() && !o.Brief {
		return errors.New("it is short of CPU")
	}
	if l.refusing.Load() {
		return errors.New("the clock is unchecked")
	}
	if sleep(ctx, time.Duration(l.queryTime.Load())); ctx.Err() == nil {
		use(&api.Answer{Label: api.Unavailable})
	}
	return ctx.Err()
}

func (l *life) Put(r kept.Record, _ bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.out.Load() {
		l.store.Put(r)
	}
}

// Each process is a shard of its own, and a circle has circleSize of them.
const circleSize = 4

func (l *life) Circles(shards []int) (others []int, all bool) {
	others, all = l.Others()
	return slices.DeleteFunc(others, func(other int) bool {
		return !slices.ContainsFunc(append([]int{l.index}, shards...), func(shard int) bool { return shard/circleSize == other/circleSize })
	}), all
}

func (l *life) Others() (others []int, all bool) {
	for i := range len(l.all) - 1 {
		others = append(others, (l.index+1+i)%len(l.all))
	}
	return others, true
}

func (l *life) ShardsOf(id string) []int {
	if shard, logged := l.all[0].logged.Load(id); logged {
		return []int{shard.(int)}
	}
	return nil
}

func (l *life) Ask(_ context.Context, peer int, r Request) (Reply, error) {
	sent := !l.out.Load()
	if r.Describe != nil {
		l.all[peer].questions.Add(1)
	}
	if time.Sleep(20 * time.Millisecond); !sent || l.all[peer].out.Load() {
		return Reply{}, errors.New("no route")
	}
	return l.all[peer].keeper.Load().Serve(r)
}

func TestAStandInKeepsWhatItKnewIfTheTakerDies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, began := network(t, 3), api.TimeOf(time.Now())
		id := all[0].act("a")
		time.Sleep(50 * time.Millisecond)
		all[0].kill()
		if k, _ := all[2].describe(id); k.State != api.KeptTaking {
			t.Errorf("at first it is %v", k)
		}
		if _, k, sure := all[2].keeper.Load().Await(t.Context(), id, time.Second); !sure || k.State != api.KeptWhole || !k.StandIn || k.Taken != began+320 {
			t.Errorf("%#v", k)
		}
	})
}

func TestAStandInWaitsForASlowTaker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := network(t, 2)
		all[0].queryTime.Store(int64(5 * time.Second))
		if _, k, _ := all[1].keeper.Load().Await(t.Context(), all[0].act("a"), time.Second); k.State != api.KeptWhole || k.StandIn {
			t.Errorf("%#v", k)
		}
	})
}

func TestNoLaterAnswerStandsInForOneThatCouldNotBeHad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := network(t, 2)
		refuse := func(now bool) {
			all[0].refusing.Store(now)
			all[1].refusing.Store(now)
		}
		refuse(true)
		failed := all[0].act("a")
		time.Sleep(kept.Within + time.Second)
		refuse(false)
		lost := all[0].act("b")
		for i, d := range []disk.Disk{all[1].kill(), all[0].kill()} {
			time.Sleep(time.Minute)
			if all[1-i].start(d); i == 0 {
				if k, sure := all[1].describe(lost); k.State != api.KeptMissing || sure {
					t.Errorf("while its taker is out: %v, %v", k, sure)
				}
			}
		}
		time.Sleep(time.Minute)
		if k, _ := all[1].describe(failed); k.State != api.KeptFailed || !strings.Contains(k.Reason, "the clock is unchecked") {
			t.Error(k)
		}
		if k, sure := all[1].describe(lost); k.State != api.KeptMissing || !sure {
			t.Error(k, sure)
		}
	})
}

func TestHundredsAtOnceAreAllKeptOverASatellite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, began := network(t, 2), time.Now()
		all[0].queryTime.Store(int64(time.Second))
		var ids []string
		for i := range 800 {
			ids = append(ids, all[0].act(i))
		}
		if time.Since(began) > 0 {
			t.Error("the actions waited")
		}
		time.Sleep(kept.Within)
		for _, id := range ids {
			if k := all[1].keeper.Load().store.Describe(id); k.State != api.KeptWhole || k.StandIn {
				t.Fatalf("%#v", k)
			}
		}
	})
}

func TestNoAnswerIsLostToOneFaultAtATime(t *testing.T) {
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			rng, all := rand.New(rand.NewPCG(seed, 1)), network(t, 2+int(seed%3))
			var ids []string
			for round := range 12 {
				ids = append(ids, all[rng.IntN(len(all))].act(round))
				time.Sleep(time.Duration(1+rng.IntN(500)) * time.Millisecond)
				victim := all[rng.IntN(len(all))]
				d := victim.kill()
				if ids = append(ids, all[(victim.index+1)%len(all)].act("meanwhile")); rng.IntN(2) == 0 {
					d = disk.NewMemory()
				}
				time.Sleep(time.Duration(rng.IntN(20_000)) * time.Millisecond)
				victim.start(d)
				time.Sleep(3 * compareEvery)
			}
			time.Sleep(8 * compareEvery)
			for _, id := range ids {
				for _, p := range all {
					if k := p.keeper.Load().store.Describe(id); k.State != api.KeptWhole {
						t.Fatalf("seed %d: control %d has %v", seed, p.index, k)
					}
				}
			}
		})
	}
}

func TestAProcessIsBehindUntilItHasFetchedWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := network(t, 2)
		d := all[0].kill()
		for i := range 2000 {
			all[1].act(i)
		}
		time.Sleep(kept.Within)
		all[0].start(d)
		back, twin := all[0].keeper.Load(), all[1].keeper.Load()
		for _, behind := range []bool{true, false} {
			time.Sleep(3 * time.Second)
			if level := reflect.DeepEqual(back.Digests(), twin.Digests()); level == behind || back.Behind() != behind || twin.Behind() {
				t.Errorf("level: %v; behind: %v, and its twin %v", level, back.Behind(), twin.Behind())
			}
		}
	})
}

func TestEveryActionOfACrowdKeepsAnAnswerThoughQueriesAreShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := network(t, 1)[0]
		p.shedding.Store(true)
		var ids []string
		for i := range 400 {
			ids = append(ids, p.act(i))
		}
		time.Sleep(kept.Within / 2)
		for _, id := range ids {
			if k, _ := p.describe(id); !k.State.Signed() {
				t.Fatalf("%v", k)
			}
		}
	})
}

func TestAStarvedProcessKeepsTheLabelAndCountsHoweverLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := network(t, 1)[0]
		p.queryTime.Store(int64(kept.Within + time.Second))
		var ids []string
		for i := range 3 * mostAtOnce {
			ids = append(ids, p.act(i))
		}
		time.Sleep(4 * kept.Within)
		for _, id := range ids {
			if k, _ := p.describe(id); k.Late == nil || k.Late.Label != api.Unavailable || k.State.Signed() || !strings.HasPrefix(k.String(), "LATE") {
				t.Fatalf("%#v", k)
			}
		}
	})
}

func TestAStandInsAnswerBeatsTheTakersLateOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := network(t, 2)
		all[0].queryTime.Store(int64(time.Minute))
		id := all[0].act("a")
		for _, wait := range []time.Duration{2 * kept.Within, time.Minute} {
			time.Sleep(wait)
			if k, _ := all[1].describe(id); k.State != api.KeptWhole || !k.StandIn {
				t.Errorf("%#v", k)
			}
		}
	})
}
