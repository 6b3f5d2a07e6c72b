package stream

import (
	"context"
	"errors"
	"math/bits"
	"time"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/resume"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/problems"
)

// round is one evaluation of the feed's query. It is an ordinary query with probes of its own, but that its rows come as sheets.
type round struct {
	query.Round
	sources resume.Sources
	// held and heldGaps are the feed's sheets when the round began, and sheets are the answer's rows in full.
	held, heldGaps, sheets []sheet.Sheet
	// mayOpen is set if its answer may be some reader's first.
	mayOpen bool
	// allowed is how long a national feed's may wait for its shards.
	allowed time.Duration
	answer  Answer
	err     error
}

// joined is readers whose first answer must be that of a round begun since
// they came, as promise 4 demands of any query.
type joined struct {
	readers []*Reader
	first   query.Round
}

// feedsInStep is about the most feeds whose rounds begin together. More would hold other queries up.
const feedsInStep = 64

// A query about no more than fewShards is not worth keeping in step with those of other processes.
const fewShards = 3

// untilNextRound has feeds keep in step by the clock, so that their rounds share probes. Those of a wide network's
// whole levee are all in one step, at every process, so that they share batches too.
func (f *feed) untilNextRound() time.Duration {
	if f.name.relayed {
		return relayAskEvery - time.Duration(time.Now().UnixNano())%query.AskEvery
	}
	step := query.AskEvery
	if len(f.resolved.Subregions) <= fewShards*f.feeds.Plan.ShardSize {
		step >>= bits.Len64(uint64(f.feeds.running.Load() / feedsInStep))
	}
	return query.AskEvery - time.Duration(time.Now().UnixNano())%step
}

// begin starts a round, unless too many are under way.
func (f *feed) begin(ctx context.Context) {
	f.begun = time.Now()
	if f.begun.Sub(f.posted) >= query.AskEvery || f.rounds > 0 && f.begun.Sub(f.posted) >= query.AskEvery/2 {
		f.showLife()
	}
	if f.rounds == query.MostRounds {
		return
	}
	f.rounds++
	r := round{Round: f.events.Begin(), sources: f.sources(f.level), held: f.events.Sheets(), heldGaps: f.events.GapSheets()}
	f.feeds.mu.Lock()
	f.makeVitalIfDue()
	if len(f.joining) > 0 {
		f.waiting, f.joining = append(f.waiting, joined{f.joining, r.Round}), nil
	}
	f.feeds.mu.Unlock()
	r.mayOpen, r.allowed = len(f.waiting) > 0, f.timeForShards()
	who := f.client()
	who.Round = f.labelled
	go func() {
		r.err = f.ask(ctx, who, &r)
		select {
		case f.answers <- r:
		case <-ctx.Done():
			r.release()
		}
	}()
}

// showLife sends a keepAlive, once the state machine has shown that it runs. If that is stuck, the readers move on.
func (f *feed) showLife() {
	if !f.name.relayed { // a relay goes by the pulses, and its news must not wait
		f.feeds.Ledger.AwaitTurn()
	}
	f.publish(keepAlive, nil)
}

// ask answers the query as a request of the client's would be answered.
func (f *feed) ask(ctx context.Context, who admit.Client, r *round) (err error) {
	s := f.feeds
	q, err := s.Resolve(f.query.Query)
	if err != nil {
		return err
	}
	q.Sliding, q.Sheets = f.query.Last != 0, true
	if !s.ownsAll(q.Subregions) {
		q.Held, q.HeldGaps = sheet.MarksOf(r.held), sheet.MarksOfEach(r.heldGaps)
	}
	if r.answer, err = s.Ask(ctx, who, q, f.dueAt(&q, r.allowed)); err != nil {
		return err
	}
	defer r.answer.Rest()
	a := r.answer.Answer
	if r.sheets, err = sheet.Restore(a.Sheets, r.held); err != nil {
		return err
	}
	if a.GapSheets, err = sheet.Restore(a.GapSheets, r.heldGaps); err != nil {
		return err
	}
	query.ConcludeRound(s.Plan, f.query.Query, a, r.mayOpen || f.query.AllParts)
	return nil
}

func (r *round) release() {
	if r.answer.Answer != nil {
		r.answer.Release()
	}
}

// finish tells the readers of a round's answer, and gives those that waited for it their first.
func (f *feed) finish(r round) error {
	defer r.release()
	f.rounds--
	s, a, err := f.feeds, r.answer.Answer, r.err
	loss := Refused
	if err == nil && !f.name.relayed {
		defer f.noteOverrun(a.To, r.allowed)
		loss, err = HeldUp, f.checkFresh(a)
	}
	if err != nil {
		_, refused := errors.AsType[*admit.Refusal](err)
		// Overload only costs labels. Ending the feed would have all its readers ask for whole answers.
		if (refused || problems.OverloadIn(err) != nil) && f.labelled {
			s.NoteLoss(loss)
			return f.holdMemory()
		}
		return err
	}
	before := f.events.Sheets()
	restored := *a // the feed keeps the list of sheets, and the answer's own is used again
	restored.Sheets = r.sheets
	change, label := f.events.Confirm(r.Round, &restored)
	if label == nil {
		return nil
	}
	f.feeds.borrowed.replace(before, f.events.Sheets())
	if err := f.holdMemory(); err != nil {
		return err
	}
	if !f.labelled {
		change = nil // no reader is there yet to be told
	}
	f.labelled = true
	r.answer.Mark(label)
	label.Missed = query.Owed(s.Plan, label.Missed)
	marked := feedLabel{Labeling: label, position: f.tracker.Confirm(r.sources, a).Text(), untold: f.untold && label.Missed != nil}
	openingStale := time.Now().Add(longestOpening)
	if !f.name.relayed { // a relay takes only a label's id and what it has missed, which never go stale
		marked.stale, openingStale = s.staleAt(a), time.Now().Add(s.freshFor(a)+sendingTime)
	}
	f.untold = false
	f.labelledFrom.Store(new(r.sources))
	if err := f.post(&marked, change); err != nil {
		return err
	}
	if !marked.stale.IsZero() && time.Now().After(marked.stale) {
		s.NoteLoss(Unsent)
	}
	f.open(r.Round, marked, openingStale)
	return nil
}
