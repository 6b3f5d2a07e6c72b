package client

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/internal/node/export/manifest"
)

const (
	// A piece of an export is of at most pieceSubregions, and has about pieceSlots of both kinds together at most.
	pieceSubregions, pieceSlots = 200, 5_000_000
	piecesAtOnce                = 4
	// piecePatience outlasts the restart of a control process.
	piecePatience = time.Minute
	// These are in milliseconds. Files are named by the second, and what is within expiresSoon of the retention may be gone when its turn comes.
	shortestPiece, expiresSoon = 2_000, 60_000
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
// fetches what was unavailable, and any file that is damaged.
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
	settings, err := c.Settings(ctx)
	if err != nil {
		return nil, err
	}
	out.expired = status.Now - api.Time(time.Duration(settings.Retention).Milliseconds())
	scope, err := out.scopeFor(r, status)
	if err != nil {
		return nil, err
	}
	if head, have := out.pieces[keyOf(scope)]; !have || out.wants(head) {
		if err := c.savePiece(ctx, out, scope); err != nil {
			return nil, err
		}
	}
	wanted, err := out.wanted(scope, status)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(piecesAtOnce)
	for _, p := range wanted {
		group.Go(func() error {
			err := c.savePiece(ctx, out, p)
			if err == nil && r.Progress != nil {
				r.Progress(1 / float64(len(wanted)))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return out.finish()
}

// scopeOf fixes a request's window and subregions.
func scopeOf(r ExportRequest, status *api.Status) (api.ExportPiece, error) {
	const clocksDiffer = 5_000
	w, subregions := r.At(status.Now), api.Subregions(slices.Compact(slices.Sorted(slices.Values(r.Subregions))))
	if len(subregions) == 0 {
		subregions = api.Span(0, status.Subregions-1)
	}
	scope := api.ExportPiece{From: max(w.From, status.Start-1), To: cmp.Or(w.To, status.Now), Subregions: subregions.String()}
	switch {
	case scope.To > status.Now+clocksDiffer:
		return scope, fmt.Errorf("the window ends at %v, and it is only %v: leave its end out to export up to now", scope.To, status.Now)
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
	for some := range slices.Chunk(all, pieceSubregions) {
		step := pieceLength(float64(status.Sensors*len(some)) / float64(status.Subregions) / status.PeriodSeconds)
		for _, kind := range manifest.Kinds {
			begins := e.beginnings(kind, some.String())
			for p := (api.ExportPiece{Kind: kind, Subregions: some.String(), From: scope.From}); p.From < scope.To; p.From = p.To {
				p.To = min(scope.To, p.From-p.From%step+step)
				// A piece that reaches into expired time is unavailable as a whole, so that one ends soon after.
				if edge := e.expired + expiresSoon; p.From+shortestPiece <= edge && edge+shortestPiece <= p.To {
					p.To = edge
				}
				if next, _ := slices.BinarySearch(begins, p.From+1); next < len(begins) {
					p.To = min(p.To, begins[next])
				}
				saved, have := e.pieces[keyOf(p)]
				if have {
					p.To = saved.To
				}
				if !have || e.wants(saved) {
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

// fetchedPiece is a piece with its files.
type fetchedPiece struct {
	api.ExportPiece
	files fs.FS
}

func (c *Client) savePiece(ctx context.Context, out *exportDir, scope api.ExportPiece) error {
	fetched, err := c.fetchPieces(ctx, scope)
	if err != nil {
		return fmt.Errorf("cannot export the %s from %v: %w", cmp.Or(scope.Kind, "alarms"), scope.From, err)
	}
	return out.save(fetched)
}

// fetchPieces returns one piece, or several if one would be too large.
func (c *Client) fetchPieces(ctx context.Context, scope api.ExportPiece) ([]fetchedPiece, error) {
	pace := &backoff.ExponentialBackOff{InitialInterval: 200 * time.Millisecond, MaxInterval: time.Second, Multiplier: 2, RandomizationFactor: 0.2}
	piece, err := backoff.Retry(ctx, func() (fetchedPiece, error) {
		piece, err := c.fetchPiece(ctx, scope)
		if final(err) && !ofType(err, api.TooSoonProblem) {
			err = backoff.Permanent(err)
		}
		return piece, err
	}, backoff.WithBackOff(pace), backoff.WithMaxElapsedTime(piecePatience))
	if !ofType(err, api.TooManyProblem) || scope.To-scope.From < shortestPiece {
		return []fetchedPiece{piece}, err
	}
	early, late := scope, scope
	early.To = (scope.From + scope.To) / 2
	late.From = early.To
	first, err := c.fetchPieces(ctx, early)
	if err != nil {
		return nil, err
	}
	second, err := c.fetchPieces(ctx, late)
	return append(first, second...), err
}

func ofType(err error, problemType string) bool {
	p, is := errors.AsType[*api.Problem](err)
	return is && p.Type == problemType
}

func (c *Client) fetchPiece(ctx context.Context, scope api.ExportPiece) (piece fetchedPiece, err error) {
	path, params := "/v1/export/records?", api.Window{From: scope.From, To: scope.To}.AddTo(url.Values{"subregions": {scope.Subregions}})
	if scope.Kind != "" {
		path = "/v1/export/readings?"
		params.Set("kind", scope.Kind)
	}
	subregions, _ := api.ParseSubregions(scope.Subregions) // they only say where to ask first
	reply, err := c.do(ctx, c.balanced(subregions), slowPatience, http.MethodGet, path+params.Encode(), nil)
	if err != nil {
		return piece, err
	}
	if piece.files, err = zip.NewReader(bytes.NewReader(reply.Body), int64(len(reply.Body))); err != nil {
		return piece, fmt.Errorf("the server's reply is not a piece of an export: %w", err)
	}
	text, err := fs.ReadFile(piece.files, api.PieceFile)
	if err != nil {
		return piece, err
	}
	return piece, Decode(text, &piece.ExportPiece)
}
