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
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/levee/api"
)

// fetchedPiece is a piece with its files.
type fetchedPiece struct {
	api.ExportPiece
	files fs.FS
}

func (c *Client) savePiece(ctx context.Context, out *exportDir, scope api.ExportPiece) error {
	fetched, err := c.fetchPieces(ctx, scope, expiresSoon)
	if err != nil {
		return err
	}
	return out.save(fetched)
}

// retryPiece tries for up to piecePatience, and returns what the last try gave.
func retryPiece[T any](ctx context.Context, try func() (T, error)) (T, error) {
	pace := &backoff.ExponentialBackOff{InitialInterval: 200 * time.Millisecond, MaxInterval: time.Second, Multiplier: 2, RandomizationFactor: 0.2}
	return backoff.Retry(ctx, try, backoff.WithBackOff(pace), backoff.WithMaxElapsedTime(piecePatience))
}

// fetchPieces returns one piece, or several if one of readings would be too large. One that reaches into expired
// time is unavailable as a whole, so that is cut too: a margin after the edge, which moves on meanwhile.
func (c *Client) fetchPieces(ctx context.Context, scope api.ExportPiece, margin api.Time) ([]fetchedPiece, error) {
	piece, err := retryPiece(ctx, func() (fetchedPiece, error) {
		piece, err := c.fetchPiece(ctx, c.serversFor(scope), scope)
		if final(err) && !ofType(err, api.TooSoonProblem) {
			err = backoff.Permanent(err)
		}
		return piece, err
	})
	early, late := scope, scope
	switch readings := scope.Kind != ""; {
	case readings && ofType(err, api.TooManyProblem) && scope.To-scope.From >= shortestPiece:
		early.To = (scope.From + scope.To) / 2
	case err != nil:
		return nil, fmt.Errorf("cannot export the %s from %v: %w", cmp.Or(scope.Kind, "alarms"), scope.From, err)
	case readings && piece.Expired != 0 && piece.Expired+margin+shortestPiece <= scope.To:
		early.To = piece.Expired + margin
		margin *= 2
	default:
		return []fetchedPiece{piece}, nil
	}
	late.From = early.To
	first, err := c.fetchPieces(ctx, early, margin)
	if err != nil {
		return nil, err
	}
	second, err := c.fetchPieces(ctx, late, margin)
	return append(first, second...), err
}

func ofType(err error, problemType string) bool {
	p, is := errors.AsType[*api.Problem](err)
	return is && p.Type == problemType
}

// serversFor returns those to ask for a piece, in order.
func (c *Client) serversFor(scope api.ExportPiece) []*server {
	subregions, _ := api.ParseSubregions(scope.Subregions) // they only say where to ask first
	return c.balanced(subregions)
}

func (c *Client) fetchPiece(ctx context.Context, servers []*server, scope api.ExportPiece) (piece fetchedPiece, err error) {
	path, params := "/v1/export/records?", api.Window{From: scope.From, To: scope.To}.AddTo(url.Values{"subregions": {scope.Subregions}})
	if scope.Export != "" {
		params.Set("export", scope.Export)
	}
	if scope.Kind != "" {
		path = "/v1/export/readings?"
		params.Set("kind", scope.Kind)
	}
	reply, err := c.do(ctx, servers, slowPatience, http.MethodGet, path+params.Encode(), nil)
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
