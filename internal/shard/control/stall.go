package control

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// A backup that claims more than its primary has shown may hold stored readings
// that the primary hides, and the primary chooses how long they take to read.
// So the backup is believed, however slow it is. But it may be the liar: its
// word alone counts for only so long in each hour. Only a new batch is more than a word.
const (
	// stallPatience lets the longest reply cross a link of 256 kbit/s, and pagePatience one more page of tips.
	stallPatience = 12 * time.Second
	pagePatience  = 2 * time.Second
	stallMemory   = time.Hour
	// An honest primary writes to calmChains at a time: its own and a backlog's. A reply names the tips of twice as
	// many, so it takes stirsPerListing others to make a backup list its tips.
	calmChains      = 2
	stirsPerListing = 3
)

// stall is how long a backup's word has been taken.
type stall struct {
	// stalled is how long the holder's unproven claim alone has kept the subregion unavailable,
	// and listed how much of that it spent listing its tips. It last grew at stalledAt.
	stalled, listed time.Duration
	stalledAt       steady.Time
	// stallingSince is when the time that has yet to be added began, or 0 while none counts. listing is set if that goes on listing.
	stallingSince steady.Time
	listing       bool
	// believedSince is since when it has been believed to hold more, without a break, or 0.
	believedSince steady.Time

	// seen is the data log's position a heartbeat ago, and watched is set if the process had caught up by then.
	seen    signedlog.Vector
	watched bool
	// stirs counts the moves of chains other than the calm ones, since the holder last had the whole log.
	stirs int
	calm  []signedlog.Incarnation
}

// pagesTime is how long it may take to list the logs' tips, whose number the primary chooses, but for the last page.
func (h *holder) pagesTime() time.Duration {
	return pagePatience * time.Duration((len(h.sub.data.Vector())+len(h.sub.office.Vector()))/message.PageSize)
}

// forgiven returns how much of some listing the primary may have caused. The backup may get round to that much later.
func (h *holder) forgiven(listed time.Duration) time.Duration {
	return min(listed, time.Duration(h.stirs/stirsPerListing)*(h.pagesTime()+pagePatience))
}

// spentBy returns stalled and listed as of now. It leaves out most of any time for which this process has been held up.
func (st *stall) spentBy(now steady.Time) (stalled, listed time.Duration) {
	if st.stallingSince == 0 {
		return st.stalled, st.listed
	}
	more := min(now.Sub(st.stallingSince), 2*heartbeat)
	if st.listing {
		return st.stalled + more, st.listed + more
	}
	return st.stalled + more, st.listed
}

func (h *holder) hasTimeLeft(now steady.Time) bool {
	stalled, listed := h.spentBy(now)
	return stalled-h.forgiven(listed) < stallPatience+h.pagesTime()
}

// justClaimed reports whether the holder is believed on its word alone, and has been for less than a heartbeat.
func (st *stall) justClaimed(now steady.Time) bool {
	return st.stallingSince != 0 && now.Sub(st.believedSince) < heartbeat
}

// holdsMore reports whether a holder that queries no longer wait for is believed
// to have batches that the ledger has not read.
func (f *follower) holdsMore(h *holder) bool {
	if !h.lagging && !h.node.down || h.reading.BehindSince() == 0 {
		return false
	}
	return f.delivering(h) || h.hasTimeLeft(f.clock.Steady()) && (h.data.Credible() || h.office.Credible())
}

// holdsUp reports whether a subregion is unavailable for a backup's claim alone. While the
// primary does not answer, it may be this process that is cut off.
func (f *follower) holdsUp(h *holder) bool {
	primary := h.sub.holders[0]
	brings := func(other *holder) bool { return other != h && f.delivering(other) && f.holdsMore(other) }
	return h != primary && !primary.node.down && !primary.lagging && f.holdsMore(h) && !slices.ContainsFunc(h.sub.holders[1:], brings)
}

// atFault reports whether time counts against a backup. It does not while that waits to be asked.
func (f *follower) atFault(h *holder) bool {
	waits := h.queuedAt() != 0 && !h.node.down
	return f.holdsUp(h) && !f.delivering(h) && !waits
}

// reckon must be called whenever a holder may have begun or ceased to hold its subregion up. A
// liar chooses those moments, so a look at fixed times would miss them.
func (f *follower) reckon(h *holder) {
	if h.queuedAt() != 0 && f.pressing(h) {
		f.takeTurns()
	}
	now := f.clock.Steady()
	if h.stallingSince != 0 {
		h.stalled, h.listed = h.spentBy(now)
		h.stalledAt, h.stallingSince = now, 0
	}
	if now.Sub(h.stalledAt) > stallMemory || f.delivering(h) {
		h.stalled, h.listed = 0, 0
	}
	if !f.holdsMore(h) {
		h.believedSince = 0
	} else if h.believedSince == 0 {
		h.believedSince = now
	}
	if f.atFault(h) {
		h.stallingSince, h.listing = now, h.data.Listing()
	}
}

// countStall must be called once a heartbeat. What a process reads as it starts is no stirring: the backups had that already.
func (f *follower) countStall(h *holder) {
	f.reckon(h)
	before := h.seen
	switch stirs := h.look(); {
	case stirs > 0 && h.watched:
		h.stirs += stirs
	case h.stirs > 0 && h.data.Matched() && !h.data.Lacks(before):
		h.stalled, h.listed, h.stirs = h.stalled-h.forgiven(h.listed), 0, 0
	}
	h.watched = f.startup.ready.Load()
}

// look returns how many stirs there have been since it was last called. A reply may be too short for a forked chain's tips.
func (h *holder) look() (stirs int) {
	tips := h.sub.data.Vector()
	for _, tip := range tips {
		switch {
		case h.seen.Contains(tip):
		case tips.Forked(tip.Incarnation):
			stirs += stirsPerListing
		case !slices.Contains(h.calm, tip.Incarnation):
			stirs++
			h.calm = append(h.calm[max(0, len(h.calm)+1-calmChains):], tip.Incarnation)
		}
	}
	h.seen = tips
	return stirs
}
