package control

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// holderSays has a storage node answer a probe with all that it claims.
func (r *rig) holderSays(from int, holdings ...message.Holding) {
	node := r.layout.node(from)
	serial := node.probing.Send(r.steady(), r.probes.nextRound())
	r.tell(from, message.Message{Status: &message.Status{Serial: serial, Whole: true, Incarnation: live, Chain: live,
		Version: node.version + 1, Trouble: message.Well, Holdings: holdings, Now: r.now()}})
}

// takeFetch removes and returns the latest fetch of a log that has gone to a node, or nil.
func (r *rig) takeFetch(to int, log signedlog.Log) (fetch *message.Fetch) {
	r.sent = slices.DeleteFunc(r.sent, func(m sentMessage) bool {
		wanted := m.to == to && m.Fetch != nil && m.Fetch.Log == log
		if wanted {
			fetch = m.Fetch
		}
		return wanted
	})
	return fetch
}

// heldUpFor calls act in each beat, and returns for how long subregion 2 was unavailable. Beat 0 follows a heartbeat.
func (r *rig) heldUpFor(total time.Duration, act func(beat int)) (unavailable time.Duration) {
	for beat := range int(total / (heartbeat / beats)) {
		r.after(heartbeat / beats)
		r.follower.renewTurns()
		for _, h := range r.sub.holders[1:] {
			r.follower.beginsToLag(h)
			if beat%beats == 0 {
				r.follower.countStall(h)
			}
		}
		if act(beat % beats); r.assessor.condition(r.sub) != availability.Available {
			unavailable += heartbeat / beats
		}
	}
	return unavailable
}

func madeUp(log signedlog.Log, seq uint64) message.Holding {
	return message.Holding{Log: log, Vector: signedlog.Vector{{Incarnation: 99, Seq: seq}}}
}

// refuteOffice has storage 1 claim a record and fail to bring it, so that it lags from then on and is not believed for that.
func (r *rig) refuteOffice() message.Holding {
	claim := madeUp(r.sub.office.Log, 1)
	r.holderSays(1, claim)
	r.tell(1, message.Message{Batches: &message.Batches{Fetch: *r.takeFetch(1, claim.Log)}})
	return claim
}

func TestNoTimingGivesALyingBackupMoreThanItsPatience(t *testing.T) {
	for name, begin := range map[string]func(*rig) func(beat int){
		"it hangs up after each claim": func(r *rig) func(int) {
			return func(beat int) {
				switch beat {
				case 0:
					r.holderSays(1, madeUp(r.sub.data.Log, 1))
					r.Disconnected(r.now(), message.StorageAddr(1))
				case beats - 1:
					r.Connected(r.now(), message.StorageAddr(1))
					r.holderSays(1)
				}
			}
		},
		"it lags in one log, and withdraws the other for each heartbeat": func(r *rig) func(int) {
			office := r.refuteOffice()
			return func(beat int) {
				if beat == beats-1 {
					r.holderSays(1, office)
				} else {
					r.holderSays(1, office, madeUp(r.sub.data.Log, 1))
				}
			}
		},
		"it withdraws its claim whenever its turn comes": func(r *rig) func(int) {
			own := madeUp(signedlog.Log{Subregion: 1}, 100)
			r.holderSays(1, own)
			fetch, office := r.takeFetch(1, own.Log), r.refuteOffice()
			return func(beat int) {
				if beat == beats/2 {
					r.holderSays(1, own, office)
					r.tell(1, message.Message{Batches: catchup.Decline(*fetch, message.AskHolder)})
					fetch = r.takeFetch(1, own.Log)
				}
				r.holderSays(1, own, office, madeUp(r.sub.data.Log, 100))
			}
		},
		"the other backup keeps the chain for it": func(r *rig) func(int) {
			claim := madeUp(r.sub.data.Log, 100)
			r.sub.holders[2].stalled, r.sub.holders[2].stalledAt = stallPatience, r.steady()
			r.holderSays(3, claim)
			return func(beat int) {
				r.holderSays(1, claim)
				for _, node := range []int{3, 1} {
					if fetch := r.takeFetch(node, claim.Log); fetch != nil {
						r.tell(node, message.Message{Batches: catchup.Decline(*fetch, message.AskHolder)})
					}
				}
			}
		},
		"the process has just caught up on many chains": func(r *rig) func(int) {
			r.startup.ready.Store(false)
			for chain := range signedlog.Incarnation(5) {
				r.sub.data.Append(r.signers[2].Signer, chain, nil)
			}
			r.holderSays(2, catchup.Holding(r.sub.data))
			r.follower.countStall(r.sub.holders[1])
			r.startup.ready.Store(true)
			return func(int) { r.holderSays(1, madeUp(r.sub.data.Log, 1)) }
		},
	} {
		r := newRig(t)
		if got := r.heldUpFor(2*time.Minute, begin(r)); got > stallPatience || got < stallPatience-heartbeat {
			t.Errorf("%s: the subregion was unavailable for %v", name, got)
		}
	}
}

