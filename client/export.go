package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/internal/serve/export/manifest"
)

const (
	// A piece of an export is of at most pieceSubregions, and has about pieceSlots of both kinds together at most.
	pieceSubregions, pieceSlots = 200, 5_000_000
	piecesAtOnce                = 4
	// piecePatience outlasts the restart of a control process.
	piecePatience = time.Minute
	// These are in milliseconds. Files are named by the second, and what is within expiresSoon of the retention's edge may be gone when it is asked for.
	shortestPiece, expiresSoon = 2_000, 2_000
)

// ExportRequest says what SaveExport is to save. With no Window, it goes on with the export that its directory has.
type ExportRequest struct {
	api.Window
	// Subregions is empty for all of them.
	Subregions api.Subregions
	// Progress, if set, is told of each share of the work as it is done. The shares add up to 1. It is called from several goroutines.
	Progress func(share float64)
}

func (r ExportRequest) String() string { return r.AddTo(about(r.Subregions)).Encode() }

// SaveExport writes a window's readings, gaps, labels, alarms and operator log into dir as Parquet, with a signed manifest.
//
// After an error, the same call goes on where it broke off. Called again after it has succeeded, it
// fetches what was unavailable, any file that is damaged, and the alarms and the operator log as they now are.
func (c *Client) SaveExport(ctx context.Context, dir string, r ExportRequest) (*api.Manifest, error) {
	unlock, err := lockExport(dir)
	if err != nil {
		return nil, err
	}
	defer unlock()
	out, err := openExport(dir, r)
	if err != nil {
		return nil, err
	}
	status, err := c.Status(ctx, r.Subregions...)
	if err != nil {
		return nil, err
	}
	scope, err := c.scopeFor(ctx, out, r, status)
	if err != nil {
		return nil, err
	}
	if _, have := out.pieces[keyOf(scope)]; !have { // it fixes the window, for going on after a break
		if err := c.savePiece(ctx, out, scope); err != nil {
			return nil, err
		}
	}
	wanted, err := out.wanted(scope, status)
	if err != nil {
		return nil, err
	}
	group, together := errgroup.WithContext(ctx)
	group.SetLimit(piecesAtOnce)
	for _, p := range wanted {
		group.Go(func() error {
			err := c.savePiece(together, out, p)
			if err == nil && r.Progress != nil {
				r.Progress(1 / float64(len(wanted)))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := c.saveRecords(ctx, out, scope); err != nil {
		return nil, err
	}
	return out.finish()
}

var errUnjudged = errors.New("some readings have yet to be judged for danger")

// saveRecords comes after the readings, since any of them may have raised an alarm. It waits for those
// that are still to be judged. If they take too long, the piece says that alarms may be lacking.
func (c *Client) saveRecords(ctx context.Context, out *exportDir, scope api.ExportPiece) error {
	fetched, err := retryPiece(ctx, func() ([]fetchedPiece, error) {
		fetched, err := c.fetchPieces(ctx, scope, expiresSoon)
		if err != nil {
			return nil, backoff.Permanent(err)
		}
		if len(fetched[0].Unjudged) > 0 {
			fetched[0] = c.betterJudged(ctx, scope, fetched[0])
		}
		if len(fetched[0].Unjudged) > 0 || out.hasLater(fetched[0].ExportPiece) {
			return fetched, errUnjudged
		}
		return fetched, nil
	})
	if err != nil && !errors.Is(err, errUnjudged) {
		return err
	}
	return out.save(fetched)
}

// betterJudged returns the records of a replica that has judged all, and lacks nothing else that these have. If there is none, it
// returns these. One that has restarted can take minutes longer. Each asks its opposite numbers first about other shards.
func (c *Client) betterJudged(ctx context.Context, scope api.ExportPiece, these fetchedPiece) fetchedPiece {
	worse := func(s int) bool { return !slices.Contains(these.Unreachable, s) || slices.Contains(these.Unjudged, s) }
	servers := c.serversFor(scope)
	for i := 1; i < len(servers) && servers[i].shard == servers[0].shard && servers[i].well(); i++ {
		other, err := c.fetchPiece(ctx, slices.Concat(servers[i:], servers[:i]), scope)
		if err == nil && len(other.Unjudged) == 0 && !slices.ContainsFunc(other.Unreachable, worse) {
			return other
		}
	}
	return these
}

// scopeFor returns the window, subregions and id of the export, which are those that it already has, if any.
func (c *Client) scopeFor(ctx context.Context, e *exportDir, r ExportRequest, status *api.Status) (api.ExportPiece, error) {
	head, have := e.pieces[pieceKey{}]
	if have && (r.String() == "" || e.unfinished && r.String() == e.request) {
		return head.ExportPiece, nil
	}
	scope, err := c.scopeOf(ctx, r, status)
	if err != nil || !have {
		return scope, err
	}
	if scope.From != head.From || scope.To != head.To || scope.Subregions != head.Subregions {
		err = fmt.Errorf("%s has the export of subregions %s from %v to %v: use another directory, or name no window and no subregions to go on with that one",
			e.dir, head.Subregions, head.From, head.To)
	}
	return head.ExportPiece, err
}

// scopeOf fixes a request's window and subregions, for a new export.
func (c *Client) scopeOf(ctx context.Context, r ExportRequest, status *api.Status) (api.ExportPiece, error) {
	const clocksDiffer = 5_000
	subregions := api.Subregions(slices.Compact(slices.Sorted(slices.Values(r.Subregions))))
	if len(subregions) == 0 {
		subregions = api.Span(0, status.Subregions-1)
	}
	// A status has one process's own clock, right or wrong. An answer has the network's checked time.
	present, err := c.Overview(ctx, api.Query{Kind: manifest.Kinds[0], Subregions: subregions[:1], Last: time.Minute})
	if err != nil {
		return api.ExportPiece{}, fmt.Errorf("cannot learn the network's time: %w", err)
	}
	now, w := present.To, r.At(present.To)
	scope := api.ExportPiece{Export: rand.Text(), From: max(w.From, status.Start-1), To: cmp.Or(w.To, now), Subregions: subregions.String()}
	switch {
	case scope.To > now+clocksDiffer:
		return scope, fmt.Errorf("the window ends at %v, and it is only %v: leave its end out to export up to now", scope.To, now)
	case scope.To < status.Start:
		return scope, fmt.Errorf("the window ends at %v, before the network began at %v", scope.To, status.Start)
	case scope.From >= scope.To:
		return scope, fmt.Errorf("the window begins at %v, which is not before its end at %v", scope.From, scope.To)
	}
	return scope, nil
}

// wanted returns the pieces of readings that are still to be asked for, oldest first, since those expire first.
func (e *exportDir) wanted(scope api.ExportPiece, status *api.Status) (wanted []api.ExportPiece, err error) {
	all, err := api.ParseSubregions(scope.Subregions)
	var held []api.ExportPiece
	for _, p := range e.pieces {
		held = append(held, p.ExportPiece)
	}
	for some := range slices.Chunk(all, pieceSubregions) {
		for _, kind := range manifest.KindsOf(held) {
			step := pieceLength(float64(status.Sensors*len(some)) / float64(status.Subregions) / status.PeriodSeconds)
			if kind == api.InstrumentsKind {
				step = pieceLength(0) // one that would be too large is cut in halves
			}
			begins := e.beginnings(kind, some.String())
			for p := (api.ExportPiece{Export: scope.Export, Kind: kind, Subregions: some.String(), From: scope.From}); p.From < scope.To; p.From = p.To {
				p.To = min(scope.To, p.From-p.From%step+step)
				if next, _ := slices.BinarySearch(begins, p.From+1); next < len(begins) {
					p.To = min(p.To, begins[next])
				}
				saved, have := e.pieces[keyOf(p)]
				if have {
					p.To = saved.To
				}
				// An instrument's reading may be posted at any time.
				mayGain := kind == api.InstrumentsKind && (saved.Label != api.Complete || saved.Watermark < saved.To)
				if !have || saved.damaged || saved.unsigned || saved.Label == api.Unavailable || mayGain {
					wanted = append(wanted, p)
				}
			}
		}
	}
	slices.SortStableFunc(wanted, func(a, b api.ExportPiece) int { return cmp.Compare(a.From, b.From) })
	return wanted, err
}

// pieceLength returns a round length of time for so many slots a second.
func pieceLength(rate float64) api.Time {
	var length time.Duration
	for _, length = range []time.Duration{24 * time.Hour, 6 * time.Hour, time.Hour, 10 * time.Minute, time.Minute} {
		if rate*length.Seconds() <= pieceSlots {
			break
		}
	}
	return api.Time(length.Milliseconds())
}
