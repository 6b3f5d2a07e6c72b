package check

import (
	"strings"
	"time"

	"example.com/levee/api"
)

// missing judges each wanted reading up to the watermark that is not a row.
func (j *judge) missing(p *part) {
	sent := p.flight.from
	for _, r := range p.absent {
		if r.time > p.answer.Watermark {
			break
		}
		if !j.owed(r, sent) {
			continue
		}
		what := r.describe
		switch stored := r.stored(sent); {
		case j.history.ignored(r, p.flight):
			if r.gap != j.stamp && !j.mayGoUnnoticed(r, p) {
				j.broke(slotsAccounted, p, "%v is neither a row nor a gap", lazyText(what))
			}
		case stored && p.Label == api.Complete:
			j.broke(completeIsWhole, p, "%v is missing", lazyText(what))
		case before(r.acknowledged, sent) && !j.history.mayBeLost(r, p.flight):
			j.broke(storedSurvives, p, "%v is missing", lazyText(what))
		case r.gap == j.stamp:
		case !stored && j.mayGoUnnoticed(r, p):
		case before(r.witnessed[0], sent):
			j.broke(witnessedListed, p, "%v is neither a row nor a gap", lazyText(what))
		default:
			j.broke(slotsAccounted, p, "%v is neither a row nor a gap", lazyText(what))
		}
	}
}

// retained checks that being unavailable does not cover a loss. Nothing is called expired early; what
// the control center has shown is still listed; and once the network has had time to recover, the part
// still holds the readings that have long been acknowledged.
func (j *judge) retained(p *part) {
	h := j.history
	if h.options.Retention == 0 {
		return
	}
	expired := h.expiredBy(p.flight.to) + clockError
	if p.own && strings.Contains(p.Reason, "expired") && p.answer.To > h.oldest() && max(p.answer.From, h.oldest()-h.period) > expired {
		j.broke(nothingExpires, p, "%s", p.Reason)
	}
	// Another shard's part comes empty if that shard is too busy to answer.
	if h.options.Sharded && strings.HasPrefix(p.Reason, "no control process of shard") {
		return
	}
	recovered := h.recovered(p.Subregion, p.flight)
	for _, r := range p.absent {
		switch {
		case r.time <= expired || h.ignored(r, p.flight) || !j.owed(r, p.flight.from):
		case recovered && before(r.acknowledged, p.flight.from-recovery) && !h.mayBeLost(r, p.flight) && !j.awaitsRefill(r, p):
			j.broke(nothingExpires, p, "%v is missing", lazyText(r.describe))
		case r.gap != j.stamp && r.time <= p.answer.Watermark && h.controlsHave(r, r.shown, p.flight):
			j.broke(witnessedListed, p, "%v was shown at %v, and is now neither a row nor a gap", lazyText(r.describe), r.shown)
		}
	}
}

// owed reports whether the system answers for a reading at all. A captured
// sensor may keep one to itself, and of several versions the truth does not say
// which was acknowledged; any that an answer has shown is owed from then on.
func (j *judge) owed(r *reading, sent api.Time) bool {
	if r.sensor.captured == 0 || before(r.returned, sent) {
		return true
	}
	return r.other == nil && before(r.acknowledged, sent)
}

// mayGoUnnoticed reports whether the roster does not owe a slot of which no
// answer has shown anything: its sensor is retired, or a spare that was never heard.
// A band, which a replica may show before it hears of a revocation, does not make a later slot owed. A row does.
func (j *judge) mayGoUnnoticed(r *reading, p *part) bool {
	shown := r.shown
	if j.history.revokedBy(r.sensor, min(r.time, p.flight.to)) {
		shown = r.returned
	}
	return !before(shown, p.flight.from) && (j.ofUnheardSpare(r, p) || j.excused(r.sensor, r.time, p))
}

func (j *judge) ofUnheardSpare(r *reading, p *part) bool {
	s := r.sensor
	if owes := j.history.options.Owes; owes != nil && owes(s.id) || s.orders.enrolledFor(r.time, p.flight) {
		return false
	}
	heard := s.heard != nil && s.heard.time < r.time && before(s.heard.acknowledged, p.flight.from) && !j.history.revokedUnheard(s)
	return s.began > j.history.first+j.history.period && !heard
}

// excused reports whether a slot that the part does not list may be excused,
// and checks that the part then says so.
func (j *judge) excused(s *sensor, t api.Time, p *part) bool {
	excused := j.history.excused(s, t, p.Subregion, p.flight, p.server)
	if excused && p.Retired == 0 {
		j.broke(excusesAreCounted, p, "sensor %d's slot at %v is excused without a trace", s.id, t)
	}
	return excused
}

// silence checks that the slots which dead sensors owe are gaps.
func (j *judge) silence(p *part) {
	for _, f := range j.history.subregions[p.Subregion].dead {
		s := f.sensor
		if s.began == 0 || s.kind != p.kind || s.gap == j.stamp || s.captured != 0 || !p.wantsSensor(s.id) {
			continue
		}
		after := max(f.from, p.answer.From, s.began)
		slot := after + j.history.period - (after-s.began)%j.history.period
		if back := s.from(slot); f.to <= p.flight.to && len(back) > 0 && back[0].produced && j.mayHaveLeft(p.Subregion, slot, back[0]) {
			continue
		}
		if slot <= min(p.answer.To, p.answer.Watermark, f.to-1) && !j.excused(s, slot, p) {
			j.broke(silenceIsAGap, p, "sensor %d died at %v, but its slot at %v is no gap", s.id, f.from, slot)
		}
	}
}

// mayHaveLeft reports whether a later reading may show that its sensor, which
// drifts while it is dead, was no longer in a subregion at the time of a slot.
func (j *judge) mayHaveLeft(subregion int, slot api.Time, back *reading) bool {
	apart := max(int(back.subregion)-subregion, subregion-int(back.subregion))
	return apart > 0 && (j.history.options.Crossing == 0 || between(slot, back.time) <= time.Duration(apart)*j.history.options.Crossing)
}
