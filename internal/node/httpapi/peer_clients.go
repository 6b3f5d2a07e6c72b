package httpapi

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/client"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// peerClients is the clients by which the process calls the other control
// processes. A revision may change how, and they are then made anew.
type peerClients struct {
	mu      sync.Mutex
	current atomic.Pointer[clients]
}

type clients struct {
	// config is what they were made from, for all processes.
	config client.Config
	epoch  int
	// byShard is nil for the process's own. byIndex has one for each whose address is known.
	byShard []*peerShard
	byIndex []*client.Client
}

func (s *Server) clients() *clients { return s.peerClients.current.Load() }

// ControlURLs returns where the control processes are now.
func (o *Options) ControlURLs() []string {
	if o.Relocate != nil {
		return o.Relocate()
	}
	return o.Controls
}

// redial makes the clients, unless those in use still suit the revisions.
func (s *Server) redial(state *revision.State) error {
	s.peerClients.mu.Lock()
	defer s.peerClients.mu.Unlock()
	config := client.Config{Servers: s.ControlURLs(), Token: s.Token, CA: s.CA}
	for i := range s.Controls {
		config.Generations = append(config.Generations, state.Generation(message.Addr{Role: message.Control, Index: i}.Process()))
	}
	old := s.clients()
	if old != nil && slices.Equal(old.config.Servers, config.Servers) && slices.Equal(old.config.Generations, config.Generations) &&
		old.epoch == peerTokenEpoch(state) && old.config.CA == config.CA {
		return nil
	}
	fresh, err := s.newClients(config, peerTokenEpoch(state))
	if err != nil {
		return err
	}
	s.peerClients.current.Store(fresh)
	if old != nil {
		old.close()
	}
	return nil
}

func (s *Server) newClients(config client.Config, epoch int) (_ *clients, err error) {
	if s.Identity != nil {
		config.Token, err = s.Identity.Token(epoch)
		if err != nil {
			return nil, err
		}
	}
	dial := func(patience time.Duration, indexes ...int) (*client.Client, error) {
		some := client.Config{Token: config.Token, CA: config.CA, Patience: patience}
		for _, i := range indexes {
			some.Servers = append(some.Servers, config.Servers[i])
			if s.OwnCertificate != nil {
				some.Generations = append(some.Generations, config.Generations[i])
			}
		}
		return client.New(some)
	}
	all := &clients{config: config, epoch: epoch, byShard: make([]*peerShard, s.Plan.Shards()), byIndex: make([]*client.Client, len(config.Servers))}
	for i := range all.byIndex {
		all.byIndex[i], err = dial(0, i)
		if err != nil {
			return nil, err
		}
	}
	for shard := range all.byShard {
		if shard == s.shard {
			continue
		}
		// Each replica prefers its opposite number, which spreads the load.
		var replicas []int
		for r := range s.Plan.Replicas {
			replicas = append(replicas, shard*s.Plan.Replicas+(s.Index+r)%s.Plan.Replicas)
		}
		c, err := dial(s.Plan.Deadline+25*time.Millisecond, replicas...)
		if err != nil {
			return nil, err
		}
		all.byShard[shard] = &peerShard{client: c, patience: s.shardPatience()}
	}
	return all, nil
}

func (all *clients) close() {
	for _, c := range all.byIndex {
		c.Close()
	}
	for _, shard := range all.byShard {
		if shard != nil {
			shard.client.Close()
		}
	}
}
