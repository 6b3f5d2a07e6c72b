package httpapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/resume"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/export"
)

const (
	// labelCost is about what it takes to send one reader a label.
	labelCost = 20 * time.Microsecond
	// mostHeldUp is how long a round may take beyond its wait for storage and for other shards.
	mostHeldUp = 600 * time.Millisecond
	// leastFeedBytes is about what a feed takes with an empty answer.
	leastFeedBytes = 8 << 10
)

// keepAlive is a comment. It lets a reader tell a process that waits for storage from one that hangs.
var keepAlive = []byte(":\n\n")

// feed runs one standing query for all its readers.
type feed struct {
	feeds    *feeds
	name     feedName
	query    api.StreamQuery
	resolved query.Query
	// creator is the call that started it. Its work counts against that client's share.
	creator    *call
	feedChunks *feedChunks
	woken      chan struct{}
	// ended is closed once err is set.
	ended chan struct{}
	err   error
	// labelledFrom has the sources of the latest label.
	labelledFrom atomic.Pointer[resume.Sources]

	// These fields are guarded by the lock of feeds.
	readers int
	joining []*reader
	unread  query.Unread

	// The remaining fields are used only by the goroutine that calls run.
	events query.Feed
	memory *admit.Permit
	posted time.Time
	// tracker gives each label's position. level is the process's when the feed last read its news, and relayed has the other shards'.
	tracker resume.Tracker
	level   resume.Level
	relayed map[int]resume.Position
	// untold goes with the next label.
	untold bool
	// rounds are those under way, and answers takes them as they end.
	rounds  int
	answers chan round
	begun   time.Time
	// cost is about how long the last one computed.
	cost time.Duration
	// labelled is set once a round has been used.
	labelled bool
	// waiting is the readers that joined before a round now under way, and have had no answer
	// yet.
	waiting []joined
}

// round is one evaluation of the feed's query.
type round struct {
	query.Round
	sources resume.Sources
	answer  *api.Answer
	permit  *admit.Permit
	err     error
}

// joined is readers whose first answer must be that of a round begun since
// they came, as promise 4 demands of any query.
type joined struct {
	readers []*reader
	first   query.Round
}

func newFeed(fs *feeds, name feedName, q api.StreamQuery, resolved query.Query, creator *call, memory *admit.Permit) *feed {
	return &feed{
		feeds: fs, name: name, query: q, resolved: resolved, creator: creator, woken: make(chan struct{}, 1), ended: make(chan struct{}),
		events: query.Feed{AllParts: q.AllParts}, memory: memory, feedChunks: newFeedChunks(), answers: make(chan round),
		tracker: resume.Tracker{Plan: fs.server.Plan, Control: fs.server.Index}, relayed: map[int]resume.Position{},
	}
}

func (f *feed) wake() {
	select {
	case f.woken <- struct{}{}:
	default:
	}
}

func (f *feed) run() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer f.memory.Leave()
	err := f.serve(ctx)
	f.feeds.mu.Lock()
	f.feeds.end(f, err)
	f.feeds.mu.Unlock()
	f.feedChunks.end()
}

func (f *feed) serve(ctx context.Context) (err error) {
	relayed, shards := f.followOtherShards(ctx)
	due := time.NewTimer(0)
	defer due.Stop()
	awaitsRelays := func() bool { return f.query.LastEventID != "" && f.begun.IsZero() && len(f.relayed) < shards }
	if awaitsRelays() {
		due.Reset(relayWait)
	}
	for err == nil {
		select {
		case <-f.ended:
			return nil
		case <-due.C:
			_, err = f.readNews()
			f.begin(ctx)
			due.Reset(f.untilNextRound())
		case r := <-f.answers:
			began := time.Now()
			err = f.finish(r)
			f.cost = f.feeds.server.costOf(&f.resolved) + time.Since(began)
		case news := <-relayed:
			if err = f.hearRelayed(news); f.begun.IsZero() && !awaitsRelays() {
				due.Reset(0)
			}
		case <-f.woken:
			var joining bool
			joining, err = f.readNews()
			if joining && !awaitsRelays() {
				due.Reset(time.Until(f.begun.Add(f.joinSpacing())))
			}
		}
	}
	return err
}

// readNews passes on what this shard's ledger has learnt, and reports whether readers wait to join.
func (f *feed) readNews() (joining bool, err error) {
	s := f.feeds.server
	f.level = s.Node.Level()
	now := s.Now()
	f.feeds.mu.Lock()
	q, late := f.unread.Take(f.resolved, now)
	joining = len(f.joining) > 0
	f.feeds.mu.Unlock()
	if err := f.post(f.events.HearLate(late), nil); err != nil || len(q.Subregions) == 0 {
		return joining, err
	}
	return joining, f.post(f.events.Hear(s.Node.Known(q)), nil)
}

// joinSpacing is the least time between the rounds that new readers ask for. When a replica
// dies they come in thousands, and their rounds must take no more than a tenth of a core.
func (f *feed) joinSpacing() time.Duration {
	const longest = query.AskEvery / 2
	if f.rounds > 1 { // across a backhaul they would soon be too many
		return longest
	}
	f.feeds.mu.Lock()
	defer f.feeds.mu.Unlock()
	return min(longest, 10*(f.cost+time.Duration(f.readers)*labelCost))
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
	r := round{Round: f.events.Begin(), sources: f.sources(f.level)}
	f.feeds.mu.Lock()
	if len(f.joining) > 0 {
		f.waiting, f.joining = append(f.waiting, joined{f.joining, r.Round}), nil
	}
	f.feeds.mu.Unlock()
	c := f.creator.within(ctx)
	c.standing = f.labelled
	go func() {
		r.err = f.ask(c, &r)
		select {
		case f.answers <- r:
		case <-ctx.Done():
			r.release()
		}
	}()
}

