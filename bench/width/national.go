package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"example.com/levee/api"
	"example.com/levee/client"
)

// nationalPolls are what one national console asks, and how often.
var nationalPolls = []struct {
	name, path string
	every      time.Duration
}{
	{"alarms", "/v1/alarms?by=district&limit=20", time.Second},
	{"overview", "/v1/overview?kind=pressure&above=80&last=2m&by=district", 2 * time.Second},
	{"status", "/v1/status?by=district", 2 * time.Second},
	{"latest", "/v1/latest?kind=pressure&top=5&gaps=count&parts=none", 5 * time.Second},
	{"notes", "/v1/actions?only=notes&limit=208", 10 * time.Second},
}

// measureNational keeps the national center's load and a district's on the network. After each spell it prints their waits, and what the middle shard has used.
func measureNational(ctx context.Context, n *network) {
	fronts, middle := n.fronts(), n.subregions/2/n.config.ShardSize
	replicas := n.processes[middle*n.config.Replicas:][:n.config.Replicas]
	own, err := client.New(n.config)
	if err != nil {
		log.Fatal(err)
	}
	for spell := range *spells {
		timed, cancel := context.WithTimeout(ctx, *length)
		loads := map[string]func(context.Context) string{
			"streams": streams([]*client.Client{own}, (*nationalConsoles+3)/4, func() api.Query {
				return api.Query{Kind: "pressure", Above: new(80 + rand.Float64()), Last: time.Minute}
			}),
			"district": paced([]*client.Client{own}, *districtRate/5, 200*time.Millisecond, func(ctx context.Context, c *client.Client) error {
				return askDistrict(ctx, c, middle*n.config.ShardSize, n.config.ShardSize)
			}),
		}
		for _, poll := range nationalPolls {
			loads[poll.name] = paced(fronts, *nationalConsoles, poll.every, func(ctx context.Context, c *client.Client) error {
				_, err := c.Do(ctx, http.MethodGet, poll.path, nil)
				return err
			})
		}
		var running sync.WaitGroup
		running.Go(func() {
			time.Sleep(*length / 10) // so that the streams are open at both ends
			before, began := usageOf(replicas), time.Now()
			time.Sleep(*length * 3 / 4)
			after := usageOf(replicas)
			seconds := time.Since(began).Seconds()
			fmt.Printf("%d %s middle shard: %.3f cores, %.0f MB, %.0f KB/s, %d connections\n",
				spell, time.Now().Format(time.TimeOnly), (after.cpu-before.cpu)/seconds, after.memory/1e6, (after.bytes-before.bytes)/1e3/seconds, after.connections)
		})
		for name, load := range loads {
			running.Go(func() { fmt.Printf("%d %-9s%s\n", spell, name, load(timed)) })
		}
		running.Wait()
		cancel()
		fmt.Printf("%d ended\n", spell)
	}
}

func askDistrict(ctx context.Context, c *client.Client, first, size int) error {
	a, err := c.Query(ctx, api.Query{Kind: "pressure", Above: new(80.0), Last: time.Minute, Subregions: api.Span(first, first+size-1)})
	if err == nil && a.Label == api.Unavailable {
		return errUnavailable
	}
	return err
}

// fronts returns the clients by which consoles ask: one that prefers each gateway, or else those of the control processes.
func (n *network) fronts() (all []*client.Client) {
	gateways := n.config.Gateways
	for i := range gateways {
		c, err := client.New(client.Config{Servers: append(gateways[i:len(gateways):len(gateways)], gateways[:i]...), Token: n.config.Token, CA: n.config.CA})
		if err != nil {
			log.Fatal(err)
		}
		all = append(all, c)
	}
	if all == nil {
		return n.controls
	}
	return all
}

// paced has each user do something at a steady rate, however long that takes.
func paced(at []*client.Client, users int, every time.Duration, do func(context.Context, *client.Client) error) func(context.Context) string {
	return crowd(at, users, "replies", func(ctx context.Context, c *client.Client, w *waits) {
		var asking sync.WaitGroup
		defer asking.Wait()
		for pause := rand.N(every); ; pause = every {
			select {
			case <-ctx.Done():
				return
			case <-time.After(pause):
			}
			asking.Go(func() {
				began := time.Now()
				err := do(context.WithoutCancel(ctx), c)
				w.note(time.Since(began), err)
			})
		}
	})
}

// usage adds up what some processes have used so far. bytes and connections are those of their TCP sockets that are open.
type usage struct {
	cpu, memory, bytes float64
	connections        int
}

var socketLine = regexp.MustCompile(` ino:(\d+) .*\n.* bytes_acked:(\d+) bytes_received:(\d+)`)

// usageOf leaves out a process that has ended.
func usageOf(processes []procfs.Proc) (sum usage) {
	listed, err := exec.CommandContext(context.Background(), "ss", "-tineH").Output()
	if err != nil {
		log.Fatal("cannot list the sockets: ", err)
	}
	sockets := socketLine.FindAllStringSubmatch(string(listed), -1)
	for _, p := range processes {
		if stat, err := p.Stat(); err == nil {
			sum.cpu, sum.memory = sum.cpu+stat.CPUTime(), sum.memory+float64(stat.ResidentMemory())
		}
		open, _ := p.FileDescriptorTargets() // one that has ended has none
		for _, socket := range sockets {
			if slices.Contains(open, "socket:["+socket[1]+"]") {
				sent, _ := strconv.ParseFloat(socket[2], 64) // they are digits
				received, _ := strconv.ParseFloat(socket[3], 64)
				sum.bytes, sum.connections = sum.bytes+sent+received, sum.connections+1
			}
		}
	}
	return sum
}

// measureHotShard asks the middle shard as fast as it answers: directly, through the Go client, and by way of other processes.
func measureHotShard(ctx context.Context, n *network) {
	first := n.subregions / 2 / n.config.ShardSize * n.config.ShardSize
	whole, err := client.New(n.config)
	if err != nil {
		log.Fatal(err)
	}
	for range *spells {
		for _, way := range []struct {
			name string
			at   *client.Client
		}{{"directly", n.owner(first)}, {"the Go client", whole}, {"a gateway", n.fronts()[0]}, {"a far control process", n.controls[0]}} {
			timed, cancel := context.WithTimeout(ctx, *length)
			result := crowd([]*client.Client{way.at}, *clients, "answers", func(ctx context.Context, c *client.Client, w *waits) {
				q, began := varied(), time.Now()
				q.Subregions = api.Span(first, first+min(n.config.ShardSize, 16)-1)
				_, err := c.Query(context.WithoutCancel(ctx), q)
				w.note(time.Since(began), err)
			})(timed)
			cancel()
			fmt.Printf("%-22s%s\n", way.name, strings.TrimSpace(result))
		}
	}
}
