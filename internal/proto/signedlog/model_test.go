package signedlog_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// The model of a copy is a plain list of batches and a floor. Its writer
// restarts and cheats, so the log has several chains, with branches.
const (
	chains  = 3
	periods = 5
)

var (
	authority = keys.Authority{Secret: keys.Secret{3}}
	public    = authority.Public(roster.Span{Last: 2})
	plan, _   = roster.NewPlan(roster.DefaultConfig(1e15, 3))
	log       = signedlog.Log{Subregion: 1}
)

type model struct {
	*testing.T
	random *rand.Rand
	disk   *disk.Memory
	copy   *signedlog.Archive
	// signed is all that the writer signed, parents first. held is what the copy has been given and has not let go.
	signed, held []*signedlog.Batch
	// rows and mentions have each batch's own rows, and the periods of all its reports.
	rows     map[*signedlog.Batch]signedlog.Rows
	mentions map[*signedlog.Batch][]roster.Period
	horizon  signedlog.Horizon
	// addedSinceExpiry is set once a batch has come after the horizon last moved in time.
	addedSinceExpiry bool
}

func pick[T any](m *model, from ...T) T { return from[m.random.IntN(len(from))] }

func (m *model) row() signedlog.Row {
	return signedlog.Row{
		Slot:  roster.Slot{Sensor: pick(m, plan.Members(1)[:4]...), Period: roster.Period(m.random.IntN(periods))},
		Value: pick[roster.Value](m, 10, 11, 900),
	}
}

func (m *model) moment() roster.Time {
	return plan.TimeOf(m.row().Slot).Add(pick(m, -time.Millisecond, 0, time.Millisecond))
}

func (m *model) sign() {
	parent := signedlog.Head{Incarnation: signedlog.Incarnation(1 + m.random.IntN(chains))}
	for _, b := range m.signed {
		if b.Head.Incarnation == parent.Incarnation && (parent.Incarnation == chains || m.random.IntN(5) > 0) {
			parent = b.Head
		}
	}
	c := signedlog.Contents{Log: log, Parent: parent}
	var rows signedlog.Rows
	var mentions []roster.Period
	for range 1 + m.random.IntN(3) {
		row := m.row()
		r := report.Report{Header: report.Header{
			Slot: row.Slot, Value: row.Value, X: uint8(len(m.signed)), Subregion: pick(m, 1, 1, 1, 2), HasReading: pick(m, true, true, true, false),
		}}
		c.Entries, mentions = append(c.Entries, r.Encode(plan, authority.Ring().For(r.Sensor))), append(mentions, r.Period)
		if r.HasReading && r.Subregion == 1 {
			rows = append(rows, row)
		}
	}
	b := signedlog.Sign(authority.Storage(1).Signer, c)
	m.signed, m.rows[b], m.mentions[b] = append(m.signed, b), rows, mentions
}

func (m *model) open() {
	var err error
	if m.copy, err = signedlog.Open(plan, public, m.disk, log); err != nil {
		m.Fatal(err)
	}
}

func (m *model) expired(h signedlog.Head) bool { return h.Seq <= m.horizon.Floor.Of(h.Incarnation).Seq }

func (m *model) has(h signedlog.Head) bool {
	return m.expired(h) || slices.ContainsFunc(m.held, func(b *signedlog.Batch) bool { return b.Head == h })
}

// where returns the held batches that pass a test, in the order of their heads.
func (m *model) where(test func(*signedlog.Batch) bool) (found []*signedlog.Batch) {
	for _, b := range m.held {
		if test(b) {
			found = append(found, b)
		}
	}
	slices.SortFunc(found, func(a, b *signedlog.Batch) int { return signedlog.CompareHeads(a.Head, b.Head) })
	return found
}

func (m *model) rivalsOf(b *signedlog.Batch) []*signedlog.Batch {
	return m.where(func(o *signedlog.Batch) bool {
		return o != b && o.Head.Incarnation == b.Head.Incarnation && o.Head.Seq == b.Head.Seq
	})
}

func heads(batches []*signedlog.Batch) (all []signedlog.Head) {
	for _, b := range batches {
		all = append(all, b.Head)
	}
	return all
}

func (m *model) same(what string, got, want any) {
	m.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		m.Fatalf("%s:\ngot  %v\nwant %v", what, got, want)
	}
}

func (m *model) add() {
	b, want := pick(m, m.signed...), signedlog.Added
	if next := slices.IndexFunc(m.signed, func(b *signedlog.Batch) bool { return !m.has(b.Head) }); next >= 0 && pick(m, true, false) {
		b = m.signed[next]
	}
	switch {
	case m.expired(b.Head):
		want = signedlog.Refused
	case m.has(b.Head):
		want = signedlog.Known
	case !m.has(b.Parent):
		want = signedlog.Orphan
	case m.rivalsOf(b) != nil:
		want = signedlog.Forked
	}
	got := m.copy.Add(b)
	m.same("the outcome", []any{got, got.New(), got.Held()}, []any{want, want <= signedlog.Forked, want <= signedlog.Known})
	if got.New() {
		m.held, m.addedSinceExpiry = append(m.held, b), true
	}
}

