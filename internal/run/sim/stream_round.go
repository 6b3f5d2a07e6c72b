package sim

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/sheet"
)

// streamRound is what a stream's round has beyond an ordinary query.
type streamRound struct {
	query.Round
	// held and heldGaps are the feed's sheets when the round began.
	held, heldGaps []sheet.Sheet
	choice         *sheet.Choice
	// plain is for Options.Labelled.
	plain *api.Answer
}

// notePlain keeps for a while the plain answer that goes with a shard's reply to a round.
func (s *Simulation) notePlain(reply []byte, plain *api.Answer) {
	key := string(reply)
	s.plains[key] = plain
	s.after(time.Minute, func() {
		if s.plains[key] == plain {
			delete(s.plains, key)
		}
	})
}

// concludeRound puts back the sheets that the shards have left out, if the exchange is a round.
func (x *exchange) concludeRound() {
	if x.round == nil {
		return
	}
	var err error
	if x.Answer.Sheets, err = sheet.Restore(x.Answer.Sheets, x.round.held); err != nil {
		x.entry.fail(err)
	}
	if x.Answer.GapSheets, err = sheet.Restore(x.Answer.GapSheets, x.round.heldGaps); err != nil {
		x.entry.fail(err)
	}
}

// concludePlain gives a round its plain answer, if the simulation wants that.
func (x *exchange) concludePlain() {
	if x.round == nil || x.sim.options.Labelled == nil {
		return
	}
	if x.result != nil {
		a := x.Answer
		x.round.plain = (&query.Query{From: query.Instant(a.From), To: query.Instant(a.To), Watermark: query.Instant(a.Watermark), Started: x.whole.Started}).EmptyAnswer()
		for i, share := range query.Split(x.entry.plan, x.whole.Subregions) {
			share.Merge(x.round.plain, x.sim.plains[string(x.result.Replies[i].Body)], "")
		}
	}
	query.Conclude(x.sim.Plan, x.Query.Query, x.round.plain)
}

// listRows gives a round's answer its rows and gaps as an ordinary one has them, so that the checker can read it.
func (x *exchange) listRows() {
	if x.round != nil {
		feed := query.Feed{Choice: x.round.choice}
		feed.Confirm(feed.Begin(), x.Answer)
		whole := feed.Snapshot().Answer()
		x.Answer.Readings, x.Answer.Gaps = whole.Readings, whole.Gaps
	}
}
