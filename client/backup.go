package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"example.com/levee/api"
)

// Backup has one control process, by its place in Config.Servers, send its
// store as a tar archive, which read must consume. It returns the subregions
// whose copy may lack readings. It needs an operator's token.
func (c *Client) Backup(ctx context.Context, control int, read func(io.Reader) error) (unsure api.Subregions, err error) {
	fleet := c.fleet.Load()
	servers := fleet.servers
	if control < 0 || control >= len(servers) {
		return nil, fmt.Errorf("there is no control process %d", control)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(giveUpAfter, func() { cancel(fmt.Errorf("it sent nothing for %v", giveUpAfter)) })
	defer stall.Stop()
	resp, err := c.send(ctx, servers[control].base, request{method: http.MethodGet, path: "/v1/backup"})
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(resp.Body)
		return nil, problemIn(resp.StatusCode, body)
	}
	if got, want := resp.Header.Get(api.ShardHeader), strconv.Itoa(control/fleet.replicas); got != "" && fleet.replicas < len(servers) && got != want {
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
