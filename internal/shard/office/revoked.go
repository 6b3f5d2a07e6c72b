package office

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/view"
)

// A revocation says how far the logs had been read when it was ordered. Another
// process may have read further by the time it hears of that, and shown what it
// found. It then adds a revocation with its own positions, and the others take in
// what lies between. So every ledger comes to hold the same, and none loses a row.

// tableRevoked has, for each sensor, the first revocation that this store obeyed.
const tableRevoked = 'K'

// rootKey holds the number of the root under which the store was last opened, unless that was the first.
var rootKey = []byte("Root number")

// MaxHeads is the heads in one revision, of a pin or a revocation.
const MaxHeads = 4096

// Logs is what a Revoker needs of the process that reads them.
type Logs interface {
	// ReadAfresh calls done once every holder of some subregions has been read again, as far as it answers.
	ReadAfresh(wall roster.Time, subregions []int, done func())
	// MayHideReceipts reports, after that, whether a subregion may have acknowledged readings that have not been read.
	MayHideReceipts(*view.Subregion) bool
	// EnterAgain takes in the claims of a revoked sensor that have come to count.
	EnterAgain(*view.Subregion, *signedlog.Batch)
	// ReadProofsAgain marks those of them that were withheld.
	ReadProofsAgain(*view.Subregion)
}

// Revoker has the ledger obey the revisions that revoke sensors.
type Revoker struct {
	book    *revision.Book
	signer  ed25519.PrivateKey
	ledger  *ledger.Ledger
	disk    disk.Disk
	log     *slog.Logger
	plan    *roster.Plan
	clock   view.Clock
	layout  *view.Layout
	process view.Process
	gossip  *catchup.Gossip
	office  *Office
	logs    Logs

	// keylessUntil is 0 unless a subregion was added, and its sensors got their keys late.
	keylessUntil view.Table[roster.Time]

	// seen is the state last looked at, and obeyed the revocations given to the ledger.
	seen   *revision.State
	obeyed map[revision.ID]bool
	// first has the first of each sensor, with the earliest slot that any excuses. widenings are later ones, until what they add has been entered.
	first     map[roster.SensorID]revision.Revocation
	widenings []revision.Revocation
	// lockouts has the sensors of owned homes whose slots are not excused yet: see excuse.
	lockouts map[roster.SensorID]*lockout
	// awaited has, by subregion, the positions that this process has yet to reach. ancestors is a cache for covers.
	awaited   map[int]signedlog.Vector
	ancestors map[ancestor]bool
}

// NewRevoker returns one that has yet to Start.
func NewRevoker(o *Office, logs Logs) *Revoker {
	r := &Revoker{book: o.book, signer: o.signer, ledger: o.ledger, disk: o.disk, log: o.log, plan: o.plan, clock: o.clock, layout: o.layout,
		process: o.process, gossip: o.gossip, office: o, logs: logs, keylessUntil: view.NewTable[roster.Time](o.layout),
		obeyed: map[revision.ID]bool{}, first: map[roster.SensorID]revision.Revocation{}, lockouts: map[roster.SensorID]*lockout{},
		awaited: map[int]signedlog.Vector{}, ancestors: map[ancestor]bool{}}
	o.ledger.TellBranches(r.LeadsTo)
	return r
}

// Start must come before the logs are replayed.
func (r *Revoker) Start() {
	r.recall()
	r.Follow()
	r.resumeTurns()
}

