package peer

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

// Options says who a server is, and where the others are.
type Options struct {
	Plan *roster.Plan
	// Index and Shard are the server's own. A gateway has its GatewayIndex and NoShard.
	Index, Shard int
	// ControlURLs and GatewayURLs are called after each revision, since that may move the others. The second may be nil.
	ControlURLs, GatewayURLs func() []string
	// Identity is shown to the others. Without one, Token is. CA is the PEM certificate that theirs chain to.
	Identity  *transport.Identity
	Token, CA string
	// Certified is set where each process has its own certificate, which a rekey replaces.
	Certified bool
	// Through is that of the clients, and may be nil.
	Through func(http.RoundTripper) http.RoundTripper
	// Redialled, if set, is called when the clients have been made anew.
	Redialled func()
	Log       *slog.Logger
}

// Peers is how a server calls the others. It knows where they are, how to
// prove itself to them and which of them answer. It knows nothing of what they are asked.
type Peers struct {
	Options
	// Site is the rank of the replicas that it prefers, since they stand where it does.
	Site int
	// AlwaysWatched has the processes of this shard and those beside it, and the partners, in order. A gateway has them all.
	AlwaysWatched []int
	// Patience is how long a shard's replicas together may take over a small
	// request: enough for one to hang and the next to wait out a storage node.
	Patience time.Duration
	// Files is how many connections it may have to all the others together, streams apart.
	Files int
	// States is by index, and GatewayStates by number.
	States, GatewayStates *States
	// Failures counts the calls that a shard did not answer.
	Failures prometheus.Counter

	// mu is held while current is replaced.
	mu      sync.Mutex
	current atomic.Pointer[clients]
}

// New returns peers that can call nobody until Redial.
func New(o Options) *Peers {
	p := &Peers{
		Options: o, Patience: time.Duration(o.Plan.Replicas+1) * o.Plan.Deadline,
		States: newStates(o.Plan.Controls()), GatewayStates: newStates(o.Plan.Gateways),
	}
	if o.Shard == NoShard {
		p.Site, p.Files = GatewayIndex(o.Index)%o.Plan.Replicas, transport.SocketShare(o.Plan.Controls()/2) // its links have one socket each
	} else {
		p.Site, p.Files = o.Plan.Rank(o.Index)%o.Plan.Replicas, transport.SocketShare(o.Plan.Followed(o.Index).Len())
	}
	for index := range o.Plan.Controls() {
		if o.Plan.HasControl(index) && (p.Watches(o.Plan.Serves(index)) || o.Plan.ConfirmTogether(o.Index, index)) {
			p.AlwaysWatched = append(p.AlwaysWatched, index)
		}
	}
	return p
}

func (p *Peers) clients() *clients { return p.current.Load() }

// Redial makes the clients, unless those in use still suit the revisions.
func (p *Peers) Redial(state *revision.State) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	config := client.Config{Servers: p.ControlURLs(), Token: p.Token, CA: p.CA, Era: int(state.Era)}
	for i := range config.Servers {
		config.Generations = append(config.Generations, state.Generation(message.Addr{Role: message.Control, Index: i}.Process()))
	}
	if p.GatewayURLs != nil {
		config.Gateways = p.GatewayURLs()
		config.Gateways = config.Gateways[:min(len(config.Gateways), p.Plan.Gateways)] // the process reopens for more
	}
	for number := range config.Gateways {
		config.Generations = append(config.Generations, state.Generation(message.GatewayAddr(number).Process()))
	}
	old := p.clients()
	if old != nil && slices.Equal(old.config.Servers, config.Servers) && slices.Equal(old.config.Gateways, config.Gateways) && slices.Equal(old.config.Generations, config.Generations) &&
		old.epoch == TokenEpoch(state) {
		return nil
	}
	fresh, err := p.newClients(config, TokenEpoch(state))
	if err != nil {
		return err
	}
	p.current.Store(fresh)
	if old != nil {
		old.close()
	}
	if old != nil && p.Redialled != nil {
		p.Redialled()
	}
	return nil
}

