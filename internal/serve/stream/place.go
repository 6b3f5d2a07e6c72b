package stream

import (
	"net/http"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/resume"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/export"
	"example.com/levee/internal/serve/problems"
)

const (
	// A reader's first label waits for what it has missed, but for no more than this time and these bytes.
	resumeWait       = 500 * time.Millisecond
	bytesBeforeLabel = 64 << 10
)

// feedLabel is the label with which a chunk ends.
type feedLabel struct {
	*api.Labeling
	// text is the event, without its id.
	text []byte
	// stale, unless it is zero, is when it may no longer be written.
	stale time.Time
	// position is the half of its id that all readers share.
	position string
	// untold says that Missed goes back to each reader's own first window.
	untold bool
}

// place is what one reader does not share with the others of its feed: its half of each id, and what it missed in a break.
//
// That goes out between the feed's events, so that it holds up no fresh reading. Meanwhile its labels repeat the position with which it came.
type place struct {
	resume.Reader
	plan *roster.Plan
	// idEnd ends each label.
	idEnd string
	// came is the id with which it came, or nil.
	came *resume.ID
	// owed has each shard's share that is still to be written.
	owed []owed
	// missed goes with its next label.
	missed *api.Missed
}

// owed is one reader's progress through a share.
type owed struct {
	*missedShare
	written int
}

func (fs *Feeds) newPlace(q api.StreamQuery) (place, error) {
	p := place{Reader: resume.Reader{Stream: fs.StreamOf(q.Query)}, plan: fs.Plan}
	if q.LastEventID != "" {
		id, err := resume.Parse(q.LastEventID)
		if err != nil {
			return p, problems.New(http.StatusBadRequest, "%s: %v", api.LastEventIDHeader, err)
		}
		p.came = &id
	}
	return p, nil
}

// open takes the reader's first answer, and begins to find what it has missed.
func (p *place) open(f *feed, o *Opening) {
	p.Origin, p.Floor = o.from, o.from
	if id := p.came; id != nil {
		p.Origin = min(max(id.Origin, o.started), o.from)
		all := f.resolved.Subregions
		if id.Stream == p.Stream {
			p.Floor, p.owed = id.Oldest(all[len(all)-1]+1), o.missedBy(f, *id)
			if p.Floor > o.label.label.Asked { // it began by a clock that was fast
				p.Floor = o.from
			}
		} else {
			p.Floor = p.Origin
			p.missAll(all, o.from)
		}
	}
	p.idEnd = p.Text() + "\n\n"
}

func (p *place) missAll(subregions []int, to api.Time) {
	if len(subregions) > 0 && p.Origin < to {
		p.missed = p.missed.Join(&api.Missed{Subregions: subregions, From: p.Origin, To: to})
	}
}

// await gives the shares a moment to be found.
func (p *place) await() {
	for i, limit := 0, time.After(resumeWait); i < len(p.owed); i++ {
		select {
		case <-p.owed[i].found:
		case <-limit:
			return
		}
	}
}

// writeOwed writes pieces of what has been found, for as long as more says so. That is given the bytes so far.
func (p *place) writeOwed(conn Outlet, more func(written int) bool) error {
	for i, bytes := 0, 0; i < len(p.owed); {
		o := &p.owed[i]
		switch {
		case !o.isFound():
			i++
		case o.written == len(o.pieces) || time.Now().After(o.until):
			if p.missed = p.missed.Join(o.missed); o.written < len(o.pieces) {
				p.missed = p.missed.Join(o.span)
			}
			p.missAll(o.untold, o.to)
			p.owed = slices.Delete(p.owed, i, i+1)
		case !more(bytes):
			i++
		default:
			if _, err := conn.Write(o.pieces[o.written]); err != nil {
				return err
			}
			bytes += len(o.pieces[o.written])
			o.written++
		}
	}
	return nil
}

// sendLabel passes on the reader's text of a label, with the id after the data, so that no reader has that without the label.
// If the label is stale, it keeps only what that says is missed, for the next.
func (p *place) sendLabel(shared *feedLabel, send func([]byte) error) error {
	text, position, end := shared.text, shared.position, p.idEnd
	if shared.untold {
		p.missAll(shared.Missed.Subregions, shared.Missed.To)
	}
	if !shared.stale.IsZero() && time.Now().After(shared.stale) {
		p.missed = p.missed.Join(shared.Missed)
		return nil
	}
	if len(p.owed) > 0 || p.missed != nil {
		l := *shared.Labeling
		l.Missed, l.Resuming, p.missed = query.Owed(p.plan, l.Missed.Join(p.missed)), len(p.owed) > 0, nil
		var err error
		if text, err = export.Event(nil, api.Event{Label: &l}); err != nil {
			return err
		}
		if l.Resuming {
			again := *p.came
			again.Tries = min(again.Tries, MostTries) + 1
			position, end = again.String(), "\n\n"
		}
	}
	if err := send(unended(text)); err != nil {
		return err
	}
	return send(slices.Concat([]byte("id: "), []byte(position), []byte(end)))
}

// unended returns events without the empty line that ends the last.
func unended(text []byte) []byte { return text[:len(text)-1] }
