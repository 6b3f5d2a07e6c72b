package audit

import (
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/view"
)

// Everything here rests on a signature or a tag, so it is proof, not suspicion.

// maxProofBytes bounds the batches in one record; more take further records.
const maxProofBytes = 256 << 10

// judge holds a primary's statement against its own signed log. It reports
// false if it cannot, because the log has expired, forked or grown too large under it.
func (a *Auditor) judge(sub *view.Subregion, s *signedlog.Statement, signed codec.Signed) bool {
	if sub.Data.Outlived(&s.Inquiry) != nil || !sub.Data.Agrees(&s.Inquiry, sub.Primary().Chain()) {
		return false
	}
	logged, ok := sub.Data.Rows(&s.Inquiry)
	if !ok || slices.Equal(logged, s.Rows) {
		return ok
	}
	omitted := slices.DeleteFunc(without(logged, s.Rows), func(r signedlog.Row) bool { return a.ledger.Withheld(sub.Index, r) })
	a.accuseOfWithholding(sub, s, signed, omitted)
	if invented := without(s.Rows, logged); len(invented) > 0 && !a.askedAsOfThief(sub, s) {
		since := s.Inquiry.From + 1
		if first := invented[0]; a.plan.Exists(first.Sensor) {
			since = max(since, min(a.plan.PeriodStart(first.Period), s.Inquiry.To))
		}
		event := a.accusation(sub, since, "served a row that is not in its own signed log")
		// An accusation that already stands may rest on a hole that this store had at the start.
		if event != nil || a.states.Of(sub).audits == 0 {
			sub.Data.ConfirmAbsence(&s.Inquiry, invented[0])
		}
		if event != nil {
			a.office.Record(sub, office.Record{Event: event, Proof: &office.Proof{Statement: signed}}, nil)
		}
	}
	return true
}

// askedAsOfThief reports whether an inquiry named a batch, in the node's own chain, that a
// stolen key has signed. The node has then answered from its own batches with those numbers.
func (a *Auditor) askedAsOfThief(sub *view.Subregion, s *signedlog.Statement) bool {
	b := sub.Data.Batch(s.Inquiry.AsOf.Of(s.Incarnation))
	return b != nil && b.Superseded(a.public)
}

// without returns the rows of a that b lacks. Both are sorted.
func without(a, b signedlog.Rows) (rest signedlog.Rows) {
	for _, r := range a {
		if _, found := slices.BinarySearchFunc(b, r, signedlog.CompareRows); !found {
			rest = append(rest, r)
		}
	}
	return rest
}

func (a *Auditor) accuseOfWithholding(sub *view.Subregion, s *signedlog.Statement, signed codec.Signed, omitted signedlog.Rows) {
	if len(omitted) == 0 {
		return
	}
	var batches []*signedlog.Batch
	size, since := 0, roster.Never
	flush := func() {
		if len(batches) > 0 {
			event := a.accusation(sub, since, "left readings that it had signed for out of a signed answer")
			// The cheat chooses how large its statements are, and records are kept for good.
			if event != nil || a.states.Of(sub).proofs.Take(a.clock.Steady(), len(signed)+size) {
				a.office.Record(sub, office.Record{Event: event, Proof: &office.Proof{Statement: signed, Batches: batches}}, nil)
			}
		}
		batches, size = nil, 0
	}
	for b := range sub.Data.Find(&s.Inquiry, omitted) {
		hidden := a.hidden(b, s)
		// Whoever stole a key can sign a batch that the rekeyed node has never seen.
		if len(hidden) == 0 || b.Superseded(a.public) {
			continue
		}
		if size+len(b.Signed) > maxProofBytes {
			flush()
		}
		for _, r := range hidden {
			since = min(since, a.plan.TimeOf(r.Slot))
		}
		batches, size = append(batches, b), size+len(b.Signed)
	}
	flush()
}

// hidden returns the authentic reports that a statement withholds from a batch.
func (a *Auditor) hidden(b *signedlog.Batch, s *signedlog.Statement) (reports []*report.Report) {
	for _, entry := range signedlog.Withheld(a.plan, b, s) {
		if r := a.ledger.Authentic(entry); r != nil && !a.ledger.Ignores(b, r.Sensor) {
			reports = append(reports, r)
		}
	}
	return reports
}

// accusation returns the event that flags a primary from a given time until
// an operator clears it, or nil if it is flagged so already.
func (a *Auditor) accusation(sub *view.Subregion, since roster.Time, deed string) *alarm.Event {
	who := sub.Primary().Addr().Name()
	if sub.Alarms.Doubted(string(who), since, roster.Never) {
		return nil
	}
	return &alarm.Event{At: a.clock.Date(), Step: alarm.Raise, Since: since, Proven: []message.Name{who}, Finding: alarm.Finding{Kind: api.Misbehaviour, Cause: string(who),
		Reason: fmt.Sprintf("Storage %d %s. Its own signatures prove it.", sub.Index, deed)}}
}

// AccuseSensor flags a sensor that told one slot two ways. The ledger already
// makes that slot suspect, so one record for each sensor is enough. It puts in
// doubt the time for which the sensor was captured and nobody knew. Under a wrong clock the date may still be deep in a backlog.
func (a *Auditor) AccuseSensor(c report.Claim) {
	if !a.layout.Owned.Contains(c.Subregion) {
		return
	}
	sub, who, taken := a.layout.Subregion(c.Subregion), message.SensorName(c.Sensor), a.plan.TimeOf(c.Slot)
	if sub.Alarms.DealtWith(who, taken) {
		return
	}
	a.office.Record(sub, office.Record{Event: &alarm.Event{At: a.clock.Date(), Step: alarm.Raise, Since: taken, Until: max(taken, a.clock.Date(), a.clock.Vouched()), Deed: taken, Proven: []message.Name{who},
		Finding: alarm.Finding{Kind: api.Misbehaviour, Cause: string(who),
			Reason: fmt.Sprintf("Sensor %d gave two versions of its reading at %v, both under its own key.", c.Sensor, taken)}}}, nil)
}

// AccuseOfDisowning puts the subregion in doubt until an operator clears it.
func (a *Auditor) AccuseOfDisowning(sub *view.Subregion) {
	who, now := sub.Primary().Addr().Name(), a.clock.Date()
	cause := fmt.Sprintf("%s keeps batches back", who) // not the cause of a proof, which it must not take the place of
	if !a.layout.Owned.Contains(sub.Index) || sub.Alarms.Standing(api.Misbehaviour, cause) != nil {
		return
	}
	a.office.Record(sub, office.Record{Event: &alarm.Event{At: now, Step: alarm.Raise, Since: now.Add(-a.plan.Lag), Suspects: []message.Name{who},
		Finding: alarm.Finding{Kind: api.Misbehaviour, Cause: cause, Reason: fmt.Sprintf(
			"Storage %d is keeping readings back. It said that it had logged a batch, and then that it has none. No fault of its link or disk explains that.", sub.Index)}}}, nil)
}
