package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// requireNeighboursAvailable asks about storage 3's two neighbours at both replicas, once a second for 90 s.
func requireNeighboursAvailable(t *testing.T, b *bench, everySecond func()) {
	t.Helper()
	seconds, reason := map[[2]int]int{}, ""
	for began := b.now; b.now.Sub(began) < 90*time.Second; {
		everySecond()
		b.run(time.Second)
		for c := range 2 {
			for _, s := range []int{2, 4} {
				if a := b.askAt(c, b.above80(s)); a.Label == api.Unavailable {
					seconds[[2]int{c, s}]++
					reason = a.Subregions[0].Reason
				}
			}
		}
	}
	if len(seconds) == 0 {
		t.Error("the backup was never believed")
	}
	for where, count := range seconds {
		if count > 30 {
			t.Errorf("at control %d, honest subregion %d was unavailable in %d of the queries, one a second for 90 s: %s", where[0], where[1], count, reason)
		}
	}
}

func backedUpBy3(log signedlog.Log) bool { return log.Subregion == 2 || log.Subregion == 4 }

func TestPagesOfTipsAreNoDelivery(t *testing.T) {
	b := running(t)
	for _, s := range []int{2, 4} {
		floor := signedlog.Horizon{Log: signedlog.Log{Subregion: s}, Floor: signedlog.Vector{{Incarnation: 7, Seq: 1 << 40}}}
		for c := range 2 {
			b.control(c).Receive(b.now, center(1-c), &message.Message{Horizon: floor.Sign(b.authority.Signer())})
		}
	}
	b.run(5 * time.Second)
	var held []func()
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		switch {
		case to == store(3) && m.Probe != nil:
			m.Probe.Version = 0 // so that each reply is whole
		case from == store(3) && m.Status != nil:
			for i := range m.Status.Holdings {
				if h := &m.Status.Holdings[i]; backedUpBy3(h.Log) && !h.Log.Office {
					h.Vector, h.Digest = nil, &signedlog.Hash{1} // "I have more tips than I can name here"
				}
			}
		case from == store(3) && m.Batches != nil && m.Batches.Fetch.Tips:
			// Each page is full, and each of its tips is below a floor, so every copy seems to have it.
			page := &message.Batches{Fetch: m.Batches.Fetch}
			for i := range uint64(message.PageSize) {
				page.Tips = append(page.Tips, signedlog.Head{Incarnation: 7, Seq: m.Batches.Fetch.After.Seq + 1 + i})
			}
			held = append(held, func() { b.control(to.Index).Receive(b.now, from, &message.Message{Batches: page}) })
			return nil
		}
		return m
	}
	requireNeighboursAvailable(t, b, func() {
		pages := held
		held = nil
		for _, send := range pages {
			send()
		}
	})
}

func TestANodesOwnBusyLinkExcusesNoStall(t *testing.T) {
	b := running(t)
	var held []func()
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		switch {
		case to == store(3) && m.Probe != nil:
			m.Probe.Version = 0 // so that each reply is whole
		case from == store(3) && m.Status != nil:
			var claimed []message.Holding
			for _, h := range m.Status.Holdings {
				if !backedUpBy3(h.Log) {
					claimed = append(claimed, h)
				}
			}
			for _, log := range []signedlog.Log{{Subregion: 2}, {Subregion: 2, Office: true}, {Subregion: 4}, {Subregion: 4, Office: true}} {
				claimed = append(claimed, message.Holding{Log: log, Vector: signedlog.Vector{{Incarnation: 7, Seq: 100}}})
			}
			m.Status.Holdings = claimed
		case from == store(3) && m.Batches != nil && m.Batches.Fetch.After.Incarnation == 7:
			notYet := &message.Batches{Fetch: m.Batches.Fetch, Declined: message.NotYet}
			held = append(held, func() { b.control(to.Index).Receive(b.now, from, &message.Message{Batches: notYet}) })
			return nil
		}
		return m
	}
	requireNeighboursAvailable(t, b, func() {
		replies := held
		held = nil
		for _, send := range replies {
			send()
		}
	})
}