// showLife sends a keepAlive, once the state machine has shown that it runs. If that is stuck, the readers move on.
func (f *feed) showLife() {
	f.feeds.server.Node.AwaitTurn()
	f.publish(keepAlive, nil)
}

// ask answers the query as a request of the creator's would be answered.
func (f *feed) ask(c *call, r *round) (err error) {
	s := f.feeds.server
	q, err := s.resolve(f.query.Query)
	if err != nil {
		return err
	}
	r.permit, err = s.gate.Enter(c.client)
	if err != nil {
		return err
	}
	defer r.permit.Rest()
	c.permit = r.permit
	q.Sliding = f.query.Last != 0
	r.answer, err = s.answer(c, q)
	if err != nil {
		return err
	}
	query.Conclude(s.Plan, f.query.Query, r.answer)
	return nil
}

func (r *round) release() {
	if r.err == nil {
		recycle(r.answer)
	}
	if r.permit != nil {
		r.permit.Leave()
	}
}

// finish tells the readers of a round's answer, and gives those that waited for it their first.
func (f *feed) finish(r round) error {
	defer r.release()
	f.rounds--
	if err := cmp.Or(r.err, f.checkFresh(r.answer)); err != nil {
		_, refused := errors.AsType[*admit.Refusal](err)
		// Overload only costs labels. Ending the feed would have all its readers ask for whole answers.
		if (refused || overloadIn(err) != nil) && f.labelled {
			f.feeds.server.refusals.last.Store(new(time.Now()))
			return nil
		}
		return err
	}
	change, label := f.events.Confirm(r.Round, r.answer)
	if !f.labelled {
		change = nil // it is the whole answer, and no reader is there yet to be told
	}
	f.labelled = true
	if label == nil {
		return nil
	}
	if err := f.memory.Hold(leastFeedBytes + footprint(f.events.Standing())); err != nil {
		return err
	}
	if label.Degraded = f.feeds.server.worthLeaving(r.answer); label.Degraded {
		label.Doubts = f.feeds.server.streamDoubts(r.answer)
	}
	marked := feedLabel{Labeling: label, position: f.tracker.Confirm(r.sources, r.answer).Text(), untold: f.untold && label.Missed != nil}
	f.untold = false
	f.labelledFrom.Store(new(r.sources))
	if err := f.post(change, &marked); err != nil {
		return err
	}
	return f.open(r.Round, marked)
}

// checkFresh refuses an answer that was held up in this process, since a label is only as good as it is recent.
func (f *feed) checkFresh(a *api.Answer) error {
	s := f.feeds.server
	if a == nil {
		return nil
	}
	trip := s.peers.roundTrip()
	longest := s.peers.patience + storageTrips*trip
	wait, shard := s.Plan.Deadline+2*s.Node.RoundTrip(), s.shard
	for _, p := range a.Subregions {
		if of := s.Plan.ShardOf(p.Subregion); of != shard && of != s.shard {
			shard, wait = of, max(wait, s.Plan.Deadline+2*trip)
			if query.Unanswered(p) || s.peers.clients().byShard[of].slowWithin(longest) {
				wait = max(wait, longest) // or one shard's trouble would cost every label
			}
		}
	}
	if s.Now().Sub(query.Instant(a.To)) > wait+mostHeldUp {
		return admit.ErrBusy
	}
	return nil
}

func (f *feed) open(confirmed query.Round, label feedLabel) error {
	if len(f.waiting) == 0 || f.waiting[0].first > confirmed {
		return nil
	}
	f.events.Joined()
	o, err := f.newOpening(label)
	for ; err == nil && len(f.waiting) > 0 && f.waiting[0].first <= confirmed; f.waiting = f.waiting[1:] {
		for _, r := range f.waiting[0].readers {
			r.opening <- o
		}
	}
	return err
}

func (f *feed) newOpening(label feedLabel) (o *opening, err error) {
	s, a := f.feeds.server, f.events.Standing()
	label.at = 0
	o = &opening{from: max(a.From, a.Started-1), started: a.Started - 1, missed: map[string][]owed{},
		label: &feedChunk{label: &label, made: f.posted, next: f.feedChunks.tail}}
	o.label.ready.Store(true)
	for _, p := range a.Subregions {
		if shard := s.Plan.ShardOf(p.Subregion); query.Unanswered(p) && !slices.Contains(o.unanswered, shard) {
			o.unanswered = append(o.unanswered, shard)
		}
	}
	if o.answer, err = encode(api.Event{Answer: a}); err == nil {
		o.label.text, err = encode(api.Event{Label: label.Labeling})
	}
	return o, err
}

// post publishes a change and a label, either of which may be nil.
func (f *feed) post(change *api.Change, label *feedLabel) error {
	text, err := encode(api.Event{Change: change})
	if err == nil && label != nil {
		label.at = len(text)
		text, err = export.Event(text, api.Event{Label: label.Labeling})
	}
	if err == nil && len(text) > 0 {
		f.publish(text, label)
	}
	return err
}

func (f *feed) publish(text []byte, label *feedLabel) {
	f.posted = time.Now()
	f.feedChunks.add(text, label, f.posted)
}

// encode returns the text of the events that are not empty.
func encode(events ...api.Event) (text []byte, err error) {
	for _, e := range events {
		if err == nil && e != (api.Event{}) {
			text, err = export.Event(text, e)
		}
	}
	return text, err
}
