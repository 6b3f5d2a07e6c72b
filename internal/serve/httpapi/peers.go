package httpapi

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/levee/client"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// peers is how this process calls the other control processes. It knows where they are, how to
// prove itself to them and which of them answer. It knows nothing of what they are asked.
type peers struct {
	plan *roster.Plan
	// index and shard are this process's. site is the rank of the replicas that it prefers, since they stand where it does.
	index, shard, site int
	// alwaysWatched has the processes of this shard and those beside it, and the partners, in order. A gateway has them all.
	alwaysWatched []int
	// patience is how long a shard's replicas together may take over a small
	// request: enough for one to hang and the next to wait out a storage node.
	patience time.Duration
	// addresses are the control processes'. gateways may be nil.
	addresses, gateways func() []string
	// files is how many connections it may have to all the others together, streams apart.
	files int
	// identity is shown to the others. Without one, token is.
	identity *transport.Identity
	token    string
	ca       string
	// certified is set where each process has its own certificate, which a rekey replaces.
	certified bool
	// gatewayStates is by number.
	states, gatewayStates *controlStates
	failures              prometheus.Counter
	log                   *slog.Logger
	// redialled, if set, is called when the clients have been made anew.
	redialled func()

	// mu is held while current is replaced.
	mu      sync.Mutex
	current atomic.Pointer[clients]
}

// newPeers can call nobody until redial.
func newPeers(o *Options, shard int) *peers {
	p := &peers{
		plan: o.Plan, index: o.Index, shard: shard, patience: time.Duration(o.Plan.Replicas+1) * o.Plan.Deadline,
		addresses: o.ControlURLs, gateways: o.Gateways, identity: o.Identity, token: o.Token, certified: o.OwnCertificate != nil && !o.SharedCertificate, ca: o.CA,
		states: newControlStates(o.Plan.Controls()), gatewayStates: newControlStates(o.Plan.Gateways), log: o.Log,
	}
	if shard == noShard {
		p.site, p.files = gatewayIndex(o.Index)%o.Plan.Replicas, transport.SocketShare(o.Plan.Controls()/2) // its links have one socket each
	} else {
		p.site, p.files = o.Plan.Rank(o.Index)%o.Plan.Replicas, transport.SocketShare(o.Plan.Followed(o.Index).Len())
	}
	for index := range o.Plan.Controls() {
		if o.Plan.HasControl(index) && (shard == noShard || p.isBeside(o.Plan.Serves(index)) || o.Plan.ConfirmTogether(p.index, index)) {
			p.alwaysWatched = append(p.alwaysWatched, index)
		}
	}
	return p
}

func (p *peers) clients() *clients { return p.current.Load() }

// redial makes the clients, unless those in use still suit the revisions.
func (p *peers) redial(state *revision.State) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	config := client.Config{Servers: p.addresses(), Token: p.token, CA: p.ca, Era: int(state.Era)}
	for i := range config.Servers {
		config.Generations = append(config.Generations, state.Generation(message.Addr{Role: message.Control, Index: i}.Process()))
	}
	if p.gateways != nil {
		config.Gateways = p.gateways()
		config.Gateways = config.Gateways[:min(len(config.Gateways), p.plan.Gateways)] // the process reopens for more
	}
	for number := range config.Gateways {
		config.Generations = append(config.Generations, state.Generation(message.GatewayAddr(number).Process()))
	}
	old := p.clients()
	if old != nil && slices.Equal(old.config.Servers, config.Servers) && slices.Equal(old.config.Gateways, config.Gateways) && slices.Equal(old.config.Generations, config.Generations) &&
		old.epoch == peerTokenEpoch(state) {
		return nil
	}
	fresh, err := p.newClients(config, peerTokenEpoch(state))
	if err != nil {
		return err
	}
	p.current.Store(fresh)
	if old != nil {
		old.close()
	}
	if old != nil && p.redialled != nil {
		p.redialled()
	}
	return nil
}

// others returns the indexes of the other processes whose addresses are known.
func (p *peers) others() (indexes []int) {
	for index := range p.plan.Controls() {
		if index != p.index && p.clients().knows(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// othersThat returns those of others that pass a test.
func (p *peers) othersThat(pass func(index int) bool) []int {
	return slices.DeleteFunc(p.others(), func(index int) bool { return !pass(index) })
}

// twins returns the shard's other processes.
func (p *peers) twins() []int {
	return p.othersThat(func(index int) bool { return p.plan.Serves(index) == p.shard })
}

// partners returns those whose disks can confirm a revision with this one's: its twins, or all where shards have no replicas.
// A standby's are the replicas, which have all that its shard holds without storage.
func (p *peers) partners() []int {
	if p.plan.IsStandby(p.index) {
		return p.twins()
	}
	return p.othersThat(func(index int) bool { return p.plan.ConfirmTogether(p.index, index) })
}

// near returns the partners, the shard's other processes, and the replicas of the shards beside it.
func (p *peers) near() []int {
	return p.othersThat(func(index int) bool {
		apart := p.plan.Serves(index) - p.shard
		return apart == 0 || (apart == -1 || apart == 1) && !p.plan.IsStandby(index) || p.plan.ConfirmTogether(p.index, index)
	})
}

// In a ring of up to allBeside shards, each is beside every other.
const allBeside = 3

// isBeside reports whether a shard is this process's own, or next to it in the ring of shards. It is not for a gateway.
func (p *peers) isBeside(shard int) bool {
	apart := max(shard-p.shard, p.shard-shard)
	return apart <= 1 || apart == p.plan.Shards()-1
}

// addressOf returns a process's URL, or "" if that is not known.
func (p *peers) addressOf(index int) string {
	servers := p.clients().config.Servers
	if index < 0 {
		servers, index = p.clients().config.Gateways, gatewayIndex(index)
	}
	if index < len(servers) {
		return servers[index]
	}
	return ""
}

// storageTrips is how many round trips to its storage nodes another shard may take over a call, beyond the patience.
const storageTrips = 3

// askShard posts in to whichever replica of another shard answers, and decodes the reply into out. It is for a change: reads go by the gateway's core.
func (p *peers) askShard(ctx context.Context, shard int, path string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	via := p.clients().shard(shard)
	post := via.Do
	if slices.Contains(shardOrders, callName(path)) {
		post = via.DoAction
	}
	reply, err := post(ctx, http.MethodPost, path, body)
	if err != nil {
		p.failures.Inc()
		p.log.Debug("shard did not answer", "shard", shard, "call", callName(path), "error", err)
		return err
	}
	return client.Decode(reply.Body, out)
}

// askProcess is askShard for one process, and waits for as long as ctx lasts.
func (p *peers) askProcess(ctx context.Context, index int, path string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	reply, err := p.clients().of(index).Do(ctx, http.MethodPost, path, body)
	if err != nil {
		return err
	}
	return client.Decode(reply.Body, out)
}

// check finds out one process's state, and reports whether it answered at all.
func (p *peers) check(ctx context.Context, index int) bool {
	return p.states.ask(ctx, p.clients().of(index), index, p.patience)
}