// recall obeys the revocations that the store has. The revisions are kept apart from
// the store, and may have to be learnt again.
func (r *Revoker) recall() {
	known := map[roster.SensorID]bool{}
	for _, revocation := range r.book.State().Revocations() {
		known[revocation.Sensor] = true
	}
	// A new root comes with all the revisions that count. Any other may be a thief's, who found this machine under the old one.
	root := codec.Encode(r.book.State().RootNumber)
	replaced := r.book.State().RootNumber > 0 && !bytes.Equal(r.disk.Get(rootKey), root)
	changes := []disk.Change{{Key: rootKey, Value: root}}
	r.disk.Scan([]byte{tableRevoked}, []byte{tableRevoked + 1}, func(key, value []byte) bool {
		var revocation revision.Revocation
		switch {
		case codec.DecodeOwn(value, &revocation) != nil || known[revocation.Sensor]:
		case replaced:
			changes = append(changes, disk.Delete(slices.Clone(key)))
		default:
			r.ledger.Revoke(revocation)
			r.await(revocation)
		}
		return true
	})
	if replaced {
		r.disk.Write(changes...)
	}
}

// Follow must be called before a batch is added to a log.
func (r *Revoker) Follow() {
	for r.seen != r.book.State() {
		r.seen = r.book.State()
		r.excuseKeyless()
		for id, revocation := range r.seen.Revocations() {
			if !r.obeyed[id] && r.plan.Exists(revocation.Sensor) { // or else once the process has reopened
				r.obeyed[id] = true
				if r.seen.GaveOutAgain(r.plan, id) { // the two sensors have one key, but the date is the other's
					revocation.First = roster.MaxPeriods
				}
				r.obey(revocation)
			}
		}
	}
}

func (r *Revoker) obey(revocation revision.Revocation) {
	r.ledger.Revoke(revocation)
	r.await(revocation)
	mark := binary.BigEndian.AppendUint32([]byte{tableRevoked}, uint32(revocation.Sensor))
	if first, later := r.first[revocation.Sensor]; later {
		r.widenings = append(r.widenings, revocation)
		if revocation.First < first.First {
			first.First = revocation.First
			r.first[first.Sensor] = first
			delete(r.lockouts, first.Sensor)
			r.disk.Write(disk.Change{Key: mark, Value: codec.Encode(first)})
		}
		return
	}
	r.first[revocation.Sensor] = revocation
	if home, _ := r.plan.Home(revocation.Sensor); !revocation.Excuses() && r.layout.Owned.Contains(home) {
		r.lockouts[revocation.Sensor] = &lockout{state: r.seen}
	}
	if r.disk.Get(mark) == nil {
		r.keepRead(revocation)
		r.disk.Write(disk.Change{Key: mark, Value: codec.Encode(revocation)})
	}
}

// keepRead adds what this process has read to a revocation.
func (r *Revoker) keepRead(revocation revision.Revocation) {
	for _, own := range inPieces(r.beyond(revocation)) {
		if err := r.book.Revise(r.signer, nil, revision.Change{RevokeSensor: &own}); err != nil {
			r.log.Error("cannot record what had been read of a revoked sensor", "sensor", own.Sensor, "error", err)
		}
	}
}

// beyond returns a revocation of the same sensor with this process's positions that the given one is not known to cover.
func (r *Revoker) beyond(revocation revision.Revocation) revision.Revocation {
	own := revision.Revocation{Sensor: revocation.Sensor, First: revocation.First, Logged: map[int]signedlog.Vector{}}
	// Those that it names may not be all: it may be from before a growth, or from a lost network where the id had another home.
	for _, s := range r.logsOf(own.Sensor) {
		sub := r.layout.Subregion(s)
		covered := func(h signedlog.Head) bool { return r.covers(revocation, sub.Data, h) }
		further := slices.DeleteFunc(r.positions(sub.Data, own.Sensor), covered)
		own.Logged[s] = slices.DeleteFunc(r.lastingPositions(sub, own.Sensor, further), covered)
	}
	return own
}

// logsOf returns the followed logs that can have a sensor's reports.
func (r *Revoker) logsOf(id roster.SensorID) []int {
	home, _ := r.plan.Home(id)
	return slices.DeleteFunc(view.Sources(r.plan, slices.Collect(r.plan.Around(home).All)), func(s int) bool { return !r.layout.Followed.Contains(s) })
}