// backupsCopy returns a copy of subregion 2's log that only the test has.
func (r *rig) backupsCopy() *signedlog.Archive {
	a, err := signedlog.Open(r.Plan, r.public, disk.NewMemory(), r.sub.data.Log)
	if err != nil {
		r.t.Fatal(err)
	}
	return a
}

// bulky returns a chain's next batches, of a fifth of a portion each.
func (r *rig) bulky(parent signedlog.Head, count int, fill byte) (all []*signedlog.Batch) {
	for range count {
		b := signedlog.Sign(r.signers[2].Signer, signedlog.Contents{Log: r.sub.data.Log, Parent: parent,
			Entries: slices.Repeat([][]byte{bytes.Repeat([]byte{fill}, 200)}, catchup.Portion/5/200)})
		all, parent = append(all, b), b.Head
	}
	return all
}

// hidesFromBackup has storage 1 serve a copy honestly, each reply after some seconds, while the primary
// names only what the process has. It returns for how long the subregion was available with some of the copy unread.
func (r *rig) hidesFromBackup(held *signedlog.Archive, seconds int, meanwhile func(*message.Batches)) (wrong time.Duration) {
	var reply *message.Batches
	h, left := r.sub.holders[1], 0
	r.heldUpFor(4*time.Minute, func(beat int) {
		r.holderSays(2, catchup.Holding(r.sub.data))
		r.holderSays(1, catchup.Holding(held))
		if left--; reply != nil && left <= 0 {
			meanwhile(reply)
			r.holderSays(2, catchup.Holding(r.sub.data))
			r.tell(1, message.Message{Batches: reply})
			reply = nil
			r.holderSays(2, catchup.Holding(r.sub.data))
		}
		if fetch := r.takeFetch(1, held.Log); fetch != nil {
			reply, left = catchup.Serve(held, *fetch), seconds*beats
		}
		if h.lagging && r.assessor.condition(r.sub) == availability.Available {
			wrong += heartbeat / beats
		}
	})
	if !h.data.Matched() || r.assessor.condition(r.sub) != availability.Available {
		r.t.Errorf("in the end the backup has been read: %v, and the subregion's condition is %v", h.data.Matched(), r.assessor.condition(r.sub))
	}
	return wrong
}

// outrun returns what a primary does that sends each reply's batches just before the backup's arrive, but for the last.
func (r *rig) outrun(last *signedlog.Batch) func(*message.Batches) {
	return func(reply *message.Batches) {
		for _, b := range reply.Batches {
			if b.Head != last.Head {
				r.sub.data.Add(b)
			}
		}
	}
}

func TestAPrimaryThatOutrunsItsBackupDoesNotGetItDisbelieved(t *testing.T) {
	for name, tc := range map[string]struct{ chains, seconds int }{"one long chain": {1, 3}, "short chains": {10, 3}, "slow replies": {1, 11}} {
		r := newRig(t)
		held := r.backupsCopy()
		var last *signedlog.Batch
		for chain := range signedlog.Incarnation(tc.chains) {
			for _, last = range r.bulky(signedlog.Head{Incarnation: live + chain}, 40/tc.chains, 0) {
				held.Add(last)
			}
		}
		if wrong := r.hidesFromBackup(held, tc.seconds, r.outrun(last)); wrong > 0 {
			t.Errorf("%s: for %v it was available without what the backup had", name, wrong)
		}
	}
}

// The search for the fork steps back too far, and then passes many batches that the process has.
func TestABackupIsBelievedOnItsWayToADeepFork(t *testing.T) {
	r := newRig(t)
	held, shared := r.backupsCopy(), r.bulky(root, 100, 0)
	fork := shared[len(shared)-1].Head
	for _, b := range slices.Concat(shared, r.bulky(fork, 30, 1)) {
		held.Add(b)
	}
	for _, b := range slices.Concat(shared, r.bulky(fork, 30, 2)) {
		r.sub.data.Add(b)
	}
	if wrong := r.hidesFromBackup(held, 3, func(*message.Batches) {}); wrong > 0 {
		t.Errorf("for %v it was available without the backup's branch", wrong)
	}
}

