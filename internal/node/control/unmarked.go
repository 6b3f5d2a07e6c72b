package control

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"sync/atomic"

	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// In a network that an earlier release restored, horizons that name no era may be its own or the lost network's.
// A process that has the logs has obeyed all of its own. It signs those again, and obeys no other.
// One with an empty disk needs them to begin its chains, so it takes them until it has been filled. None can be undone,
// so it takes only those that the holders bear out. It has no holder delete anything meanwhile, and is not filled until it is level with them.

// fillingKey is in the store while marker.filling is set.
var fillingKey = []byte("Filling")

// marker has the process's horizons name the era.
type marker struct {
	plan   *roster.Plan
	clock  *timekeeping
	book   *revision.Book
	disk   disk.Disk
	layout *layout
	signer ed25519.PrivateKey
	// filling is read without the lock.
	filling atomic.Bool
}

func (m *marker) presentEra() keys.Era {
	era := m.book.PresentEra()
	era.Marked = era.Marked || !m.filling.Load()
	return era
}

// open must be called once the logs' keys have presentEra.
func (m *marker) open() {
	stocked := slices.ContainsFunc(m.layout.subregions, func(sub *subregion) bool { return len(sub.data.Vector()) > 0 })
	if era := m.book.PresentEra(); !stocked && era.Number != 0 && !era.Marked {
		m.disk.Write(disk.Change{Key: fillingKey, Value: []byte{1}})
	}
	m.filling.Store(m.disk.Get(fillingKey) != nil)
	m.reissue()
}

func (m *marker) reissue() {
	for _, sub := range m.layout.subregions {
		sub.data.Reissue(m.signer)
		sub.office.Reissue(m.signer)
	}
}

func (m *marker) tick() {
	if m.filling.Load() && !slices.ContainsFunc(m.layout.subregions, m.unfilled) {
		m.filling.Store(false)
		m.reissue()
		m.disk.Write(disk.Delete(fillingKey))
	}
}

// doubts reports whether a horizon that a node has shown names no era, and may be the lost network's.
// It must come from the node itself: a leader shows only those that it has obeyed.
func (x *expirer) doubts(node *storageNode, signed codec.Signed) bool {
	if signed == nil || !x.marker.filling.Load() {
		return false
	}
	theirs, err := signedlog.OpenHorizon(signed, x.public)
	if err != nil || theirs.Era != 0 {
		return false
	}
	s, h := node.source(theirs.Log)
	if s == nil || x.marker.outranRetention(h) {
		return true
	}
	alone := !slices.ContainsFunc(h.sub.holders, func(other *holder) bool {
		copied, _ := other.node.source(theirs.Log)
		return other != h && (other.node.replied == 0 || copied.Listing() || !copied.lacksChainsOf(theirs))
	})
	return !alone && !h.borneOut(theirs.Log)
}

// borneOut reports whether most holders have expired at least as much of a log as this one.
func (h *holder) borneOut(log signedlog.Log) bool {
	own, _ := h.node.source(log)
	agreeing := 0
	for _, other := range h.sub.holders {
		if copied, _ := other.node.source(log); other.node.replied != 0 && !copied.reminders.claimed.Behind(own.reminders.claimed) {
			agreeing++
		}
	}
	return 2*agreeing > len(h.sub.holders)
}

// outranRetention reports whether a holder has let go of readings that every retention this network has had would still keep.
// That tells a survivor from the others even where survivors are most of the holders.
func (m *marker) outranRetention(h *holder) bool {
	shortest := m.plan.Origin().Retention
	for _, a := range m.book.State().Amendments {
		if a.Retention != 0 {
			shortest = min(shortest, a.Retention)
		}
	}
	expired := h.data.reminders.claimed.Time
	return expired != 0 && expired > m.clock.Date().Add(clock.Tolerance-shortest)
}

// voidIfLost tells a node that it has obeyed a lost network's horizon, if neither this process nor any other holder has
// expired as much, but for those that have outrun the retention. An earlier release let such a node join as it was, so it cannot tell that by itself.
func (x *expirer) voidIfLost(node *storageNode, signed codec.Signed) {
	theirs, err := signedlog.OpenHorizon(signed, x.public)
	if !errors.Is(err, signedlog.ErrOtherEra) || theirs.Era != 0 {
		return
	}
	s, h := node.source(theirs.Log)
	if s == nil || !x.reminds(h) {
		return
	}
	differs := func(other *holder) bool {
		level := !other.node.down && len(other.data.Claimed()) > 0 && other.data.expiredAlike() && other.office.expiredAlike()
		return other != h && !level && (x.clock.Verdict() != clock.InStep || !x.marker.outranRetention(other))
	}
	if own, _ := s.Archive.Horizon(); !own.Covers(theirs) && len(h.sub.holders) > 1 && !slices.ContainsFunc(h.sub.holders, differs) {
		x.out.Send(node.addr, &message.Message{Void: signed})
	}
}

// unfilled reports whether the process has yet to be level with most holders, or with all that have anything to give it.
func (m *marker) unfilled(sub *subregion) bool {
	level, bare, outliers := 0, 0, 0
	for _, h := range sub.holders {
		switch {
		case h.node.replied == 0:
		case m.outlier(h):
			outliers++
		case !h.data.Matched() || !h.office.Matched():
		case len(h.data.Claimed()) > 0 && h.data.expiredAlike() && h.office.expiredAlike():
			level++
		case len(h.data.Claimed()) == 0 || h.data.lacksExpiredChains():
			bare++
		}
	}
	if level == 0 {
		return bare < len(sub.holders)
	}
	return 2*(level+outliers) <= len(sub.holders) && level+bare+outliers < len(sub.holders)
}

// outlier reports whether a holder has expired more than this process, and waiting will not bear that out.
func (m *marker) outlier(h *holder) bool {
	if m.outranRetention(h) {
		return m.clock.Verdict() == clock.InStep
	}
	ahead := func(s *source) bool {
		return catchup.Expired(s.Archive).Behind(s.reminders.claimed) && !h.borneOut(s.Archive.Log)
	}
	return (ahead(&h.data) || ahead(&h.office)) && !slices.ContainsFunc(h.sub.holders, func(other *holder) bool { return other.node.replied == 0 })
}

func (s *source) expiredAlike() bool { return catchup.Expired(s.Archive) == s.reminders.claimed }

// lacksExpiredChains reports whether the process has floors, and the holder nothing of their chains.
func (s *source) lacksExpiredChains() bool {
	horizon, _ := s.Archive.Horizon()
	return len(horizon.Floor) > 0 && s.lacksChainsOf(horizon)
}

// lacksChainsOf reports whether a holder has expired nothing, and has none of the chains that a horizon has floors for.
func (s *source) lacksChainsOf(horizon signedlog.Horizon) bool {
	return s.reminders.claimed == message.Expired{} &&
		!slices.ContainsFunc(horizon.Floor, func(floor signedlog.Head) bool { return s.Claimed().Of(floor.Incarnation).Seq != 0 })
}
