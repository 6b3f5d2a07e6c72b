package ledger_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// followed is a stream of the model's ledger, as another shard's process would have it.
type followed struct {
	*model
	query query.Query
	feed  query.Feed
	sum   api.Answer
	// flights are the rounds whose answers have been read and not yet used.
	flights []flight
}

type flight struct {
	round        query.Round
	held         []sheet.Sheet
	reply, plain *api.Answer
}

func (m *model) follow() *followed {
	low, high := pick(m, modelValues...), pick(m, modelValues...)
	q := query.Query{Kind: pick(m, roster.Pressure, roster.Moisture), Values: roster.Range{Min: min(low, high), Max: max(low, high)},
		Subregions: []int{modelled, modelled + 1}, AllGaps: pick(m, true, false)}
	q.Filter.Sensors = pick(m, nil, nil, api.SensorSet{{int(m.sensors()[0]), int(m.sensors()[1])}})
	q.Filter.KM = pick(m, nil, nil, &api.KMRange{From: m.plan.KM(modelled, 20), To: m.plan.KM(modelled, 128)})
	return &followed{model: m, query: q, feed: query.Feed{AllParts: true, Choice: q.Choice(m.plan)}}
}

func (f *followed) answer(q query.Query) *api.Answer {
	a := q.EmptyAnswer()
	for _, s := range q.Subregions {
		f.ledger.AppendPart(a, q, s, ledger.Standing{Facts: availability.Sound()})
	}
	return a
}

// begin lets the window leap either way, as a clock may.
func (f *followed) begin() {
	q, one, other := f.query, f.moment(), f.moment()
	q.From, q.To = max(f.plan.Start, min(one, other)), max(f.plan.Start, one, other).Add(time.Millisecond)
	q.Watermark = min(q.To, f.moment())
	round := flight{round: f.feed.Begin(), held: f.feed.Sheets(), plain: f.answer(q)}
	q.Sheets = true
	round.reply = f.answer(q)
	round.reply.Sheets = sheet.Abridge(round.reply.Sheets, sheet.MarksOf(round.held))
	f.flights = append(f.flights, round)
}

// confirm uses one of the rounds, and returns how many rows were compared.
func (f *followed) confirm() int {
	i := f.random.IntN(len(f.flights))
	round := f.flights[i]
	f.flights = slices.Delete(f.flights, i, i+1)
	var err error
	if round.reply.Sheets, err = sheet.Restore(round.reply.Sheets, round.held); err != nil {
		f.Fatal(err)
	}
	change, label := f.feed.Confirm(round.round, round.reply)
	if label == nil {
		return 0
	}
	first := api.Event{Change: change}
	if f.sum.Subregions == nil {
		first = api.Event{Answer: f.feed.Snapshot().Answer()}
	}
	var want api.Answer
	for _, err := range []error{f.sum.Apply(first), f.sum.Apply(api.Event{Label: label}), want.Apply(api.Event{Answer: round.plain})} {
		if err != nil {
			f.Fatal(err)
		}
	}
	for _, got := range []*api.Answer{&f.sum, f.feed.Snapshot().Answer()} {
		if !slices.Equal(got.Readings, want.Readings) || text(got) != text(&want) || !reflect.DeepEqual(got.Subregions, want.Subregions) {
			f.Fatalf("%+v:\ngot %+v\n%s\nwant %+v\n%s", f.query, got.Subregions, text(got), want.Subregions, text(&want))
		}
	}
	return len(want.Readings)
}

// lie has a sensor give a slot more versions than are kept, so that some rows give way to others.
func (m *model) lie() {
	slot := m.slot()
	for range 20 {
		h := report.Header{Slot: slot, Subregion: modelled, X: uint8(m.random.IntN(256)), HasReading: true, Value: pick(m, modelValues...)}
		m.ledger.Enter([]ledger.Verified{{Report: &report.Report{Header: h}}})
	}
}

// Readings come in any order and in several versions, and are withheld, sealed and expired, while the ledger restarts.
func TestAStreamOfSheetsAddsUpToThePlainAnswer(t *testing.T) {
	rows := 0
	for seed := range uint64(60) {
		m := newModel(t, seed, seed%2 == 0)
		streams := []*followed{m.follow(), m.follow(), m.follow()}
		for range 80 {
			m.step()
			switch m.random.IntN(8) {
			case 0:
				m.lie()
			case 1:
				if m.seals {
					m.seal()
				}
			}
			f := pick(m, streams...)
			for f.begin(); len(f.flights) > m.random.IntN(3); {
				rows += f.confirm()
			}
		}
	}
	if rows < 3000 {
		t.Errorf("only %d rows were compared", rows)
	}
}
