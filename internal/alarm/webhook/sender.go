package webhook

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
)

// Options is what a Sender needs.
type Options struct {
	// URL is where to post. If Address is set, that gives it instead, or "" while nothing is to be posted.
	URL     string
	Address func() string
	// Era is that of the network's last restore, or 0. The lost network may have told the receiver more than the backup's records say.
	Era int
	// Restores returns that restore and all before it, the latest first. It may be nil if there is none.
	Restores func() []Restore
	// Began returns when this process began its Record, or 0 if nothing that it said can be missing there. It may be nil, and is called after Stories.
	Began func() api.Time
	// Secret is in the form "whsec_BASE64".
	Secret string
	// Stories returns each incident's notices, in order.
	Stories func(context.Context) [][]api.Notice
	// Told is given the place of each of those stories that is over, and needs nothing more unless it changes. It may be nil.
	Told func(story int)
	// Whole reports whether the last Stories had every alarm that is Standing, if that still exists. It may be nil.
	Whole func() bool
	// Partial reports whether the last Stories may lack a part of an alarm, of which another process may have told.
	// The receiver then hears nothing last that would calm it. It may be nil.
	Partial func(*api.Alarm) bool
	Record  Record
	// Words may be nil, and a restart then forgets them.
	Words WordRecord
	// Hold is how long a notice must stand before it is sent. By then the events
	// that it gathers are all in, the other replica's too, so both send the same.
	Hold time.Duration
	// Now is the best guess at the true time, for signatures. It may be nil.
	Now func() time.Time
	// NowInDoubt reports whether the machine's own clock should be tried before that guess. It may be nil.
	NowInDoubt func() bool
	// Count is told of each attempt.
	Count func(Outcome)
	Log   *slog.Logger
}

// Restore is an era, and when it began.
type Restore struct {
	Era int
	At  api.Time
}

// Record remembers, over a restart, which notices have been delivered.
type Record interface {
	Delivered(id string) bool
	SetDelivered(id string)
}

// WordRecord remembers, over a restart, a note of the last word about each alarm.
type WordRecord interface {
	EachWord(visit func(note []byte))
	Word(alarm string) (note []byte)
	SetWord(alarm string, note []byte)
}

// Outcome is what became of an attempt to deliver a notice.
type Outcome string

// The outcomes. A notice is tried until it is delivered. One that keeps being refused lets its alarm's later
// notices pass. If it is taken after those, the alarm's last notice follows it again.
const (
	Delivered Outcome = "delivered"
	Failed    Outcome = "failed"
	Refused   Outcome = "refused"
)

// Sender tells one incident's notices in order, and different incidents' side
// by side, so that a slow or failing one holds back no other.
type Sender struct {
	options Options
	poster  *poster

	mu sync.Mutex
	// delivered and refused have the notices that the receiver has taken, or ever refused, by id.
	delivered, refused map[string]bool
	words              words
	// dueAt has when each item that is waiting may be sent, by key.
	dueAt map[string]time.Time
	// busy has the ids of the alarms that have notices on their way.
	busy     map[string]bool
	failure  string
	receiver receiverState
	// url is a checksum of the URL, and to is that with the era.
	url, to string
}

// run is items to be sent in order, and the ids of all the alarms that they may be about.
type run struct {
	items  []item
	alarms []string
}

// New checks the options. It sends nothing until Run.
func New(o Options) (_ *Sender, err error) {
	if o.Address == nil {
		o.Address = func() string { return o.URL }
	}
	if address := o.Address(); address != "" {
		if err := CheckURL(address); err != nil {
			return nil, err
		}
	}
	s := &Sender{options: o, delivered: map[string]bool{}, refused: map[string]bool{}, words: words{}, busy: map[string]bool{}}
	if o.Words != nil {
		o.Words.EachWord(func(note []byte) {
			var w word
			if failure := codec.DecodeOwn(note, &w); failure != nil {
				err = fmt.Errorf("the record of what the webhook has been told: %w", failure)
			}
			if w.standing() { // the others are read when a story needs them
				s.words[w.Notice.Alarm.ID] = w
			}
		})
	}
	if err == nil {
		s.poster, err = newPoster(o.Secret, o.Now, s.attempted)
	}
	if err == nil {
		s.poster.stamps.inDoubt = o.NowInDoubt
	}
	return s, err
}

// Active reports whether there is a URL to post to.
func (s *Sender) Active() bool { return s.options.Address() != "" }

// Standing reports whether the receiver may take an alarm for open, by what this process has told it.
func (s *Sender) Standing(alarm string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.words[alarm].standing()
}

