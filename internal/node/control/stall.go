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
	// calmTips is how many of its tips an honest primary moves in a heartbeat: those of its chain and of a backlog.
	calmTips = 2
)

// stall is how long a backup's word has been taken.
type stall struct {
	// stalled is how long the holder's unproven claim alone has kept the subregion unavailable. It last grew at stalledAt.
	stalled   time.Duration
	stalledAt steady.Time
	// stallingSince is when the time that has yet to be added began, or 0 while none counts.
	stallingSince steady.Time
	// seen is the data log's position a heartbeat ago, and stirredAt when it last moved as no honest primary's does.
	seen      signedlog.Vector
	stirredAt steady.Time
	// watched is set if the process had caught up by the time of seen.
	watched bool
}

// patience allows for listing the log's tips, whose number the primary chooses.
func (h *holder) patience() time.Duration {
	return stallPatience + pagePatience*time.Duration((len(h.sub.data.Vector())+len(h.sub.office.Vector()))/message.PageSize)
}

// stalledBy leaves out most of any time for which this process has been held up.
func (st *stall) stalledBy(now steady.Time) time.Duration {
	if st.stallingSince == 0 {
		return st.stalled
	}
	return st.stalled + min(now.Sub(st.stallingSince), 2*heartbeat)
}

// holdsMore reports whether a holder that queries no longer wait for is believed
// to have batches that the ledger has not read.
func (f *follower) holdsMore(h *holder) bool {
	if !h.lagging && !h.node.down || h.reading.BehindSince() == 0 {
		return false
	}
	return f.delivering(h) || h.stalledBy(f.clock.Steady()) < h.patience() && (h.data.Credible() || h.office.Credible())
}

// holdsUp reports whether a subregion is unavailable for a backup's claim alone. While the
// primary does not answer, it may be this process that is cut off.
func (f *follower) holdsUp(h *holder) bool {
	primary := h.sub.holders[0]
	brings := func(other *holder) bool { return other != h && f.delivering(other) && f.holdsMore(other) }
	return h != primary && !primary.node.down && !primary.lagging && f.holdsMore(h) && !slices.ContainsFunc(h.sub.holders[1:], brings)
}

// atFault reports whether time counts against a backup. It does not while that waits
// to be asked, nor after the primary has stirred its log, which can keep an honest backup listing its tips.
func (f *follower) atFault(h *holder) bool {
	waits := h.queuedAt() != 0 && !h.node.down
	return f.holdsUp(h) && !f.delivering(h) && !waits && f.clock.Steady().Sub(h.stirredAt) >= h.patience()
}

// reckon must be called whenever a holder may have begun or ceased to hold its subregion up. A
// liar chooses those moments, so a look at fixed times would miss them.
func (f *follower) reckon(h *holder) {
	if h.queuedAt() != 0 && f.pressing(h) {
		f.takeTurns()
	}
	now := f.clock.Steady()
	if h.stallingSince != 0 {
		h.stalled, h.stalledAt, h.stallingSince = h.stalledBy(now), now, 0
	}
	if now.Sub(h.stalledAt) > stallMemory || f.delivering(h) {
		h.stalled = 0
	}
	if f.atFault(h) {
		h.stallingSince = now
	}
}

// countStall must be called once a heartbeat. What a process reads as it starts is no stirring: the backups had that already.
func (f *follower) countStall(h *holder) {
	tips := h.sub.data.Vector()
	if h.watched && stirred(h.seen, tips) {
		h.stirredAt = f.clock.Steady()
	}
	h.seen, h.watched = tips, f.startup.ready.Load()
	f.reckon(h)
}

// stirred reports whether many chains have moved between two positions, or one that has rival branches.
func stirred(before, now signedlog.Vector) bool {
	moved := 0
	for _, tip := range now {
		if before.Contains(tip) {
			continue
		}
		if moved++; moved > calmTips || now.Forked(tip.Incarnation) {
			return true
		}
	}
	return false
}
