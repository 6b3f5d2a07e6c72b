package catchup

import (
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

const pageSize = message.PageSize

// claim is the tips that a peer says it holds. A peer with many tips sends only those that
// moved last, with a digest of them all. If the digest does not match the tips known here, the
// peer is asked to list them all, a page at a time.
type claim struct {
	tips signedlog.Vector
	// matched counts the leading tips that this copy is known to hold. 0 <= matched <=
	// len(tips).
	matched int

	// digest is the peer's latest, and named the tips that came with it.
	digest signedlog.Hash
	named  signedlog.Vector
	// While listing, only the tips up to listed are known to be the peer's.
	listing bool
	listed  signedlog.Head
	// changed is set if the digest may be newer than the first page.
	changed bool
	// listings counts those that have begun. A page is at least as new as the word that began its listing.
	listings uint32
	// again is set while a listing follows straight on another, whose tips are the peer's too.
	again bool
}

// update takes the peer's word. With a digest it is about some chains only, and its earlier
// word is kept while that names at most limit tips, so that lies cannot pile up.
func (c *claim) update(h message.Holding, limit int) {
	if h.Digest == nil || len(c.tips) > limit {
		c.forget()
	}
	before, named := c.tips, signedlog.Ordered(h.Vector)
	moved := movedSince(c.named, named)
	c.tips, c.named, c.matched = withChains(before, named), named, 0
	if h.Digest == nil {
		return
	}
	c.digest = *h.Digest
	switch {
	// A tip that is named again unchanged may be older than one that a listing has shown since.
	case c.try(named), c.try(c.tips), c.try(withChains(before, moved)):
	case c.listing:
		c.changed = true
	default:
		c.list()
	}
}

// try takes some tips for the peer's if they have its digest, and reports whether they do.
func (c *claim) try(tips signedlog.Vector) bool {
	if tips.Digest() != c.digest {
		return false
	}
	c.tips, c.matched, c.listing = tips, 0, false
	return true
}

func (c *claim) forget() { *c = claim{listings: c.listings} }

func (c *claim) list() {
	c.listing, c.listed, c.changed, c.again = true, signedlog.Head{}, false, false
	c.listings++
}

// awaits reports whether the reply to a fetch is the listing's next page.
func (c *claim) awaits(f message.Fetch) bool {
	return c.listing && f.Listing == c.listings && f.After == c.listed
}

// after returns the place of the first tip past h.
func after(tips signedlog.Vector, h signedlog.Head) int {
	i, found := slices.BinarySearchFunc(tips, h, signedlog.CompareHeads)
	if found {
		i++
	}
	return i
}

// takePage replaces the tips past listed, as far as the page goes. It reports
// whether there are more pages.
func (c *claim) takePage(heads []signedlog.Head) (more bool) {
	page := signedlog.Ordered(heads)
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
		c.again = true
	}
	return false
}

// unmatched returns the peer's tips from the first that is not settled.
func (c *claim) unmatched(settled func(signedlog.Head) bool) signedlog.Vector {
	known := c.tips
	if c.listing && !c.again {
		known = known[:after(known, c.listed)]
	}
	for c.matched < len(known) && settled(known[c.matched]) {
		c.matched++
	}
	return known[min(c.matched, len(known)):]
}
