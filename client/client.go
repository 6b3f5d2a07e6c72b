package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"
)

// Config says where the control processes are and how to reach them.
type Config struct {
	// Servers are base URLs, such as "http://127.0.0.1:7070", tried in order.
	Servers []string `json:"control"`
	// Standbys has one for each shard, which is asked once that shard's Servers have failed. Gateways take the
	// reads that reach over more than two shards. A Config from ReadConfig uses neither if its Servers are changed.
	Standbys []string `json:"standbys,omitempty"`
	Gateways []string `json:"gateways,omitempty"`
	Token    string   `json:"token"`
	// CA is the PEM certificate that the servers' certificates must chain to.
	// If empty, the system's roots are used.
	CA string `json:"ca,omitempty"`
	// Generations, if set, says how often each of the Servers, Standbys and Gateways has been rekeyed. Its earlier certificates are refused.
	Generations []int `json:"generations,omitempty"`
	// Era is set in a network that has been restored. The one that it was restored from then refuses the client.
	Era int `json:"era,omitempty"`
	// ShardSize and Replicas, if set, say that server i answers for ShardSize
	// subregions from i/Replicas*ShardSize. A request then goes to the shard of
	// its first subregion, which saves a hop.
	ShardSize int `json:"shard_size,omitempty"`
	Replicas  int `json:"replicas,omitempty"`
	// Spread sends requests to a shard's replicas in turn at any load. Without it, queries are shared out only
	// once a replica says that it is busy. It is off because replicas may be a moment apart, so successive
	// answers can seem to step back. Turn it on to exercise every replica. See journal/sparing-the-leader.md.
	Spread bool `json:"-"`
	// Patience is how long a server may send nothing before the next is asked as well. The default is just
	// over the servers' 400 ms wait for a storage node. Across a backhaul, up to one and a half times
	// RoundTrip is added.
	//
	// A query moves on sooner if its server has answered no other query meanwhile: after the quickest
	// answer so far, plus two fifths of Patience.
	Patience time.Duration `json:"-"`
	// NoProxy has the client ignore HTTPS_PROXY and NO_PROXY, which otherwise say how https servers are reached.
	// It is off because a proxy may be the only way to them. Set it where the environment's proxy is meant for
	// other calls, as on a control machine. See journal/switches.md.
	NoProxy bool `json:"-"`
	// MaxConnections bounds the connections to each server, streams apart. Further requests wait for one. The default is 1,024.
	MaxConnections int `json:"-"`
	// Through, if set, wraps the transport to each server, as for tracing.
	Through func(http.RoundTripper) http.RoundTripper `json:"-"`

	source source
}

const defaultPatience = 450 * time.Millisecond

// Client is safe for concurrent use. It connects only when it has a request.
type Client struct {
	fleet       atomic.Pointer[fleet]
	credentials *credentials
	// agent tells this client from others at its address, for the server's fair shares.
	agent    string
	spread   bool
	era      int
	patience time.Duration
	// promptBytes is timedBody.prompt.
	promptBytes atomic.Int64
	roundTrip   atomic.Int64
	turn        atomic.Uint64
	degraded    atomic.Uint64
	hedges      hedges
	// sharesUntil, in Unix nanoseconds, and favourite are for balanced.
	sharesUntil atomic.Int64
	favourite   int
	// quickest has, for each kind of query, the least time in which an answer has begun.
	quickest sync.Map
	// usualAnswer is the mean of those times, in nanoseconds.
	usualAnswer atomic.Int64
}

// ReadConfig reads the cluster.json that `levee up` keeps in dir. A client
// follows the file as tokens are rotated, certificates renewed, and control processes move, are rekeyed, come or go.
func ReadConfig(dir string) (Config, error) {
	path := filepath.Join(dir, "cluster.json")
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return Config{}, fmt.Errorf("no cluster is ready in %s: start one with `levee up`, or name another with --dir or --server", dir)
	} else if err != nil {
		return Config{}, err
	}
	var c Config
	if err := json.Unmarshal(text, &c); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	if c.Era == 0 {
		c.Era = keptEra(dir)
	}
	c.source = source{dir, c.Token, c.CA, c.all(), len(c.Servers), c.Replicas}
	return c, nil
}

// Open returns a client of the cluster in dir.
func Open(dir string) (*Client, error) {
	c, err := ReadConfig(dir)
	if err != nil {
		return nil, err
	}
	return New(c)
}

// New checks the configuration. It does not connect.
func New(config Config) (*Client, error) {
	if len(config.Servers) == 0 {
		return nil, errors.New("no control process is named")
	}
	ownServers := slices.Equal(config.Servers, config.source.servers[:config.source.controls])
	if config.source.dir != "" && !ownServers {
		config.Standbys, config.Gateways = nil, nil
	}
	// A token that was read from a file often has its line end.
	if config.Token = strings.TrimSpace(config.Token); strings.ContainsFunc(config.Token, unicode.IsControl) {
		return nil, errors.New("the token has a line end or another control character in it")
	}
	trust, err := trustIn(config.CA)
	if err != nil {
		return nil, err
	}
	c := &Client{
		credentials: newCredentials(config, trust), agent: fmt.Sprintf("levee-client/%08x", rand.Uint32()), spread: config.Spread, era: config.Era,
		patience: cmp.Or(config.Patience, defaultPatience), favourite: rand.IntN(1 << 20),
	}
	c.turn.Store(uint64(rand.Uint32())) // or every new client would begin at the same replica
	if err := c.useServers(config); err != nil {
		return nil, err
	}
	if slices.Equal(config.all(), config.source.servers) {
		c.credentials.resized = c.useServers
	}
	return c, nil
}

// fleet is the servers, and which subregions each answers for.
type fleet struct {
	servers, standbys, gateways []*server
	shardSize, replicas         int
	// home is the shard that takes requests about no subregion in particular.
	home int
}

func (c *Client) useServers(config Config) error {
	f := &fleet{shardSize: math.MaxInt, replicas: len(config.Servers)}
	if config.ShardSize > 0 && config.Replicas > 0 && len(config.Servers)%config.Replicas == 0 {
		f.shardSize, f.replicas = config.ShardSize, config.Replicas
		f.home = rand.IntN(len(config.Servers) / config.Replicas)
	}
	for i, base := range config.all() {
		if u, err := url.Parse(base); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return fmt.Errorf("server %q: use a URL such as http://127.0.0.1:7070", base)
		}
		s := &server{base: strings.TrimSuffix(base, "/")}
		switch {
		case i < len(config.Servers):
			s.shard, f.servers = i/f.replicas, append(f.servers, s)
		case len(f.standbys) < len(config.Standbys):
			s.shard, f.standbys = len(f.standbys), append(f.standbys, s)
		default:
			s.shard, f.gateways = noShard, append(f.gateways, s)
		}
	}
	c.fleet.Store(f)
	return nil
}

// Close drops idle connections.
func (c *Client) Close() { c.credentials.current.Load().closeIdle() }