func (m *model) expire() {
	h := signedlog.Horizon{Log: log, Time: pick(m, 0, plan.PeriodStart(1), plan.PeriodStart(2)), Floor: signedlog.Vector{pick(m, m.signed[:9]...).Head}}
	floor := h.Floor[0]
	further := h.Time > m.horizon.Time || !m.expired(floor)
	m.same("obeying a horizon", m.copy.Expire(h.Sign(authority.Signer())), further)
	m.addedSinceExpiry = m.addedSinceExpiry && h.Time <= m.horizon.Time
	m.horizon.Time = max(m.horizon.Time, h.Time)
	if !m.expired(floor) {
		m.horizon.Floor = m.horizon.Floor.With(floor)
		m.held = slices.DeleteFunc(m.held, func(b *signedlog.Batch) bool { return m.expired(b.Head) })
	}
	leave, err := signedlog.OpenHorizon(m.copy.GrantFor(floor.Incarnation), public)
	m.same("the leave for a floor", []any{leave.Floor.Of(floor.Incarnation), err}, []any{m.horizon.Floor.Of(floor.Incarnation), nil})
	h.Log.Office, h.Time = true, roster.Never
	m.same("obeying another log's horizon", m.copy.Expire(h.Sign(authority.Signer())), false)
}

func (m *model) comparePosition() {
	tips := heads(m.where(func(b *signedlog.Batch) bool {
		return !slices.ContainsFunc(m.held, func(child *signedlog.Batch) bool { return child.Parent == b.Head })
	}))
	if horizon, signed := m.copy.Horizon(); m.horizon.Floor != nil {
		leave, _ := signedlog.OpenHorizon(signed, public)
		m.same("the horizon", []any{horizon.Time, leave.Time, horizon.Floor}, []any{m.horizon.Time, m.horizon.Time, m.horizon.Floor})
		m.same("an inquiry from before it", m.copy.Outlived(&signedlog.Inquiry{From: horizon.Time - 1}), signed)
	}
	var got []signedlog.Head
	for _, tip := range m.copy.Vector() {
		if !m.expired(tip) {
			got = append(got, tip)
		}
	}
	m.same("the tips", got, tips)
	m.same("reaching the floor", m.copy.Vector().Covers(m.horizon.Floor), true)
	for _, tip := range m.copy.Vector() {
		m.same("an expired tip beside others", m.expired(tip) && m.copy.Vector().Forked(tip.Incarnation), false)
	}

	b := pick(m, m.signed...)
	inc, held := b.Head.Incarnation, slices.Contains(m.held, b)
	m.same("having a batch", []bool{m.copy.Has(b.Head), m.copy.Batch(b.Head) != nil}, []bool{m.has(b.Head), held})
	after := m.where(func(o *signedlog.Batch) bool {
		return o.Head.Incarnation == inc && signedlog.CompareHeads(o.Head, b.Head) > 0
	})
	m.same("the batches after one", heads(slices.Collect(m.copy.After(b.Head))), heads(after))
	if count := m.random.IntN(len(after) + 1); count > 0 {
		size := 0
		for _, o := range after[:count] {
			size += len(o.Signed)
		}
		m.same("the batches that fill a size", heads(m.copy.Next(b.Head, size)), heads(after[:count]))
	}
	forked := m.where(func(o *signedlog.Batch) bool { return o.Head.Incarnation == inc && m.rivalsOf(o) != nil })
	pair := m.copy.Fork(inc)
	m.same("a proof of a fork", pair != nil && pair[0].Head.Seq == pair[1].Head.Seq && pair[0].Head != pair[1].Head, forked != nil)
	if held {
		m.same("having a rival", m.copy.Rivals(b) != nil, m.rivalsOf(b) != nil)
	}
}

// compareWith looks back at an earlier state of the copy.
func (m *model) compareWith(then signedlog.Snapshot, position signedlog.Vector, held []*signedlog.Batch) {
	since := heads(slices.Collect(m.copy.Since(position)))
	for _, b := range m.held {
		was, inc := slices.Contains(held, b), b.Head.Incarnation
		m.same("what a snapshot held", then.Holds(b.Head), was)
		if m.horizon.Floor.Of(inc).Seq == 0 {
			m.same("what a position includes", m.copy.Includes(position, b.Head), was)
		}
		if changed := !slices.Equal(position.Tips(inc), m.copy.Vector().Tips(inc)); !was || !changed || m.horizon.Floor.Of(inc).Seq == 0 && !m.copy.Vector().Forked(inc) {
			m.same("what is new", slices.Contains(since, b.Head), !was)
		}
	}
}

