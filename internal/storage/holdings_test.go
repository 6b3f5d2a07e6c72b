package storage_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/signedlog"
)

// named returns the tips of the node's own log in some holdings.
func named(holdings []message.Holding) signedlog.Vector {
	if i := slices.IndexFunc(holdings, func(h message.Holding) bool { return h.Log == signedlog.Log{Subregion: self} }); i >= 0 {
		return holdings[i].Vector
	}
	return nil
}

func TestABatchIsNamedOnceABackupConfirmsItOrAfterThreeSeconds(t *testing.T) {
	r := newRig(t)
	last := r.status()
	news := func() signedlog.Vector {
		last = r.since(last.Version)
		return named(last.Holdings)
	}
	confirmed := r.log(r.reading(self, 0))
	early := news()
	if r.tell(stored(4, confirmed)); early != nil || !news().Contains(confirmed.Head) || news() != nil {
		t.Error("a confirmed batch must be told of then, and once")
	}
	unconfirmed := r.log(r.reading(self, 1))
	if r.wait(3*time.Second - 1); news() != nil || !named(r.status().Holdings).Contains(confirmed.Head) {
		t.Error("a batch is named too soon")
	}
	if r.wait(1); !news().Contains(unconfirmed.Head) {
		t.Error("a batch that no backup confirms is not named")
	}
}

func TestTheVersionOfAnEarlierStartBringsEverything(t *testing.T) {
	r := newRig(t)
	b := r.log(r.reading(self, 0))
	r.sync()
	before := r.status()
	r.now = r.now.Add(time.Minute) // the rig takes its incarnations from the clock
	r.restart()
	r.status()
	if s := r.since(before.Version); !s.Whole || s.Incarnation == before.Incarnation || !named(s.Holdings).Contains(b.Head) {
		t.Errorf("it says %+v", s)
	}
}

// A sensor that has a receipt sends no more, so an answer without its reading would be wrongly complete.
func TestWhateverIsLostEachReplyNamesEveryBatchWithAReceipt(t *testing.T) {
	receipts := 0
	rapid.Check(t, func(rt *rapid.T) {
		r, x := newRig(t), newRig(t).alarming(self)
		var batches []*signedlog.Batch
		var version uint32
		var known []message.Holding
		confirmed := map[*signedlog.Batch]bool{}
		pick := func(rt *rapid.T) *signedlog.Batch {
			if len(batches) == 0 {
				rt.Skip()
			}
			return batches[len(batches)-1-rapid.IntRange(0, min(3, len(batches)-1)).Draw(rt, "age")]
		}
		rt.Repeat(map[string]func(*rapid.T){
			"hear": func(*rapid.T) {
				x.Value++
				r.node.Hear(r.now, r.seal(x))
				batches = append(batches, r.wait(0)...)
			},
			"wait": func(rt *rapid.T) {
				batches = append(batches, r.wait(rapid.SampledFrom([]time.Duration{100 * time.Millisecond, time.Second, 21 * time.Second}).Draw(rt, "for"))...)
			},
			"sync": func(*rapid.T) { r.sync() },
			"confirm": func(rt *rapid.T) {
				b := pick(rt)
				confirmed[b] = true
				r.tell(stored(2+2*rapid.IntRange(0, 1).Draw(rt, "backup"), b))
			},
			"leave":        func(rt *rapid.T) { r.tell(message.Message{Leave: &pick(rt).Head.Incarnation}) },
			"back up":      func(*rapid.T) { r.tell(message.Message{Push: r.batchOf(2)}) },
			"lose a reply": func(*rapid.T) { r.since(version) },
			"probe": func(rt *rapid.T) {
				s := r.since(version)
				if version, known = s.Version, catchup.Advanced(known, s.Holdings); s.Whole {
					known = s.Holdings
				}
				if whole := r.status().Holdings; !reflect.DeepEqual(known, whole) {
					rt.Fatalf("the replies add up to %+v, not %+v", known, whole)
				}
				for _, receipt := range r.receipts {
					if receipt.Custody {
						continue // a note, for which no sensor lets go of a reading
					}
					b := batches[slices.IndexFunc(batches, func(b *signedlog.Batch) bool {
						return slices.ContainsFunc(b.Entries, func(e []byte) bool { return report.IDOf(e) == receipt.Report })
					})]
					if receipts++; !confirmed[b] || named(known).Of(b.Head.Incarnation).Seq < b.Head.Seq {
						rt.Fatalf("%v has a receipt; confirmed: %v; named: %v", b.Head, confirmed[b], named(known))
					}
				}
			},
		})
	})
	if receipts == 0 {
		t.Error("no receipt was checked")
	}
}
