package signedlog

import (
	"slices"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// One Statement is bounded, so that a proof made of it fits in a message. A
// Scope that needs more is asked about in pieces.
const (
	// MaxRows has room for every value that one slot can be given.
	MaxRows = 1 << 16
	// maxChains is how many chains one Inquiry or Horizon names.
	maxChains        = 256
	MaxStatementSize = 1 << 20
)

// Scope is some of a log's rows: those with From < time <= To and a wanted
// value, in the chains from FirstChain on.
type Scope struct {
	From, To   roster.Time
	Values     [roster.Kinds]roster.Range
	FirstChain Incarnation
}

// Halves splits a scope by time or, once it is one instant, by value. It
// returns nil if that is one value, which cannot have more than MaxRows.
func (s Scope) Halves() []Scope {
	first, second := s, s
	if s.To-s.From > 1 {
		first.To = s.From + (s.To-s.From)/2
		second.From = first.To
		return []Scope{first, second}
	}
	for kind, r := range s.Values {
		if r.Min < r.Max {
			middle := roster.Value(int(r.Min) + (int(r.Max)-int(r.Min))/2)
			first.Values = Nothing
			first.Values[kind] = roster.Range{Min: r.Min, Max: middle}
			second.Values[kind].Min = middle + 1
			return []Scope{first, second}
		}
	}
	return nil
}

// Nothing is the Values of an inquiry that wants no row.
var Nothing = [roster.Kinds]roster.Range{{Min: 1}, {Min: 1}}

// Ask makes the inquiry about a scope, as of all that this copy holds. live is the chain that the
// primary is writing now. An inquiry names at most maxChains chains: if more matter, rest is the scope
// of the others. The chains of the excused heads, which must be sorted, are never named.
func (a *Archive) Ask(s Scope, live Incarnation, excused ...Head) (q *Inquiry, rest []Scope) {
	q = &Inquiry{Subregion: a.Log.Subregion, AsOf: a.Vector().Highest(), From: max(s.From, a.horizon.Time), To: s.To, Values: s.Values}
	q.AsOf = slices.DeleteFunc(q.AsOf, func(h Head) bool { return len(Vector(excused).Tips(h.Incarnation)) > 0 })
	if len(q.AsOf) > maxChains {
		matter := a.chainsIn(q.From, q.To)
		matter[live] = true
		q.AsOf = slices.DeleteFunc(q.AsOf, func(h Head) bool { return h.Incarnation < s.FirstChain || !matter[h.Incarnation] })
	}
	if len(q.AsOf) > maxChains {
		s.FirstChain = q.AsOf[maxChains].Incarnation
		q.AsOf, rest = q.AsOf[:maxChains], []Scope{s}
	}
	for _, h := range q.AsOf {
		floor := a.horizon.Floor.Of(h.Incarnation)
		if skipped := a.skip.Floors.Of(h.Incarnation); skipped.Seq > floor.Seq {
			floor = skipped
		}
		if floor.Seq > 0 {
			q.Floor = append(q.Floor, floor)
		}
	}
	q.Branches = a.branches(q.AsOf, live)
	return q, rest
}

// branches returns a digest of the tips of those named chains that have forked, or zero if none has. It
// leaves out the live chain. Only the node that answers can have forked that one, so it owes the rows
// of every branch.
func (a *Archive) branches(named Vector, live Incarnation) Hash {
	var tips Vector
	for _, h := range named {
		if h.Incarnation != live && a.Vector().Forked(h.Incarnation) {
			tips = append(tips, a.Vector().Tips(h.Incarnation)...)
		}
	}
	if tips == nil {
		return Hash{}
	}
	return tips.Digest()
}

// Agrees reports whether this copy has the batches that the inquiry's maker
// had, and no rival besides, so that both find the same rows.
func (a *Archive) Agrees(q *Inquiry, live Incarnation) bool {
	return a.Vector().Covers(q.AsOf) && a.branches(q.AsOf, live) == q.Branches &&
		!slices.ContainsFunc(q.AsOf, func(h Head) bool { return h.Incarnation != live && !a.Has(h) })
}

// Outlived returns the signed horizon by which some of what the inquiry asks for has
// expired here, or nil if none has.
func (a *Archive) Outlived(q *Inquiry) codec.Signed {
	if q.From < a.horizon.Time {
		return a.signedHorizon
	}
	for _, h := range q.AsOf {
		if q.Floor.Of(h.Incarnation).Seq < a.horizon.Floor.Of(h.Incarnation).Seq {
			return a.GrantFor(h.Incarnation)
		}
	}
	return nil
}
