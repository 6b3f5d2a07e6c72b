package trial

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// sieve follows the readings of one kind that the rules count. In calm weather those are few, and the ledger has them indexed.
type sieve struct {
	kind roster.Kind
	// values holds all that any rule counts, and lookBack is the longest of their windows.
	values   roster.Range
	lookBack time.Duration
	// found has the readings that may be among those values, oldest first. It is kept only if they are not all values.
	found []danger.Reading
	// reached is the time up to which it has asked, or 0.
	reached roster.Time
}

// sievesFor returns one for each kind that a subregion has rules about. With no rule it has one all the same, to give the part a label.
func sievesFor(plan *roster.Plan, book *danger.Book, subregion int) (all []*sieve) {
	// With one sensor left, the default rules have their longest windows.
	for _, r := range slices.Concat(book.In(subregion), book.For(plan, subregion, [roster.Kinds]int{1, 1})) {
		i := slices.IndexFunc(all, func(s *sieve) bool { return s.kind == r.Measures })
		if i < 0 {
			i, all = len(all), append(all, &sieve{kind: r.Measures, values: r.Counts()})
		}
		s := all[i]
		s.values, s.lookBack = roster.Range{Min: min(s.values.Min, r.Counts().Min), Max: max(s.values.Max, r.Counts().Max)}, max(s.lookBack, r.Window())
	}
	if all == nil {
		return []*sieve{{kind: roster.Pressure, values: roster.AllValues}}
	}
	return all
}

// advance asks about the next hour, and the first time about the windows that reach into that.
func (s *sieve) advance(t *Trial, hour danger.Span, account *account) error {
	earliest := max(0, hour.From.Add(-s.lookBack))
	if hour.From >= t.Readable.To {
		earliest = hour.From // or the time before would lend its label to one of which nothing is known
	}
	a, err := t.Ask(s.kind, s.values, danger.Span{From: cmp.Or(s.reached, earliest), To: hour.To}, s.values == roster.AllValues)
	if err != nil {
		return err
	}
	account.add(s.kind, a, api.Time(t.Plan.Period.Milliseconds()))
	s.reached, s.found = hour.To, slices.DeleteFunc(s.found, func(r danger.Reading) bool { return r.Taken <= earliest })
	had := len(s.found)
	for _, r := range a.Readings {
		value := roster.ValueOf(r.Value)
		s.found = append(s.found, danger.Reading{Taken: query.Instant(r.Time), Value: roster.Range{Min: value, Max: value}, X: t.Plan.Cell(r.Subregion, r.KM), Placed: true})
	}
	// A band counts as beyond every limit, in every place.
	anyValue := roster.Range{Min: roster.MaxValue, Max: roster.MinValue}
	for _, g := range a.Gaps {
		if g.Band != nil {
			s.found = append(s.found, danger.Reading{Taken: query.Instant(g.From), Value: anyValue})
		}
	}
	for _, p := range a.Pending {
		s.found = append(s.found, danger.Reading{Taken: query.Instant(p.Time), Value: anyValue})
	}
	if len(s.found) > had+len(a.Readings) {
		slices.SortFunc(s.found[had:], func(a, b danger.Reading) int { return cmp.Compare(a.Taken, b.Taken) })
	}
	return nil
}