// Others returns the indexes of the other processes whose addresses are known.
func (p *Peers) Others() (indexes []int) {
	for index := range p.Plan.Controls() {
		if index != p.Index && p.Knows(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// OthersThat returns those of others that pass a test.
func (p *Peers) OthersThat(pass func(index int) bool) []int {
	return slices.DeleteFunc(p.Others(), func(index int) bool { return !pass(index) })
}

// Twins returns the shard's other processes.
func (p *Peers) Twins() []int {
	return p.OthersThat(func(index int) bool { return p.Plan.Serves(index) == p.Shard })
}

// Partners returns those whose disks can confirm a revision with this one's: its twins, or all where shards have no replicas.
// A standby's are the replicas, which have all that its shard holds without storage.
func (p *Peers) Partners() []int {
	if p.Plan.IsStandby(p.Index) {
		return p.Twins()
	}
	return p.OthersThat(func(index int) bool { return p.Plan.ConfirmTogether(p.Index, index) })
}

// Near returns the partners, the shard's other processes, and the replicas of the shards beside it.
func (p *Peers) Near() []int {
	return p.OthersThat(func(index int) bool {
		apart := p.Plan.Serves(index) - p.Shard
		return apart == 0 || (apart == -1 || apart == 1) && !p.Plan.IsStandby(index) || p.Plan.ConfirmTogether(p.Index, index)
	})
}

// In a ring of up to AllBeside shards, each is beside every other.
const AllBeside = 3

// IsBeside reports whether a shard is this process's own, or next to it in the ring of shards. It is not for a gateway.
func (p *Peers) IsBeside(shard int) bool {
	apart := max(shard-p.Shard, p.Shard-shard)
	return apart <= 1 || apart == p.Plan.Shards()-1
}

// Watches reports whether the server always watches a shard, as a gateway does every one.
func (p *Peers) Watches(shard int) bool { return p.Shard == NoShard || p.IsBeside(shard) }

// AddressOf returns a process's URL, or "" if that is not known.
func (p *Peers) AddressOf(index int) string {
	servers := p.clients().config.Servers
	if index < 0 {
		servers, index = p.Gateways(), GatewayIndex(index)
	}
	if index < len(servers) {
		return servers[index]
	}
	return ""
}

// StorageTrips is how many round trips to its storage nodes another shard may take over a call, beyond the patience.
const StorageTrips = 3

// AskShard posts in to whichever replica of another shard answers, and decodes the reply into out. It is for a change: reads go by the gateway's core.
func (p *Peers) AskShard(ctx context.Context, shard int, path string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	via := p.ShardClient(shard)
	post := via.Do
	if slices.Contains(Orders, callName(path)) {
		post = via.DoAction
	}
	reply, err := post(ctx, http.MethodPost, path, body)
	if err != nil {
		p.Failures.Inc()
		p.Log.Debug("shard did not answer", "shard", shard, "call", callName(path), "error", err)
		return err
	}
	return client.Decode(reply.Body, out)
}

// AskProcess is askShard for one process, and waits for as long as ctx lasts.
func (p *Peers) AskProcess(ctx context.Context, index int, path string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	reply, err := p.Client(index).Do(ctx, http.MethodPost, path, body)
	if err != nil {
		return err
	}
	return client.Decode(reply.Body, out)
}

// Check finds out one process's state, and reports whether it answered at all.
func (p *Peers) Check(ctx context.Context, index int) bool {
	return p.States.ask(ctx, p.Client(index), index, p.Patience)
}

// NoShard is a gateway's shard.
const NoShard = -1

// GatewayIndex returns what stands for a gateway among the indexes of control processes. It is negative, and its own inverse.
func GatewayIndex(number int) int { return -1 - number }