// inPieces splits a revocation into as many as it takes for each to fit in a revision, or none if it has no position.
func inPieces(whole revision.Revocation) (pieces []revision.Revocation) {
	room := 0
	for _, s := range slices.Sorted(maps.Keys(whole.Logged)) {
		for _, h := range whole.Logged[s] {
			if room == 0 {
				pieces, room = append(pieces, revision.Revocation{Sensor: whole.Sensor, First: whole.First, Logged: map[int]signedlog.Vector{}}), MaxHeads
			}
			logged := pieces[len(pieces)-1].Logged
			logged[s], room = append(logged[s], h), room-1
		}
	}
	return pieces
}

// EnterWidenings enters the batches that later revocations have added to the first.
func (r *Revoker) EnterWidenings() {
	for _, w := range r.widenings {
		for s := range r.layout.Followed.All {
			if len(w.Logged[s]) > 0 {
				r.enterBetween(r.layout.Subregion(s), r.first[w.Sensor].Logged[s], w.Logged[s])
			}
		}
	}
	r.widenings = nil
}

func (r *Revoker) enterBetween(sub *view.Subregion, from, to signedlog.Vector) {
	for _, last := range to.Highest() {
		start := from.Of(last.Incarnation)
		if sub.Data.Vector().Forked(last.Incarnation) || !sub.Data.Has(start) {
			start = signedlog.Head{Incarnation: last.Incarnation} // the two may be on different branches
		}
		for b := range sub.Data.After(start) {
			if b.Head.Seq > last.Seq {
				break
			}
			r.logs.EnterAgain(sub, b)
			r.NoteRead(sub, b)
		}
	}
}

// ErrUnread refuses a revocation that would drop what has been logged and this process cannot read.
var ErrUnread = errors.New("this control process cannot read the log of every subregion where the sensor can be, so it cannot tell what has been logged: ask again, or ask another")

func (r *Revoker) revoke(id roster.SensorID, near []int, a api.Action) (api.Action, error) {
	for _, earlier := range r.book.State().Actions {
		if earlier.What == a.What && earlier.Subject == a.Subject {
			return earlier, nil // to order it again would let in what it has claimed since
		}
	}
	switch {
	case r.clock.Verdict() != clock.InStep:
		return a, ErrNoTime
	case slices.ContainsFunc(near, func(s int) bool { return r.logs.MayHideReceipts(r.layout.Subregion(s)) }):
		return a, ErrUnread
	}
	revocation := revision.Revocation{Sensor: id, First: roster.MaxPeriods, Logged: map[int]signedlog.Vector{}}
	room := MaxHeads // obeying it adds the positions that do not fit
	for _, s := range r.logsOf(id) {
		heads := r.lastingPositions(r.layout.Subregion(s), id, r.positions(r.layout.Subregion(s).Data, id))
		revocation.Logged[s] = heads[:min(len(heads), room)]
		room -= len(revocation.Logged[s])
	}
	err := r.book.Revise(r.signer, &a, revision.Change{RevokeSensor: &revocation})
	r.Follow()
	if l := r.lockouts[id]; l != nil && err == nil {
		l.taken = true
	}
	return a, err
}

// Revoke revokes a sensor of an owned home, once all that has been logged
// is read. It calls done with the entry in the operator log, when that is in force here. See Revoking for when it may be confirmed.
func (r *Revoker) Revoke(now roster.Time, id roster.SensorID, a api.Action, done func(api.Action, error)) {
	home, _ := r.plan.Home(id)
	near := slices.DeleteFunc(slices.Collect(r.plan.Around(home).All), func(s int) bool { return !r.layout.Followed.Contains(s) })
	read := func() {
		r.logs.ReadAfresh(now, near, func() {
			logged, err := r.revoke(id, near, a)
			if l := r.lockouts[id]; l == nil || !l.taken {
				r.disk.Write(disk.Delete(takingKey(id)))
			}
			done(logged, err)
		})
	}
	if _, revoked := r.first[id]; revoked {
		read()
		return
	}
	r.noteTaking(id)
	r.office.AfterSync(read)
}