// Owes is Standing, and also true while notices that may make it so are on their way.
func (s *Sender) Owes(alarm string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.busy[alarm] || s.words[alarm].standing()
}

// State returns how deliveries are going.
func (s *Sender) State() api.Webhook {
	s.mu.Lock()
	defer s.mu.Unlock()
	return api.Webhook{Waiting: len(s.dueAt), Refused: len(s.refused), Failure: cmp.Or(s.failure, s.receiver.failure)}
}

// PostList makes one attempt at a list of the open alarms, and reports whether it was taken. After an objection it returns only when the next is due.
func (s *Sender) PostList(ctx context.Context, n *api.Notice) (taken bool) {
	address := s.options.Address()
	if address == "" {
		return false
	}
	outcome, err := s.poster.attempt(ctx, address, n)
	s.attempted("list", outcome, err) // each attempt has a new id
	if outcome == Refused {
		sleep(ctx, objectionPatience)
	}
	return outcome == Delivered
}

// Run delivers until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	for ctx.Err() == nil {
		s.runAt(ctx, s.options.Address())
	}
}

// runAt delivers for as long as the address stays the same.
func (s *Sender) runAt(ctx context.Context, address string) {
	const looksPerHold = 6
	s.poster.turnTo(address)
	s.url = fmt.Sprintf("%.8x", sha256.Sum256([]byte(address)))
	if s.to = s.url; s.options.Era != 0 {
		s.to += fmt.Sprint("/", s.options.Era)
	}
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deliveries.Go(func() { s.watchReceiver(ctx, address) })
	ticker := time.NewTicker(s.options.Hold / looksPerHold)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if s.options.Address() != address {
			return
		} else if address == "" {
			continue
		}
		stories := s.options.Stories(ctx)
		for _, r := range s.due(stories, s.options.Whole != nil && s.options.Whole()) {
			deliveries.Go(func() { s.deliver(ctx, r) })
		}
	}
}

