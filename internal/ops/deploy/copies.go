package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/message"
)

// A replica learns of a move a moment after it is made, and each at its own moment. Until then it counts the copies
// of the process that has been replaced. So every replica that is ready must count them, and for the new process.

// replicaPatience is how long a replica has to say what it sees.
const replicaPatience = 5 * time.Second

var errUntold = errors.New("no control process tells")

// start is one incarnation of a storage node. All that have never been heard have the same name for theirs.
type start struct {
	storage     int
	incarnation string
}

func startOf(n api.Node) start { return start{n.Subregion, n.Incarnation} }

// logsOf returns the subregions whose logs some processes hold, in order.
func (d *Directory) logsOf(processes []message.Addr) (logs []int) {
	for _, s := range storageAmong(processes) {
		logs = append(logs, d.Plan.Held(s)...)
	}
	slices.Sort(logs)
	return slices.Compact(logs)
}

// holdersOf returns the nodes that hold any of some logs on a machine that answers, in order.
func (c *HostChange) holdersOf(w shareWriter, logs ...int) (holders []int) {
	for _, s := range logs {
		holders = append(holders, w.Plan.Holders(s)...)
	}
	slices.Sort(holders)
	return slices.DeleteFunc(slices.Compact(holders), func(i int) bool { return !c.answers(w.HostOf(message.StorageAddr(i))) })
}

func (c *HostChange) checkCopies(ctx context.Context, w shareWriter, logs []int, replaced []start) error {
	seen, failure := c.sightings(ctx, logs)
	for _, s := range logs {
		if len(seen[s]) == 0 {
			return errors.Join(fmt.Errorf("%w of subregion %d", errUntold, s), failure)
		}
		if err := enoughCopies(seen[s], len(c.holdersOf(w, s)), replaced); err != nil {
			return err
		}
	}
	return nil
}

// enoughCopies judges what the replicas say of one storage node.
func enoughCopies(seen []api.Node, want int, replaced []start) error {
	for _, n := range seen {
		if slices.Contains(replaced, startOf(n)) {
			return fmt.Errorf("storage %d has yet to answer from its new machine", n.Subregion)
		}
		if n.Copies < want {
			return fmt.Errorf("subregion %d has %d of %d copies, and its node is %s", n.Subregion, n.Copies, want, n.State)
		}
	}
	return nil
}

// starts returns the incarnations by which the replicas know the storage nodes among some processes.
func (c *HostChange) starts(ctx context.Context, processes []message.Addr) (incarnations []start) {
	seen, _ := c.sightings(ctx, storageAmong(processes))
	for _, nodes := range seen {
		for _, n := range nodes {
			incarnations = append(incarnations, startOf(n))
		}
	}
	return incarnations
}

func storageAmong(processes []message.Addr) (indexes []int) {
	for _, who := range processes {
		if who.Role == message.Storage {
			indexes = append(indexes, who.Index)
		}
	}
	return indexes
}

// sightings returns what each control process that is ready says of its own among some storage nodes, and why one could not say.
// If none is ready, as while most nodes are out, the others' word stands.
func (c *HostChange) sightings(ctx context.Context, subregions []int) (seen map[int][]api.Node, failure error) {
	if len(subregions) == 0 {
		return nil, nil
	}
	config, err := client.ReadConfig(c.Dir)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, replicaPatience)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	seen, unready := map[int][]api.Node{}, map[int][]api.Node{}
	for i := range len(config.Servers) + len(config.Standbys) {
		shard, standby := i/max(1, config.Replicas), i >= len(config.Servers)
		if standby {
			shard = i - len(config.Servers)
		}
		own := slices.DeleteFunc(slices.Clone(subregions), func(s int) bool { return config.ShardSize > 0 && config.Replicas > 0 && s/config.ShardSize != shard })
		if len(own) == 0 {
			continue
		}
		asking.Go(func() {
			nodes, ready, err := nodesAt(ctx, config, i, own)
			mu.Lock()
			defer mu.Unlock()
			if !standby { // which refuses while it sleeps
				failure = cmp.Or(failure, err)
			}
			into := seen
			if !ready {
				into = unready
			}
			for _, n := range nodes {
				into[n.Subregion] = append(into[n.Subregion], n)
			}
		})
	}
	asking.Wait()
	for s, nodes := range unready {
		if seen[s] == nil {
			seen[s] = nodes
		}
	}
	return seen, failure
}

// nodesAt asks one of the servers.
func nodesAt(ctx context.Context, config client.Config, server int, subregions []int) (_ []api.Node, ready bool, _ error) {
	one, err := clientAt(config, server)
	if err != nil {
		return nil, false, err
	}
	defer one.Close()
	_, unready := one.Do(ctx, http.MethodGet, "/readyz", nil)
	status, err := one.Status(ctx, subregions...)
	if err != nil {
		return nil, false, err
	}
	return status.Nodes, unready == nil, nil
}
