package replica

import (
	"slices"

	"example.com/levee/internal/archive"
	"example.com/levee/internal/peer"
)

// pageSize is how many tips one reply lists.
const pageSize = 1024

// claim is the tips that a peer says it holds. A peer with many names only
// those that moved last, and a digest of all. If that does not add up with
// what it said before, it is asked to list them, a page at a time.
type claim struct {
	tips archive.Vector
	// matched counts the tips, from the first, that are known to be held here.
	matched int

	// digest is the peer's latest.
	digest archive.Hash
	// While listing, only the tips up to listed are known to be the peer's.
	listing bool
	listed  archive.Head
	// changed is set if the digest is newer than the first page.
	changed bool
}

// update takes the peer's word about the whole log.
func (c *claim) update(h peer.Holding, limit int) {
	if h.Digest == nil {
		*c = claim{}
	}
	c.move(h, limit)
}

// move takes the peer's word about some chains. Its earlier word is kept only
// while it names at most limit tips, so that lies cannot pile up.
func (c *claim) move(h peer.Holding, limit int) {
	if len(c.tips) > limit {
		*c = claim{}
	}
	recent := archive.Ordered(h.Vector)
	kept := slices.DeleteFunc(slices.Clone(c.tips), func(t archive.Head) bool { return len(recent.Tips(t.Incarnation)) > 0 })
	c.tips, c.matched = archive.Ordered(append(kept, recent...)), 0
	if h.Digest == nil {
		return
	}
	c.digest = *h.Digest
	switch {
	case c.tips.Digest() == c.digest:
		c.listing = false
	case c.listing:
		c.changed = true
	default:
		c.list()
	}
}

func (c *claim) list() { c.listing, c.listed, c.changed = true, archive.Head{}, false }

// after returns the place of the first tip past h.
func after(tips archive.Vector, h archive.Head) int {
	i, found := slices.BinarySearchFunc(tips, h, archive.CompareHeads)
	if found {
		i++
	}
	return i
}

// takePage replaces the tips past listed, as far as the page goes. It reports
// whether there are more pages.
func (c *claim) takePage(heads []archive.Head) (more bool) {
	page := archive.Ordered(heads)
	page = page[after(page, c.listed):]
	before := c.tips[:after(c.tips, c.listed)]
	c.matched = 0
	if len(page) >= pageSize {
		c.listed = page[len(page)-1]
		c.tips = slices.Concat(before, page, c.tips[after(c.tips, c.listed):])
		return true
	}
	c.tips, c.listing = slices.Concat(before, page), false
	if c.changed && c.tips.Digest() != c.digest {
		c.list()
	}
	return false
}

// unmatched returns the peer's tips from the first that the copy lacks.
func (c *claim) unmatched(a *archive.Archive) archive.Vector {
	known := c.tips
	if c.listing {
		known = known[:after(known, c.listed)]
	}
	for c.matched < len(known) && a.Has(known[c.matched]) {
		c.matched++
	}
	return known[min(c.matched, len(known)):]
}
