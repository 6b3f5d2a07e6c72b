package attack

import (
	"slices"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// forgedValue is 123.4: alarming enough to start an evacuation.
const forgedValue roster.Value = 1234

// hides reports whether the row is one that the attack wants nobody to see.
func (t *capturedStorage) hides(p *activeAttack, r signedlog.Row) bool {
	return !t.Plan.Scale(r.Sensor).Normal.Contains(r.Value) && t.Plan.TimeOf(r.Slot) >= p.From && p.wants(r.Slot)
}

// falsify rewrites the honest node's statement and signs it again.
func (t *capturedStorage) falsify(a *message.Answer) *message.Answer {
	s, err := signedlog.OpenStatement(a.Statement, t.public)
	if err != nil {
		return a
	}
	t.fork.restate(s)
	if s.Inquiry.Subregion != t.index {
		if t.doing(LyingBackup) != nil {
			s.Rows = t.forge(s.Rows[:len(s.Rows)/2], &s.Inquiry)
		}
	} else if p := t.doing(Hide, HideBatches, TwoFaced, ForgeRows, AlterRows, ReplayRows, DuplicateRows); p != nil {
		s.Rows = t.falseRows(p, s.Rows, &s.Inquiry)
	}
	slices.SortFunc(s.Rows, signedlog.CompareRows)
	signed := s.Sign(t.own.Signer)
	if s.Rows.Digest() == t.expected {
		return &message.Answer{ID: a.ID, Abridged: s.Abridge(signed)}
	}
	return &message.Answer{ID: a.ID, Statement: signed}
}

func (t *capturedStorage) falseRows(p *activeAttack, rows signedlog.Rows, q *signedlog.Inquiry) signedlog.Rows {
	if p.Kind == ForgeRows {
		return t.forge(rows, q)
	}
	if p.Kind == TwoFaced && len(q.Slots) > 0 {
		return rows
	}
	var out signedlog.Rows
	for _, r := range rows {
		if !t.hides(p, r) {
			out = append(out, r)
			continue
		}
		lie := r
		switch p.Kind {
		case DuplicateRows:
			out = append(out, r, r)
			continue
		case AlterRows:
			lie.Value = harmless(t.Plan, r.Sensor)
		case ReplayRows:
			// The sensor's last reading, served again as this one.
			lie.Value = harmless(t.Plan, r.Sensor)
			if i := slices.IndexFunc(rows, func(o signedlog.Row) bool { return o.Sensor == r.Sensor && o.Period == r.Period-1 }); i >= 0 {
				lie.Value = rows[i].Value
			}
		}
		if lie != r && q.Wants(t.Plan, lie) {
			out = append(out, lie)
		}
		t.attackedOnce(r.Slot)
	}
	return out
}

// forge adds a row that the inquiry wants and that is in no log.
func (t *capturedStorage) forge(rows signedlog.Rows, q *signedlog.Inquiry) signedlog.Rows {
	slots := slices.Clone(q.Slots)
	for _, id := range t.Plan.Members(q.Subregion) {
		if period := t.Plan.LastDue(id, min(q.To, t.now)); period >= 0 {
			slots = append(slots, roster.Slot{Sensor: id, Period: period})
		}
	}
	for _, slot := range slots {
		wanted := q.Values[t.Plan.Kind(slot.Sensor)]
		if r := (signedlog.Row{Slot: slot, Value: max(wanted.Min, min(wanted.Max, forgedValue+1))}); q.Wants(t.Plan, r) {
			return append(rows, r)
		}
	}
	return rows
}

// slander falsifies what the node says about its neighbours' logs: receipt
// shares that are noise, batches that it signed itself, and positions that
// their writers never reached.
func (t *capturedStorage) slander(m *message.Message) *message.Message {
	overstate := func(holdings []message.Holding) []message.Holding {
		holdings = slices.Clone(holdings)
		for i := range holdings {
			if h := &holdings[i]; h.Log.Subregion != t.index && len(h.Vector) > 0 {
				last := h.Vector[len(h.Vector)-1]
				last.Seq += 3
				h.Vector = h.Vector.With(last)
			}
		}
		return holdings
	}
	switch {
	case m.Stored != nil && m.Stored.Log.Subregion != t.index:
		stored := *m.Stored
		stored.Shares = make([]keys.Tag, len(stored.Shares))
		return &message.Message{Stored: &stored}
	case m.Status != nil:
		status := *m.Status
		status.Holdings = overstate(status.Holdings)
		return &message.Message{Status: &status}
	case m.Batches != nil && m.Batches.Fetch.Log.Subregion != t.index:
		reply := message.Batches{Fetch: m.Batches.Fetch}
		for _, b := range m.Batches.Batches {
			c := b.Contents
			c.Entries = c.Entries[:len(c.Entries)/2]
			reply.Batches = append(reply.Batches, signedlog.Sign(t.own.Signer, c))
		}
		return &message.Message{Batches: &reply}
	}
	return m
}
