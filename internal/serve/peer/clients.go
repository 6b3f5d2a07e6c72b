package peer

import (
	"slices"
	"sync"
	"time"

	"example.com/levee/client"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// Client returns the client of a control process that is known, or by its GatewayIndex that of a gateway.
func (p *Peers) Client(index int) *client.Client { return p.clients().of(index) }

// ShardClient returns a client that asks whichever process of a shard answers.
func (p *Peers) ShardClient(shard int) *client.Client { return p.clients().shard(shard) }

// GatewayClient returns a client that asks whichever gateway answers, or nil if there are none.
func (p *Peers) GatewayClient() *client.Client { return p.clients().toGateways }

// Pass returns the token that the clients show.
func (p *Peers) Pass() string { return p.clients().token }

// Gateways returns their URLs, by number.
func (p *Peers) Gateways() []string { return p.clients().config.Gateways }

// Knows reports whether the plan has a control process, and its address is known.
func (p *Peers) Knows(index int) bool {
	return index < len(p.clients().config.Servers) && p.Plan.HasControl(index)
}

// Dialled counts the clients that have been made since the last move or rekey.
func (p *Peers) Dialled() int {
	all := p.clients()
	all.mu.Lock()
	defer all.mu.Unlock()
	return len(all.made)
}

// Close ends the idle connections.
func (p *Peers) Close() { p.clients().close() }

// clients suit one state of the revisions. A move or a rekey has them all made anew. Each is made when it is
// first needed, so a process pays nothing for the shards that it never calls.
type clients struct {
	peers *Peers
	// config is what they are made from, for all processes.
	config client.Config
	epoch  int
	// token is shown to the others.
	token string
	// toGateways asks whichever answers, and is nil if there are none.
	toGateways *client.Client

	mu      sync.Mutex
	byIndex map[int]*client.Client
	byShard map[int]*client.Client
	made    []*client.Client
}

func (p *Peers) newClients(config client.Config, epoch int) (_ *clients, err error) {
	all := &clients{peers: p, config: config, epoch: epoch, token: config.Token, byIndex: map[int]*client.Client{}, byShard: map[int]*client.Client{}}
	if p.Identity != nil {
		if all.token, err = p.Identity.Token(epoch); err != nil {
			return nil, err
		}
	}
	if len(config.Servers) > 0 {
		if _, err := client.New(config); err != nil { // so that no later one can fail
			return nil, err
		}
	}
	if gateways := p.gatewaysInOrder(len(config.Gateways)); len(gateways) > 0 {
		all.toGateways = all.dial(p.Patience, max(p.poolSize(), p.Files/(4*len(gateways))), gateways...)
	}
	return all, nil
}

// poolSize shares the files among the pools, so that no crowd of wide requests can take those that the store needs.
func (p *Peers) poolSize() int {
	const poolsEach, least, most = 2, 2, 1024 // a process has its own client, and its shard's
	return min(max(p.Files/(poolsEach*p.Plan.Controls()), least), most)
}

// gatewaysInOrder returns their indexes, with those of this process's site first. Shards begin with different ones.
func (p *Peers) gatewaysInOrder(gateways int) (indexes []int) {
	var far []int
	for i := range gateways {
		if number := (i + max(0, p.Shard)*p.Plan.Replicas) % gateways; number%p.Plan.Replicas == p.Site {
			indexes = append(indexes, GatewayIndex(number))
		} else {
			far = append(far, GatewayIndex(number))
		}
	}
	return append(indexes, far...)
}

// dial returns a client of some processes, with at most so many connections to each. The caller holds the lock.
func (all *clients) dial(patience time.Duration, most int, indexes ...int) *client.Client {
	some := client.Config{Token: all.token, CA: all.config.CA, Era: all.config.Era, Patience: patience, NoProxy: true, MaxConnections: most, Through: all.peers.Through}
	addresses := slices.Concat(all.config.Servers, all.config.Gateways)
	for _, place := range indexes {
		if place < 0 {
			place = len(all.config.Servers) + GatewayIndex(place)
		}
		some.Servers = append(some.Servers, addresses[place])
		if all.peers.Certified {
			some.Generations = append(some.Generations, all.config.Generations[place])
		}
	}
	c, _ := client.New(some) // newClients has checked all that could be wrong
	all.made = append(all.made, c)
	return c
}

func (all *clients) of(index int) *client.Client {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.process(index)
}

func (all *clients) process(index int) *client.Client {
	if all.byIndex[index] == nil {
		all.byIndex[index] = all.dial(0, all.peers.poolSize(), index)
	}
	return all.byIndex[index]
}

func (all *clients) shard(shard int) *client.Client {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p := all.peers; all.byShard[shard] == nil {
		all.byShard[shard] = all.dial(p.Plan.Deadline+25*time.Millisecond, p.poolSize(), gateway.InOrder(p.Plan, shard, p.Site)...)
	}
	return all.byShard[shard]
}

func (all *clients) close() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, c := range all.made {
		c.Close()
	}
}

// TokenEpoch rises whenever a control process or a gateway is rekeyed, since whoever captured that
// process has seen the others' tokens.
func TokenEpoch(state *revision.State) int {
	return state.Epoch(string(message.Control)) + state.Epoch(string(message.Gateway)) - int(state.Era) // each counts the era
}