// due returns, for each incident that is not busy, the notices to send now.
func (s *Sender) due(stories [][]api.Notice, whole bool) (runs []run) {
	var restores []Restore
	if s.options.Restores != nil {
		restores = s.options.Restores()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now, dueAt, exists := time.Now(), map[string]time.Time{}, map[string]bool{}
	offer := func(r run) {
		for _, it := range r.items {
			dueAt[it.key()] = now.Add(s.options.Hold)
			if earlier, seen := s.dueAt[it.key()]; seen {
				dueAt[it.key()] = earlier
			}
		}
		for len(r.items) > 0 && s.mayMislead(&r.items[len(r.items)-1].Notice) {
			r.items = r.items[:len(r.items)-1]
		}
		if held := slices.IndexFunc(r.items, func(it item) bool { return now.Before(dueAt[it.key()]) }); held >= 0 {
			r.items = r.items[:held]
		}
		if len(r.items) > 0 && !slices.ContainsFunc(r.alarms, func(id string) bool { return s.busy[id] }) {
			for _, id := range r.alarms {
				s.busy[id] = true
			}
			runs = append(runs, r)
		}
	}
	for place, story := range stories {
		o := outlineOf(story)
		for _, id := range o.alarms {
			exists[id] = true
			s.recall(id)
		}
		unsent, overtaken := s.unsent(story)
		items := s.words.corrected(o, unsent, s.to)
		if len(items) == 0 && s.options.Began != nil {
			items = s.words.inherited(story, s.options.Began(), s.options.Hold, s.to)
		}
		for i := range items {
			items[i].past = s.pastEra(o, restores)
		}
		offer(run{items, o.alarms})
		offer(run{overtaken, o.alarms})
		if len(items)+len(overtaken) == 0 && s.forget(o) {
			s.options.Told(place)
		}
	}
	for id, w := range s.words {
		if whole && !exists[id] && w.standing() {
			offer(run{[]item{s.words.withdrawal(id)}, []string{id}})
		}
	}
	s.dueAt = dueAt
	return runs
}

// recall reads the word about an alarm from the disk, unless it is in memory.
func (s *Sender) recall(alarm string) {
	if w, found := s.words[alarm]; !found && s.options.Words != nil && codec.DecodeOwn(s.options.Words.Word(alarm), &w) == nil {
		s.words[alarm] = w
	}
}

// forget leaves a story that has been told to the disk, and reports whether it could: the story must be over.
func (s *Sender) forget(o outline) bool {
	if s.options.Told == nil || s.options.Words == nil || slices.ContainsFunc(o.alarms, func(id string) bool { return s.busy[id] || s.words[id].standing() }) {
		return false
	}
	for _, id := range o.alarms {
		delete(s.words, id)
	}
	for id := range o.notices {
		delete(s.delivered, id)
	}
	return true
}

// pastEra returns the era in which an incident began and ended, if only that era's lost network has had its alarms as open.
// The receiver has mostly had their notices then, and must be able to drop them.
func (s *Sender) pastEra(o outline, restores []Restore) *int {
	for i, next := range restores {
		var during Restore
		if i+1 < len(restores) {
			during = restores[i+1]
		}
		if !slices.ContainsFunc(o.last, func(n api.Notice) bool {
			w := s.words[n.Alarm.ID]
			return n.Alarm.Opened < during.At || n.Alarm.Closed == nil || *n.Alarm.Closed >= next.At || w.standing() && cmp.Or(w.To, s.to) == s.to
		}) {
			return &during.Era
		}
	}
	return nil
}

// mayMislead reports whether a notice calms the receiver about an alarm that may be worse than this process knows.
func (s *Sender) mayMislead(n *api.Notice) bool {
	calms := n.Event == api.Closed || n.Event == api.Eased || n.Event == api.Acknowledged
	return calms && s.options.Partial != nil && s.options.Partial(&n.Alarm)
}

// unsent returns the notices that have not been delivered. Those whose alarm has had a later one delivered come apart.
func (s *Sender) unsent(story []api.Notice) (unsent, overtaken []item) {
	told := map[string]bool{}
	for _, n := range slices.Backward(story) {
		switch id := n.Alarm.ID; {
		case s.delivered[n.ID] || s.options.Record.Delivered(n.ID):
			s.delivered[n.ID], told[id] = true, true
			if _, found := s.words[id]; !found { // it was delivered by a release that kept no words
				s.words[id] = word{Notice: n, Of: n.ID, Merged: mergedIn(story, id), To: s.url}
				s.keep(id)
			}
		case told[id]:
			overtaken = append(overtaken, item{Notice: n, of: n.ID, overtaken: true}.salted(s.words[id].Salt))
		default:
			unsent = append(unsent, item{Notice: n, of: n.ID})
		}
	}
	slices.Reverse(unsent)
	slices.Reverse(overtaken)
	return unsent, overtaken
}

// mergedIn reports whether the story has another alarm take one in.
func mergedIn(story []api.Notice, id string) bool {
	return slices.ContainsFunc(story, func(n api.Notice) bool { return n.Event == api.Merged && slices.Contains(n.Alarm.Includes, id) })
}

func (s *Sender) deliver(ctx context.Context, r run) {
	for i := range r.items {
		it, patience := &r.items[i], objectionPatience
		if it.overtaken {
			patience = 0
		}
		if it.restates && it.Event == api.Merged && it.began == 0 && !slices.ContainsFunc(it.Alarm.Includes, s.Standing) {
			continue // what would have announced the other alarm has been refused
		}
		before := s.trying(it)
		notice := it.Notice
		if era := *cmp.Or(it.past, &s.options.Era); era != 0 { // a lost network may have used the id
			notice.ID += fmt.Sprint(".", era)
		}
		outcome := s.poster.post(ctx, &notice, patience)
		if outcome == Failed {
			break // the process is stopping, or the address has changed
		}
		s.tried(it, outcome, before)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range r.alarms {
		delete(s.busy, id)
	}
}

// trying notes that the receiver may get an item, since the process can stop before it hears so. It returns the words that it changed, as they were.
func (s *Sender) trying(it *item) (before words) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before = words{}
	for _, id := range s.words.about(it) {
		w := s.words.of(id, it)
		before[id], w.Tried, w.Salt = w, it.of, cmp.Or(it.salt, w.Salt)
		s.words[id] = w
		s.keep(id)
	}
	return before
}

func (s *Sender) tried(it *item, outcome Outcome, before words) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if outcome == Delivered {
		s.keep(s.words.take(it, s.to)...)
		if !it.restates {
			s.options.Record.SetDelivered(it.of)
		}
		return
	}
	for id, w := range before {
		s.words[id] = w
		s.keep(id)
	}
	if it.overtaken {
		s.dueAt[it.key()] = time.Now().Add(objectionPatience)
	}
}

func (s *Sender) keep(alarms ...string) {
	for _, id := range alarms {
		if s.options.Words != nil {
			s.options.Words.SetWord(id, codec.Encode(s.words[id]))
		}
	}
}

func (s *Sender) attempted(id string, outcome Outcome, err error) {
	s.options.Count(outcome)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failure, s.receiver.failure = "", ""
	if err != nil {
		s.failure = err.Error()
		s.options.Log.Warn("webhook "+string(outcome), "event", id, "error", err)
	}
	if outcome == Refused {
		s.refused[id] = true
	}
}
