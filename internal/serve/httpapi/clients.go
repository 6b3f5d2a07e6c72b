package httpapi

import (
	"slices"
	"sync"
	"time"

	"example.com/levee/client"
	"example.com/levee/internal/gateway"
)

// clients suit one state of the revisions. A move or a rekey has them all made anew. Each is made when it is
// first needed, so a process pays nothing for the shards that it never calls.
type clients struct {
	peers *peers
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

func (p *peers) newClients(config client.Config, epoch int) (_ *clients, err error) {
	all := &clients{peers: p, config: config, epoch: epoch, token: config.Token, byIndex: map[int]*client.Client{}, byShard: map[int]*client.Client{}}
	if p.identity != nil {
		if all.token, err = p.identity.Token(epoch); err != nil {
			return nil, err
		}
	}
	if len(config.Servers) > 0 {
		if _, err := client.New(config); err != nil { // so that no later one can fail
			return nil, err
		}
	}
	if gateways := p.gatewaysInOrder(len(config.Gateways)); len(gateways) > 0 {
		all.toGateways = all.dial(p.patience, max(p.poolSize(), p.files/(4*len(gateways))), gateways...)
	}
	return all, nil
}

// poolSize shares the files among the pools, so that no crowd of wide requests can take those that the store needs.
func (p *peers) poolSize() int {
	const poolsEach, least, most = 2, 2, 1024 // a process has its own client, and its shard's
	return min(max(p.files/(poolsEach*p.plan.Controls()), least), most)
}

// gatewaysInOrder returns their indexes, with those of this process's site first. Shards begin with different ones.
func (p *peers) gatewaysInOrder(gateways int) (indexes []int) {
	var far []int
	for i := range gateways {
		if number := (i + max(0, p.shard)*p.plan.Replicas) % gateways; number%p.plan.Replicas == p.site {
			indexes = append(indexes, gatewayIndex(number))
		} else {
			far = append(far, gatewayIndex(number))
		}
	}
	return append(indexes, far...)
}

// dial returns a client of some processes, with at most so many connections to each. The caller holds the lock.
func (all *clients) dial(patience time.Duration, most int, indexes ...int) *client.Client {
	some := client.Config{Token: all.token, CA: all.config.CA, Era: all.config.Era, Patience: patience, NoProxy: true, MaxConnections: most}
	addresses := slices.Concat(all.config.Servers, all.config.Gateways)
	for _, place := range indexes {
		if place < 0 {
			place = len(all.config.Servers) + gatewayIndex(place)
		}
		some.Servers = append(some.Servers, addresses[place])
		if all.peers.certified {
			some.Generations = append(some.Generations, all.config.Generations[place])
		}
	}
	c, _ := client.New(some) // newClients has checked all that could be wrong
	all.made = append(all.made, c)
	return c
}

// knows reports whether the plan has a control process, and its address is known.
func (all *clients) knows(index int) bool {
	return index < len(all.config.Servers) && all.peers.plan.HasControl(index)
}

// of returns the client of a control process that is known, or by its gatewayIndex that of a gateway.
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

// shard returns a client that asks whichever process of a shard answers.
func (all *clients) shard(shard int) *client.Client {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p := all.peers; all.byShard[shard] == nil {
		all.byShard[shard] = all.dial(p.plan.Deadline+25*time.Millisecond, p.poolSize(), gateway.InOrder(p.plan, shard, p.site)...)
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