func (m *model) compareRows() {
	from, to, low, high := m.moment(), m.moment(), m.row().Value, m.row().Value
	values := roster.Range{Min: min(low, high), Max: max(low, high)}
	q, _ := m.copy.Ask(signedlog.Scope{From: min(from, to), To: max(from, to), Values: [roster.Kinds]roster.Range{values, roster.AllValues}}, chains)
	m.same("answering its own inquiry", []bool{m.copy.Agrees(q, chains), m.copy.Outlived(q) != nil}, []bool{true, false})
	limit, floor := pick(m, m.signed...).Head, pick(m, m.signed[:9]...).Head
	q.AsOf, q.Floor = q.AsOf.With(limit), q.Floor.With(floor)
	if pick(m, true, false, false) {
		q.Slots = []roster.Slot{m.row().Slot, m.row().Slot, m.row().Slot}
	}
	m.same("being outlived", m.copy.Outlived(q) != nil, floor.Seq < m.horizon.Floor.Of(floor.Incarnation).Seq && q.AsOf.Tips(floor.Incarnation) != nil)
	if m.copy.Outlived(q) != nil {
		return
	}
	var want signedlog.Rows
	holders := m.where(func(b *signedlog.Batch) (holds bool) {
		for _, r := range m.rows[b] {
			taken, h := plan.TimeOf(r.Slot), b.Head
			if q.From < taken && taken <= q.To && q.Values[plan.Kind(r.Sensor)].Contains(r.Value) && (q.Slots == nil || slices.Contains(q.Slots, r.Slot)) &&
				q.Floor.Of(h.Incarnation).Seq < h.Seq && h.Seq <= q.AsOf.Of(h.Incarnation).Seq {
				want, holds = append(want, r), true
			}
		}
		return holds
	})
	slices.SortFunc(want, signedlog.CompareRows)
	want = slices.Compact(want)
	got, _ := m.copy.Rows(q)
	m.same("the rows", got, want)
	m.same("their batches", signedlog.Ordered(heads(slices.Collect(m.copy.Find(q, want)))), heads(holders))
	m.same("the batches of no row", heads(slices.Collect(m.copy.Find(q, nil))), heads(nil))
	touching := m.where(func(b *signedlog.Batch) bool {
		return q.From < q.To && slices.ContainsFunc(m.mentions[b], func(p roster.Period) bool { return plan.PeriodAt(q.From) <= p && p <= plan.PeriodAt(q.To) })
	})
	found := heads(slices.Collect(m.copy.Touching(q.From, q.To)))
	slices.SortFunc(found, signedlog.CompareHeads)
	m.same("the batches of a window", found, heads(touching))
	if row := m.row(); row.Period < plan.PeriodAt(m.horizon.Time) {
		m.same("containing an expired row", m.copy.Contains(row) && !m.addedSinceExpiry, false)
	} else if m.horizon.Floor == nil {
		m.same("containing a row", m.copy.Contains(row), m.where(func(b *signedlog.Batch) bool { return slices.Contains(m.rows[b], row) }) != nil)
	}
}

func (m *model) compareSpent() {
	limit, needed := pick(m, m.signed...).Head, pick(m, m.signed...).Head
	want := m.horizon.Floor.Of(limit.Incarnation)
	for _, b := range m.where(func(b *signedlog.Batch) bool { return b.Head.Incarnation == limit.Incarnation }) {
		stops := m.has(needed) && !m.expired(needed) && needed.Incarnation == limit.Incarnation && needed.Seq <= b.Head.Seq
		if b.Head.Seq > want.Seq && b.Head.Seq <= limit.Seq && !stops {
			want = b.Head
		}
	}
	isNeeded := func(b *signedlog.Batch) bool { return b.Head == needed }
	got, more := m.copy.Spent(limit, 1<<20, isNeeded)
	m.same("how far a floor can rise", []any{got, more}, []any{want, false})
	floor := m.horizon.Floor.Of(limit.Incarnation).Seq
	got, more = m.copy.Spent(limit, 1, isNeeded)
	m.same("a floor that rises a step at a time", []any{got.Seq, more || want.Seq <= floor+1}, []any{min(want.Seq, floor+1), true})
}

func TestACopyMatchesAPlainModel(t *testing.T) {
	for seed := range uint64(40) {
		m := &model{T: t, random: rand.New(rand.NewPCG(seed, 0)), disk: disk.NewMemory(),
			rows: map[*signedlog.Batch]signedlog.Rows{}, mentions: map[*signedlog.Batch][]roster.Period{}}
		for range 36 {
			m.sign()
		}
		m.open()
		for range 12 {
			then, position, held := m.copy.Snapshot(), m.copy.Vector(), slices.Clone(m.held)
			for range 6 {
				m.add()
				m.comparePosition()
				m.compareRows()
			}
			m.compareWith(then, position, held)
			m.compareSpent()
			if seed%2 == 0 && pick(m, true, false, false) {
				m.expire()
				m.compareRows()
			}
			if pick(m, true, false) {
				m.open()
			}
		}
	}
}
