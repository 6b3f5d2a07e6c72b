package stream

import (
	"context"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/resume"
	"example.com/levee/internal/serve/export"
)

const (
	// mostResent bounds the entries that a reader is sent after a break. Each shard may send its share, or leastResent.
	mostResent, leastResent = 100_000, 10_000
	// resentBytes is what all such entries may take together.
	resentBytes = 128 << 20
	// pieceEntries go in one event.
	pieceEntries = 128
	// A replica searches for LongestSearch at most. Whatever has not been found and written within longestResume is missed.
	LongestSearch = 2 * time.Second
	longestResume = 10 * time.Second
	// searchPause passes before a shard is asked again.
	searchPause = 100 * time.Millisecond
	// After MostTries connections have broken over the entries, as on a narrow link, the next only says what is missed.
	MostTries = 2
)

// missedShare is what some readers have missed of one shard. The other fields are set once found is closed.
type missedShare struct {
	found chan struct{}
	// to is where their window begins.
	to    api.Time
	until time.Time
	// pieces are events, and span covers their entries.
	pieces       [][]byte
	span, missed *api.Missed
	untold       []int
}

func (m *missedShare) isFound() bool {
	select {
	case <-m.found:
		return true
	default:
		return false
	}
}

// missedBy returns each shard's share of what a reader has missed. When a replica dies, its
// readers come back in thousands with a few different ids, so those that are alike share the work.
func (o *Opening) missedBy(f *feed, id resume.ID) []owed {
	plan, all := f.feeds.Plan, f.resolved.Subregions
	id = id.Shared(plan, all[len(all)-1]+1)
	name := id.String()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.missed[name] == nil {
		for _, share := range query.Split(plan, all) {
			r := resume.Request{Query: f.resolved, ID: id}
			r.Query.Subregions, r.Query.To = share.Subregions, query.Instant(o.from)
			if id.Tries < MostTries {
				r.Most = max(leastResent, mostResent*len(share.Subregions)/len(all))
			}
			m := &missedShare{found: make(chan struct{}), to: o.from, until: time.Now().Add(longestResume), untold: share.Subregions}
			if o.missed[name] = append(o.missed[name], owed{missedShare: m}); slices.Contains(o.unanswered, share.Shard) {
				close(m.found)
			} else {
				go f.find(m, share.Shard, r)
			}
		}
	}
	return slices.Clone(o.missed[name])
}

// find fills in a share, unless its shard cannot be asked in time.
func (f *feed) find(m *missedShare, shard int, r resume.Request) {
	defer close(m.found)
	ctx, cancel := context.WithDeadline(context.Background(), m.until)
	defer cancel()
	for pause := searchPause; ; pause = min(2*pause, time.Second) {
		if reply, err := f.askMissed(ctx, shard, r); err == nil {
			m.missed, m.untold = reply.Missed, reply.Untold
			f.keep(m, reply.Entries)
			return
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		case <-f.ended:
			return
		}
	}
}

// askMissed asks the very process whose news the feed passes on. Another might lack something that this one will not tell of again.
func (f *feed) askMissed(ctx context.Context, shard int, r resume.Request) (resume.Reply, error) {
	s := f.feeds
	if shard == s.Shard {
		return s.Missed(ctx, f.client(), s.Index, r)
	}
	source, relayed := f.labelledFrom.Load().Relayed[shard]
	if !relayed || !s.Plan.HasControl(source.By) {
		return resume.Reply{}, errNotRelayed
	}
	ctx, cancel := context.WithTimeout(ctx, 2*LongestSearch)
	defer cancel()
	return s.Missed(ctx, f.client(), source.By, r)
}

// keep encodes a share's entries. If there is no memory for them, they are missed.
func (f *feed) keep(m *missedShare, e api.Entries) {
	if m.span = api.SpanOf(e); m.span == nil {
		return
	}
	const entryBytes = 100
	memory, err := f.feeds.resent.Enter(f.creator)
	if err == nil {
		err = memory.Hold(entryBytes * int64(e.Len()+2*len(e.Gaps)))
		time.AfterFunc(time.Until(m.until), memory.Leave)
	}
	add := func(late api.Entries) {
		if err == nil {
			var text []byte
			text, err = export.Event(nil, api.Event{Change: &api.Change{Late: &late}})
			m.pieces = append(m.pieces, text)
		}
	}
	for some := range slices.Chunk(e.Readings, pieceEntries) {
		add(api.Entries{Readings: some})
	}
	for some := range slices.Chunk(e.Pending, pieceEntries) {
		add(api.Entries{Pending: some})
	}
	for some := range slices.Chunk(e.Gaps, pieceEntries/2) {
		add(api.Entries{Gaps: some})
	}
	if err != nil {
		m.pieces, m.missed = nil, m.missed.Join(m.span)
	}
}
