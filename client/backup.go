package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"example.com/levee/api"
)

// Backup has one control process, by its place in Config.Servers and then Config.Standbys, send its
// store as a tar archive, which read must consume. It returns the subregions
// whose copy may lack readings. It needs an operator's token.
func (c *Client) Backup(ctx context.Context, control int, read func(io.Reader) error) (unsure api.Subregions, err error) {
	return c.backup(ctx, control, request{method: http.MethodGet, path: "/v1/backup"}, read)
}

// BackupPieces is Backup for a store that is cut into pieces, of which most are the same from day to day.
// The archive has a file for each, in order and named by its SHA-256. That of a known piece is empty.
func (c *Client) BackupPieces(ctx context.Context, control int, have api.BackupPieces, read func(io.Reader) error) (unsure api.Subregions, err error) {
	body, err := json.Marshal(have)
	if err != nil {
		return nil, err
	}
	return c.backup(ctx, control, request{method: http.MethodPost, path: "/v1/backup/pieces", body: body}, read)
}

func (c *Client) backup(ctx context.Context, control int, r request, read func(io.Reader) error) (unsure api.Subregions, err error) {
	const perByte = 10 * time.Microsecond // of the request, on a slow link
	fleet := c.fleet.Load()
	servers := slices.Concat(fleet.servers, fleet.standbys)
	if control < 0 || control >= len(servers) {
		return nil, fmt.Errorf("there is no control process %d", control)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(giveUpAfter+time.Duration(len(r.body))*perByte, func() { cancel(fmt.Errorf("it sent nothing for %v", giveUpAfter)) })
	defer stall.Stop()
	resp, err := c.send(ctx, servers[control].base, r)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(resp.Body)
		return nil, problemIn(resp.StatusCode, body)
	}
	shard := control / fleet.replicas
	if control >= len(fleet.servers) { // the standbys are listed by shard
		shard = control - len(fleet.servers)
	}
	if got, want := resp.Header.Get(api.ShardHeader), strconv.Itoa(shard); got != "" && fleet.replicas < len(servers) && got != want {
		return nil, fmt.Errorf("%s is a process of shard %s, not of shard %s: this list of the servers is out of date", servers[control].base, got, want)
	}
	if text := resp.Header.Get(api.UnsureHeader); text != "" {
		if unsure, err = api.ParseSubregions(text); err != nil {
			return nil, err
		}
	}
	body := watchedReader{resp.Body, stall, func() time.Duration { return giveUpAfter }}
	if err := read(body); err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	// Only the end of the response shows that the server did not break off.
	_, err = io.Copy(io.Discard, body)
	return unsure, err
}
