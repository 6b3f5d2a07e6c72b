package control

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.com/levee/internal/platform/disk"
)

// While storage is out, a revision may be in force at just two control processes. One that has since lost its
// revisions cannot take storage's word that it has them all again. It must have had those of
// every partner, which is a process whose disk can confirm one with its own.

var (
	// exchangedKey holds the origin of the disk on which it has, or else lostMark. Stores of earlier releases have neither.
	exchangedKey = []byte("Met all")
	lostMark     = []byte("lost")
	// savedKey holds how many revisions it has saved. They are kept apart from the store, and can be lost without it.
	savedKey = []byte("Saved revisions")
)

// refill is whether the process has every revision that it has ever confirmed.
type refill struct {
	// exchanged is set once it is sure to, and lost while it is known to have had a disk or a book replaced since.
	exchanged, lost bool
	// saved is what savedKey holds.
	saved int
}

// loadExchanged must come before anything is read from storage.
func (c *comparer) loadExchanged() {
	if blob := c.disk.Get(savedKey); len(blob) == 4 {
		c.saved = int(binary.BigEndian.Uint32(blob))
	}
	mark := c.disk.Get(exchangedKey)
	empty := !slices.ContainsFunc(c.of, func(state comparison) bool { return state.stocked })
	c.lost = mark == nil && empty || mark != nil && !bytes.Equal(mark, c.origin) || c.gossip.Book().State().Len() < c.saved
	if c.exchanged = mark != nil && !c.lost; c.lost {
		c.disk.Write(disk.Change{Key: exchangedKey, Value: lostMark})
	}
}

// saveExchanged needs no sync: a process that loses the one record only doubts, and the other is a lower bound.
func (c *comparer) saveExchanged() {
	// A share's plan may be from before a second replica was added.
	alone := c.startup.plan.Controls() == 1 && c.startup.ready.Load() && c.gossip.HeardMostNodes() && c.startup.reopening.latest() == c.startup.plan
	// Revisions are the whole network's, so it may have confirmed some before its own subregions began.
	if c.startup.startedBy(c.startup.plan.Start) || alone {
		c.noteExchanged()
	}
	book := c.gossip.Book()
	if state := book.State(); state.Len() != c.saved && book.Saved(state) {
		c.saved = state.Len()
		c.disk.Write(disk.Change{Key: savedKey, Value: binary.BigEndian.AppendUint32(nil, uint32(c.saved))})
	}
}

func (c *comparer) noteExchanged() {
	if !c.exchanged {
		c.disk.Write(disk.Change{Key: exchangedKey, Value: c.origin})
		c.exchanged, c.lost = true, false
	}
}

// ExchangedWithPartners tells the process that it has had every partner's revisions since its start.
func (n *Node) ExchangedWithPartners() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.comparer.noteExchanged()
}

// MayHaveLostRevisions reports whether its disk may be new or a copy, and some partner has yet to give it its revisions.
func (n *Node) MayHaveLostRevisions() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.comparer.exchanged
}

// Refilling is MayHaveLostRevisions, but false for a store that an earlier release has left, which shows no loss.
func (n *Node) Refilling() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.comparer.lost
}
