package control

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"sync/atomic"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/signedlog"
)

// In a network that an earlier release restored, horizons that name no era may be its own or the lost network's.
// A process that has the logs has obeyed all of its own. It signs those again, and obeys no other.
// One with an empty disk needs them to begin its chains, so it takes them until it has been filled. It has no holder
// delete anything meanwhile, and is not filled until most holders bear out what it has taken.

// fillingKey is in the store while marker.filling is set.
var fillingKey = []byte("Filling")

// marker has the process's horizons name the era.
type marker struct {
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
	if m.filling.Load() && !slices.ContainsFunc(m.layout.subregions, (*subregion).unfilled) {
		m.filling.Store(false)
		m.reissue()
		m.disk.Write(disk.Delete(fillingKey))
	}
}

// voidIfLost tells a node that it has obeyed a lost network's horizon, if neither this process nor any other holder has
// expired as much. An earlier release let such a node join as it was, so it cannot tell that by itself.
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
		return other != h && !level
	}
	if own, _ := s.Archive.Horizon(); !own.Covers(theirs) && len(h.sub.holders) > 1 && !slices.ContainsFunc(h.sub.holders, differs) {
		x.out.Send(node.addr, &message.Message{Void: signed})
	}
}

// unfilled reports whether the process has yet to be level with most holders, or with the only one that has kept its disk.
func (sub *subregion) unfilled() bool {
	level, bare := 0, 0
	for _, h := range sub.holders {
		switch {
		case h.node.replied == 0 || !h.data.Matched() || !h.office.Matched():
		case len(h.data.Claimed()) > 0 && h.data.expiredAlike() && h.office.expiredAlike():
			level++
		case len(h.data.Claimed()) == 0 || h.data.lacksExpiredChains():
			bare++
		}
	}
	return 2*level <= len(sub.holders) && level+bare < len(sub.holders)
}

func (s *source) expiredAlike() bool { return catchup.Expired(s.Archive) == s.reminders.claimed }

// lacksExpiredChains reports whether a holder has expired nothing, and has none of the chains that the process has floors for.
func (s *source) lacksExpiredChains() bool {
	horizon, _ := s.Archive.Horizon()
	return s.reminders.claimed == message.Expired{} && len(horizon.Floor) > 0 &&
		!slices.ContainsFunc(horizon.Floor, func(floor signedlog.Head) bool { return s.Claimed().Of(floor.Incarnation).Seq != 0 })
}