// repeatsThePrimary returns what a liar does that holds each fetch until the primary has logged more, and then gives that back.
func (r *rig) repeatsThePrimary(batches int) func(beat int) {
	tip := r.logIn(2).Head
	return func(beat int) {
		r.holderSays(1, message.Holding{Log: r.sub.data.Log, Vector: signedlog.Vector{{Incarnation: live, Seq: tip.Seq + 10*uint64(batches)}}})
		if beat != 0 {
			return
		}
		for _, b := range r.bulky(tip, batches, 0) {
			r.sub.data.Add(b)
			tip = b.Head
		}
		r.holderSays(2, catchup.Holding(r.sub.data))
		if fetch := r.takeFetch(1, r.sub.data.Log); fetch != nil {
			r.tell(1, message.Message{Batches: catchup.Serve(r.sub.data, *fetch)})
		}
	}
}

func TestRepeatingWhatThePrimaryHasJustSentIsNoDelivery(t *testing.T) {
	for batches, most := range map[int]time.Duration{1: stallPatience, 6: 2*stallPatience + steady.Patience} {
		r := newRig(t)
		got := r.heldUpFor(2*time.Minute, r.repeatsThePrimary(batches))
		if got > most || got < stallPatience-heartbeat {
			t.Errorf("with %d batches a second, the subregion was unavailable for %v", batches, got)
		}
	}
}

// The process reads hundreds of chains at once. The backup copies ten a second, which its replies tell by a digest alone.
func TestABackupIsBelievedWhileItListsChainsThatItsPrimaryMovedLongBefore(t *testing.T) {
	r := newRig(t)
	h, held := r.sub.holders[1], r.backupsCopy()
	r.follower.countStall(h)
	var lacking []*signedlog.Batch
	for chain := range signedlog.Incarnation(600) {
		lacking = append(lacking, r.sub.data.Append(r.signers[2].Signer, chain, nil))
	}
	r.holderSays(2, message.Holding{Log: held.Log, Digest: new(r.sub.data.Vector().Digest())})
	var page *message.Batches
	var lagged, disbelieved time.Duration
	r.heldUpFor(70*time.Second, func(beat int) {
		if len(lacking) > 0 {
			held.Add(lacking[0])
			lacking = lacking[1:]
		}
		if beat == 0 && page != nil {
			r.tell(1, message.Message{Batches: page})
		}
		r.holderSays(1, message.Holding{Log: held.Log, Digest: new(held.Vector().Digest())})
		if fetch := r.takeFetch(1, held.Log); fetch != nil {
			page = catchup.Serve(held, *fetch)
		}
		if h.lagging {
			if lagged += heartbeat / beats; !r.follower.holdsMore(h) {
				disbelieved += heartbeat / beats
			}
		}
	})
	if lagged < 50*time.Second || disbelieved > 0 {
		t.Errorf("it listed its tips for %v, and was disbelieved for %v", lagged, disbelieved)
	}
	lie := func(int) { r.holderSays(1, message.Holding{Log: held.Log, Digest: &signedlog.Hash{1}}) }
	if got := r.heldUpFor(2*time.Minute, lie); got > stallPatience || got < stallPatience-heartbeat {
		t.Errorf("once it had caught up, a lie held the subregion up for %v", got)
	}
}

func TestTwoNewChainsGiveALyingBackupNoMoreTime(t *testing.T) {
	r, chains := newRig(t), signedlog.Incarnation(0)
	got := r.heldUpFor(2*time.Minute, func(beat int) {
		if beat == 1 {
			chains = min(chains+1, 2)
			for chain := range chains {
				r.sub.data.Append(r.signers[2].Signer, chain, nil)
			}
			r.holderSays(2, catchup.Holding(r.sub.data))
		}
		r.holderSays(1, message.Holding{Log: r.sub.data.Log, Digest: &signedlog.Hash{1}})
	})
	if got > stallPatience || got < stallPatience-heartbeat {
		t.Errorf("the subregion was unavailable for %v", got)
	}
}

func TestAClaimTimedForTheHeartbeatStopsNoAuditButOneThatStandsDoes(t *testing.T) {
	r := newRig(t)
	office := r.refuteOffice()
	r.heldUpFor(5*time.Second, func(int) { r.holderSays(1, office) })
	r.holderSays(1, office, madeUp(r.sub.data.Log, 1))
	if got := r.assessor.condition(r.sub); got != availability.LogUnread {
		t.Fatalf("an answer does not heed the claim at once: %v", got)
	}
	if r.tendSubregion(r.sub); len(r.asked()) == 0 || (host{r.Node}).Condition(r.sub.index) != availability.Available {
		t.Error("a moment's claim costs a heartbeat")
	}
	r.after(heartbeat)
	if r.tendSubregion(r.sub); (host{r.Node}).Condition(r.sub.index) != availability.LogUnread {
		t.Error("a claim that has stood for a heartbeat is passed over")
	}
}
