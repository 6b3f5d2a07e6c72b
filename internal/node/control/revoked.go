package control

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// A revocation says how far the logs had been read when it was ordered. Another
// process may have read further by the time it hears of that, and shown what it
// found. It then adds a revocation with its own positions, and the others take in
// what lies between. So every ledger comes to hold the same, and none loses a row.

// tableRevoked has, for each sensor, the first revocation that this store obeyed.
const tableRevoked = 'K'

// revoker has the ledger obey the revisions that revoke sensors.
type revoker struct {
	book     *revision.Book
	signer   ed25519.PrivateKey
	ledger   *ledger.Ledger
	disk     disk.Disk
	log      *slog.Logger
	plan     *roster.Plan
	clock    *timekeeping
	layout   *layout
	follower *follower

	// seen is the state last looked at, and obeyed the revocations given to the ledger.
	seen   *revision.State
	obeyed map[revision.ID]bool
	// first has the first of each sensor. widenings are later ones, until what they add has been entered.
	first     map[roster.SensorID]revision.Revocation
	widenings []revision.Revocation
}

// recall must come before the logs are replayed. The revisions are kept apart from
// the store, and may have to be learnt again.
func (r *revoker) recall() {
	known := map[roster.SensorID]bool{}
	for _, revocation := range r.book.State().Revocations() {
		known[revocation.Sensor] = true
	}
	r.disk.Scan([]byte{tableRevoked}, []byte{tableRevoked + 1}, func(_, value []byte) bool {
		var revocation revision.Revocation
		if codec.DecodeOwn(value, &revocation) == nil && !known[revocation.Sensor] {
			r.ledger.Revoke(revocation)
		}
		return true
	})
}

// follow must be called before a batch is added to a log.
func (r *revoker) follow() {
	for r.seen != r.book.State() {
		r.seen = r.book.State()
		for id, revocation := range r.seen.Revocations() {
			if !r.obeyed[id] {
				r.obeyed[id] = true
				r.obey(revocation)
			}
		}
	}
}

func (r *revoker) obey(revocation revision.Revocation) {
	r.ledger.Revoke(revocation)
	if _, later := r.first[revocation.Sensor]; later {
		r.widenings = append(r.widenings, revocation)
		return
	}
	r.first[revocation.Sensor] = revocation
	mark := binary.BigEndian.AppendUint32([]byte{tableRevoked}, uint32(revocation.Sensor))
	if r.disk.Get(mark) != nil {
		return
	}
	own := revision.Revocation{Sensor: revocation.Sensor, First: revocation.First, Logged: map[int]signedlog.Vector{}}
	for s, logged := range revocation.Logged {
		if r.layout.followed.Contains(s) && !logged.Covers(r.layout.subregion(s).data.Vector()) {
			own.Logged[s] = r.layout.subregion(s).data.Vector().Highest()
		}
	}
	if len(own.Logged) > 0 {
		if err := r.book.Revise(r.signer, nil, revision.Change{RevokeSensor: &own}); err != nil {
			r.log.Error("cannot record what had been read of a revoked sensor", "sensor", own.Sensor, "error", err)
		}
	}
	r.disk.Write(disk.Change{Key: mark, Value: codec.Encode(revocation)})
}

// enterWidenings visits the batches that later revocations have added to the first.
func (r *revoker) enterWidenings(enter func(*subregion, *signedlog.Batch)) {
	for _, w := range r.widenings {
		first := r.first[w.Sensor]
		for s := range r.layout.followed.All {
			if _, listed := first.Logged[s]; !listed {
				continue
			}
			for _, last := range w.Logged[s] {
				for b := range r.layout.subregion(s).data.After(first.Logged[s].Of(last.Incarnation)) {
					if b.Head.Seq > last.Seq {
						break
					}
					enter(r.layout.subregion(s), b)
				}
			}
		}
	}
	r.widenings = nil
}

// ErrUnread refuses a revocation that would drop what has been logged and this process cannot read.
var ErrUnread = errors.New("this control process cannot read the log of every subregion where the sensor can be, so it cannot tell what has been logged: ask again, or ask another")

// RevokeSensor revokes a sensor of an owned home, once all that has been logged
// is read. It calls done with the entry in the operator log, when that is on this disk.
func (n *Node) RevokeSensor(now roster.Time, id roster.SensorID, a api.Action, done func(api.Action, error)) {
	home, _ := n.Plan.Home(id)
	near := slices.DeleteFunc(slices.Collect(n.Plan.Around(home).All), func(s int) bool { return !n.layout.followed.Contains(s) })
	n.Begin(now, query.Query{Subregions: near}, func() { done(n.revoker.revoke(id, near, a)) })
}

// mayHideReceipts reports whether a subregion may have acknowledged readings that
// have not been read. Each is on either backup, and on the primary unless that hides or has lost it.
func (f *follower) mayHideReceipts(sub *subregion) bool {
	unread := func(h *holder) bool { return h.node.down || h.lagging }
	backups := sub.holders[1:]
	return unread(sub.holders[0]) && slices.ContainsFunc(backups, unread) || slices.ContainsFunc(backups, f.holdsMore)
}

func (r *revoker) revoke(id roster.SensorID, near []int, a api.Action) (api.Action, error) {
	home, _ := r.plan.Home(id)
	for _, earlier := range r.book.State().Actions {
		if earlier.What == a.What && earlier.Subject == a.Subject {
			return earlier, nil // to order it again would let in what it has claimed since
		}
	}
	switch {
	case r.clock.Verdict() != clock.InStep:
		return a, ErrNoTime
	case slices.ContainsFunc(near, func(s int) bool { return r.follower.mayHideReceipts(r.layout.subregion(s)) }):
		return a, ErrUnread
	}
	revocation := revision.Revocation{Sensor: id, First: r.ledger.NewOrder(r.clock.Now(), r.clock.Now(), id, ledger.Revoke).First, Logged: map[int]signedlog.Vector{}}
	for _, s := range Sources(r.plan, slices.Collect(r.plan.Around(home).All)) {
		if r.layout.followed.Contains(s) {
			revocation.Logged[s] = r.layout.subregion(s).data.Vector().Highest()
		}
	}
	err := r.book.Revise(r.signer, &a, revision.Change{RevokeSensor: &revocation})
	r.follow()
	return a, err
}
