//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
)

// allReplicas is a shard as the Go client sees it, with default settings.
type allReplicas struct{ *levee }

func (r allReplicas) processes(string) []int {
	return r.network.processes(func(p deploy.ProcessInfo) bool { return p.Role == message.Control })
}

// compareReplicas deals the measured cores among the replicas. In turn, it asks only the leader, and then all with as many clients for each.
func (b *bench) compareReplicas(ctx context.Context, one *levee, w workload, data *snapshot) (err error) {
	all := allReplicas{new(*one)}
	all.client, err = client.New(client.Config{Servers: one.info.Control, Token: one.info.ViewerToken, CA: one.info.CA, NoProxy: true})
	if err != nil {
		return err
	}
	defer all.client.Close()
	pids := all.processes(elsewhere)
	cores, _ := api.ParseSubregions(b.options.cores) // splitCores has read them
	if len(cores)%len(pids) != 0 {
		return fmt.Errorf("-cores %s cannot be dealt evenly among %d replicas", b.options.cores, len(pids))
	}
	err = errors.Join(pin([]int{os.Getpid()}, b.cores.clients), pin(b.networks.processes(), b.cores.network))
	for i, pid := range pids {
		var own unix.CPUSet
		for n := i; n < len(cores); n += len(pids) {
			own.Set(cores[n])
		}
		err = errors.Join(err, pin([]int{pid}, own))
	}
	for round := uint64(0); err == nil && round < uint64(b.options.rounds); round++ {
		sleep(ctx, 2*time.Second) // until Go's runtime has noticed its cores, and the leader is no longer spared
		for _, t := range []*trial{
			{system: one, cell: cell{"one replica", elsewhere, w.clients[0]}},
			{system: all, cell: cell{fmt.Sprint(len(pids), " replicas"), elsewhere, w.clients[0] * len(pids)}},
		} {
			t.workload, t.data, t.seed = w, data, b.options.seed+round
			r := b.try(ctx, t)
			log.Print(r)
			b.results = append(b.results, r)
		}
	}
	return errors.Join(err, ctx.Err())
}
