package client

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"example.com/levee/api"
)

// noShard is the shard of a gateway.
const noShard = -1

// all returns every server that the client may call, in the order of Generations.
func (c Config) all() []string { return slices.Concat(c.Servers, c.Standbys, c.Gateways) }

// isWide reports whether some subregions lie in more than two shards side by side. None stand for all.
func (f *fleet) isWide(subregions []int) bool {
	return len(subregions) == 0 || slices.Max(subregions)/f.shardSize-slices.Min(subregions)/f.shardSize > 1
}

// forReading is order for a request that reads. A wide one goes to the gateways first, since a control process would only pass it on to them.
// A client keeps to one gateway while that is well, so that its requests share their rounds of the shards.
func (c *Client) forReading(subregions []int) []*server {
	f := c.fleet.Load()
	if len(f.gateways) == 0 || !f.isWide(subregions) {
		return c.order(subregions)
	}
	first := c.favourite
	if c.spread {
		first = int(c.turn.Add(1) % uint64(len(f.gateways)))
	}
	var well, shunned, silent []*server
	for i := range f.gateways {
		switch s := f.gateways[(first+i)%len(f.gateways)]; {
		case !c.shunned(s):
			well = append(well, s)
		case s.silent():
			silent = append(silent, s)
		default:
			shunned = append(shunned, s)
		}
	}
	// Only the first few servers are tried once any has answered, and a control process must be among them. It
	// tries the other gateways itself, and has a status of its own if they all hang.
	gateways := append(well, shunned...)
	few := min(len(gateways), 2)
	return slices.Concat(gateways[:few], c.order(subregions), gateways[few:], silent)
}

// gathered are the paths whose replies a gateway puts together from the shards.
var gathered = []string{"/v1/readings", "/v1/overview", "/v1/series", "/v1/latest", "/v1/status", "/v1/alarms", "/v1/actions", "/v1/maintenance", "/v1/sensors"}

// forPath is forReading for a request that is given as a path with its parameters, if that is a read which a gateway serves.
func (c *Client) forPath(method, path string) []*server {
	name, _, _ := strings.Cut(path, "?")
	if method != http.MethodGet || len(c.fleet.Load().gateways) == 0 || !slices.Contains(gathered, name) {
		return c.order(nil)
	}
	return c.forReading(request{path: path}.subregions())
}

// Servers returns where the network's control processes, standbys and gateways are.
func (c *Client) Servers(ctx context.Context) (*api.Servers, error) {
	return get[api.Servers](ctx, c, "/v1/servers", nil, nil)
}
