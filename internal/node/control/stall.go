package control

import (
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
	// stalled is how long the holder's unproven claim alone has kept the subregion
	// unavailable. It last grew at stalledAt, and the holder last began to lag at laggedAt.
	stalled             time.Duration
	stalledAt, laggedAt steady.Time
	// seen is the data log's position a heartbeat ago, and stirredAt when it last moved as no honest primary's does.
	seen      signedlog.Vector
	stirredAt steady.Time
}

// patience allows for listing the log's tips, whose number the primary chooses.
func (h *holder) patience() time.Duration {
	return stallPatience + pagePatience*time.Duration((len(h.sub.data.Vector())+len(h.sub.office.Vector()))/message.PageSize)
}

// holdsMore reports whether a holder that queries no longer wait for is believed
// to have batches that the ledger has not read.
func (f *follower) holdsMore(h *holder) bool {
	if !h.lagging && !h.node.down || h.reading.BehindSince() == 0 {
		return false
	}
	return f.delivering(h) || h.stalled < h.patience() && (h.data.Credible() || h.office.Credible())
}

// atFault reports whether time counts against a backup. It does only while its primary answers: otherwise it may be this process
// that is cut off. Nor does it after the primary has stirred its log, which can keep an honest backup listing its tips.
func (f *follower) atFault(h *holder) bool {
	primary := h.sub.holders[0]
	return !f.delivering(h) && !f.excused(h) && !primary.node.down && !primary.lagging && f.clock.Steady().Sub(h.stirredAt) >= h.patience()
}

// countStall must be called once a heartbeat.
func (f *follower) countStall(h *holder) {
	now, tips := f.clock.Steady(), h.sub.data.Vector()
	if stirred(h.seen, tips) {
		h.stirredAt = now
	}
	h.seen = tips
	if now.Sub(h.stalledAt) > stallMemory || f.delivering(h) {
		h.stalled = 0
	}
	if f.holdsMore(h) && f.atFault(h) {
		h.stalled, h.stalledAt = h.stalled+heartbeat, now
	}
}

// endStall takes the end of a claim. One that is always withdrawn just before the heartbeat is counted here.
func (f *follower) endStall(h *holder) {
	if now := f.clock.Steady(); h.lagging && h.laggedAt > h.stalledAt && now.Sub(h.laggedAt) < heartbeat && f.atFault(h) {
		h.stalled, h.stalledAt = h.stalled+now.Sub(h.laggedAt), now
	}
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
