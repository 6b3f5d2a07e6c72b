package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
)

// desk is a webhook's receiver.
type desk struct {
	mu      sync.Mutex
	paged   map[int]bool   // the shards that have told of a danger
	posts   map[string]int // by an event's id
	largest int            // in bytes
}

func (d *desk) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var event struct {
		ID    string
		Shard int
		Alarm api.Alarm
	}
	body, err := io.ReadAll(r.Body)
	if err == nil {
		err = json.Unmarshal(body, &event)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.posts[event.ID]++
	d.largest = max(d.largest, len(body))
	if event.Alarm.Kind == api.Danger {
		d.paged[event.Shard] = true
	}
}

func (d *desk) shardsPaged() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.paged)
}

func (d *desk) String() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	most := slices.Max(append(slices.Collect(maps.Values(d.posts)), 0))
	return fmt.Sprintf("%d events of up to %.1f KB, each posted up to %d times", len(d.posts), float64(d.largest)/1e3, most)
}

// measureAlone is for a network whose gateways are all dead, and whose webhook is at the address.
// It replaces the rules with one that every reading meets, and requires each shard to answer and to page.
func measureAlone(ctx context.Context, address string) error {
	info, err := deploy.ReadInfo(*dir)
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	d := &desk{paged: map[int]bool{}, posts: map[string]int{}}
	server := &http.Server{Handler: d, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }() // an error shows as shards that never page
	defer server.Close()

	c, err := client.Open(*dir)
	if err != nil {
		return err
	}
	began := time.Now()
	if _, err := c.ApplyRules(ctx, []api.Rule{{Name: "any", Threshold: api.Threshold{Above: new(1.0)}}}, api.Note{By: "bench"}); err != nil {
		return err
	}
	shards, answered := info.Subregions/info.ShardSize, 0
	for shard := range shards {
		if err := askDistrict(ctx, c, shard*info.ShardSize, info.ShardSize); err != nil {
			fmt.Printf("shard %d: %v\n", shard, err)
			continue
		}
		answered++
	}
	for d.shardsPaged() < shards && time.Since(began) < *length {
		time.Sleep(100 * time.Millisecond)
	}
	paged := d.shardsPaged()
	fmt.Printf("with no gateway, %d of %d shards answer, and %d have paged after %.0f s: %v\n", answered, shards, paged, time.Since(began).Seconds(), d)
	if answered < shards || paged < shards {
		return fmt.Errorf("not all %d shards work alone", shards)
	}
	return nil
}
