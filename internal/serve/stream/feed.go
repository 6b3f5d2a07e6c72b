package stream

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/resume"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/buffers"
	"example.com/levee/internal/serve/export"
)

// labelCost is about what it takes to send one reader a label.
const labelCost = 20 * time.Microsecond

// keepAlive is a comment. It lets a reader tell a process that waits for storage from one that hangs.
var keepAlive = []byte(":\n\n")

// feed runs one standing query for all its readers.
type feed struct {
	feeds    *Feeds
	name     feedName
	query    api.StreamQuery
	resolved query.Query
	// creator is the client that started it, against whose share its work counts.
	creator admit.Client
	chunks  *chunks
	// national and vital are as in national.go.
	national bool
	vital    atomic.Bool
	// roomTaken is set while a reader of a vital feed is sent a first answer that is not charged to it.
	roomTaken atomic.Bool
	// heard is signalled when the ledger has news, and wanted when a reader joins.
	heard, wanted signal
	// ended is closed once err is set.
	ended chan struct{}
	err   error
	// labelledFrom has the sources of the latest label.
	labelledFrom atomic.Pointer[resume.Sources]

	// These fields are guarded by the lock of feeds.
	readers int
	joining []*Reader

	unreadMu sync.Mutex
	unread   query.Unread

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
	// overrun is as in national.go.
	overrun time.Duration
	// labelled is set once a round has been used.
	labelled bool
	// waiting is the readers that joined before a round now under way, and have had no answer
	// yet.
	waiting []joined
}

func newFeed(fs *Feeds, name feedName, q api.StreamQuery, resolved query.Query, creator admit.Client, memory *admit.Permit) *feed {
	return &feed{
		feeds: fs, name: name, query: q, resolved: resolved, creator: creator,
		national: !name.relayed && join.IsNational(fs.Plan, resolved.Subregions, fs.Now()),
		heard:    make(signal, 1), wanted: make(signal, 1), ended: make(chan struct{}),
		events: query.Feed{AllParts: q.AllParts, Choice: resolved.Choice(fs.Plan)}, memory: memory, chunks: newChunks(), answers: make(chan round),
		tracker: resume.Tracker{Plan: fs.Plan, Control: fs.Index}, relayed: map[int]resume.Position{},
	}
}

// signal has room for one, so any number that are raised before the next is taken count as one.
type signal chan struct{}

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (f *feed) run() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer f.memory.Leave()
	err := f.serve(ctx)
	f.feeds.borrowed.replace(f.events.Sheets(), nil)
	f.feeds.mu.Lock()
	f.feeds.end(f, err)
	f.feeds.mu.Unlock()
	f.chunks.end()
}

func (f *feed) serve(ctx context.Context) (err error) {
	relayed, shards := f.followOtherShards(ctx)
	due := time.NewTimer(0)
	defer due.Stop()
	awaitsRelays := func() bool { return f.query.LastEventID != "" && f.begun.IsZero() && len(f.relayed) < shards }
	if awaitsRelays() {
		due.Reset(relayWait)
	}
	// News after a quiet spell is sent at once. heard is then nil until rested fires, so more gathers into one change.
	heard, rested := f.heard, time.NewTimer(0)
	defer rested.Stop()
	for err == nil {
		select {
		case <-f.ended:
			return nil
		case <-due.C:
			err = f.readNews()
			f.begin(ctx)
			due.Reset(f.untilNextRound())
		case r := <-f.answers:
			began := time.Now()
			err = f.finish(r)
			f.cost = f.feeds.Cost(&f.resolved) + time.Since(began)
		case news := <-relayed:
			if err = f.hearRelayed(news); f.begun.IsZero() && !awaitsRelays() {
				due.Reset(0)
			}
		case <-heard:
			heard, err = nil, f.readNews()
			rested.Reset(f.newsSpacing())
		case <-rested.C:
			heard = f.heard
		case <-f.wanted:
			if f.hasJoiners() && !awaitsRelays() {
				due.Reset(time.Until(f.begun.Add(f.joinSpacing())))
			}
		}
	}
	return err
}

func (f *feed) hasJoiners() bool {
	f.feeds.mu.Lock()
	defer f.feeds.mu.Unlock()
	return len(f.joining) > 0
}

// hear notes where some news concerns the feed. It runs under the control node's lock.
func (f *feed) hear(now roster.Time, news []query.News) {
	f.unreadMu.Lock()
	defer f.unreadMu.Unlock()
	concerned := false
	for i := range news {
		concerned = f.unread.Note(&f.resolved, now, news[i]) || concerned
	}
	if concerned {
		f.heard.raise()
	}
}

// readNews passes on what this shard's ledger has learnt.
func (f *feed) readNews() error {
	s := f.feeds
	f.level = s.Ledger.Level()
	f.unreadMu.Lock()
	unread := f.unread
	f.unread = query.Unread{}
	f.unreadMu.Unlock()
	news, late := unread.Read(f.resolved, s.Now(), s.Ledger.Known)
	return f.postNews(late, news)
}

func (f *feed) postNews(late query.Late, news api.Entries) error {
	passed := f.events.HearLate(late)
	if news.Len() == 0 {
		return f.post(nil, passed)
	}
	return f.post(nil, passed, f.events.Hear(news))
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

// post publishes some changes and then a label. Any of them may be nil.
func (f *feed) post(label *feedLabel, changes ...*api.Change) (err error) {
	room := buffers.Take(export.Piece)
	defer buffers.Return(room)
	text := *room
	for _, c := range changes {
		if f.name.relayed {
			c = newsIn(c)
		}
		if c != nil && err == nil {
			text, err = export.Event(text, api.Event{Change: c})
		}
	}
	changed := len(text)
	if err == nil && label != nil {
		text, err = export.Event(text, api.Event{Label: label.Labeling})
	}
	if err != nil || len(text) == 0 {
		return err
	}
	if text = slices.Clone(text); label != nil {
		label.text = text[changed:]
	}
	f.publish(text[:changed], label)
	return nil
}

func (f *feed) publish(text []byte, label *feedLabel) {
	f.posted = time.Now()
	f.chunks.add(text, label, f.posted)
}
