package sim

import (
	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/shard/control"
)

// streamRound is what a stream's round has beyond an ordinary query.
type streamRound struct {
	query.Round
	// held are the feed's sheets when the round began.
	held   []sheet.Sheet
	choice *sheet.Choice
	// plain is for Options.Labelled.
	plain *api.Answer
}

// read returns a shard's answer, as that would send it.
func (r *request) read(pending *control.PendingQuery) *api.Answer {
	a, round := pending.Answer(), r.exchange.round
	if round == nil {
		return a
	}
	a.Sheets = sheet.Abridge(a.Sheets, sheet.MarksOf(round.held))
	if r.exchange.sim.options.Labelled != nil {
		plain := r.query()
		plain.Sheets = false
		r.plain = pending.For(plain).Answer()
	}
	return a
}

// concludeRound puts back the sheets that the shards have left out, if the exchange is a round.
func (x *exchange) concludeRound() {
	if x.round == nil {
		return
	}
	var err error
	if x.Answer.Sheets, err = sheet.Restore(x.Answer.Sheets, x.round.held); err != nil {
		x.sim.fail(err)
	}
	if x.sim.options.Labelled != nil {
		x.round.plain = x.whole.EmptyAnswer()
		for _, r := range x.requests {
			r.Merge(x.round.plain, r.plain, "")
		}
		query.Conclude(x.sim.Plan, x.Query.Query, x.round.plain)
	}
}

// listRows gives a round's answer its rows as an ordinary one has them, so that the checker can read it.
func (x *exchange) listRows() {
	if x.round != nil {
		feed := query.Feed{Choice: x.round.choice}
		feed.Confirm(feed.Begin(), x.Answer)
		x.Answer.Readings = feed.Snapshot().Answer().Readings
	}
}
