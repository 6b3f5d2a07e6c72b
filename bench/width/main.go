// Command width measures what many shards cost a running network: at rest, and under queries, streams and consoles
// that span the whole levee. run.sh starts a network for it.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/prometheus/procfs"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
)

var (
	dir              = flag.String("dir", "", "the network's directory")
	clients          = flag.Int("clients", 32, "how many queries are under way at a time")
	length           = flag.Duration("for", 5*time.Second, "how long each load lasts")
	settle           = flag.Duration("settle", 25*time.Second, "how long to leave the network first")
	local            = flag.Bool("local", false, "time one shard's lists and actions instead, while far shards are stopped. It changes the rules")
	national         = flag.Bool("national", false, "keep the national center's load on instead, and print its waits and what the middle shard uses")
	nationalConsoles = flag.Int("consoles", 20, "how many -national has. With every four goes one wide stream")
	districtRate     = flag.Int("district", 100, "how many queries a second -national also asks of the middle shard, in fives")
	deskAddress      = flag.String("desk", "", "receive the webhook at this address instead, and require each shard to answer and page with no gateway. It changes the rules")
	hot              = flag.Bool("hot", false, "ask one shard as fast as it answers instead, by each way that there is")
	spells           = flag.Int("spells", 3, "how often -national and -hot measure")
	only             = flag.String("only", "", "a pattern for the names of the loads to run")
)

type network struct {
	config client.Config
	// controls has a client of each control process alone.
	controls []*client.Client
	// processes are the replicas in order, and then the standbys and gateways.
	processes  []procfs.Proc
	subregions int
}

func main() {
	flag.Parse()
	ctx := context.Background()
	if *deskAddress != "" {
		if err := measureAlone(ctx, *deskAddress); err != nil {
			log.Fatal(err)
		}
		return
	}
	n, err := backoff.Retry(ctx, func() (*network, error) { return open(ctx) }, backoff.WithBackOff(backoff.NewConstantBackOff(time.Second)))
	if err != nil {
		log.Fatal(err)
	}
	time.Sleep(*settle)
	if *local {
		if err := measureLocal(ctx, n); err != nil {
			log.Fatal(err)
		}
		return
	}
	if *national {
		measureNational(ctx, n)
		return
	}
	if *hot {
		measureHotShard(ctx, n)
		return
	}
	var seen answers
	one := n.fronts()[:1]
	for _, load := range []struct {
		name string
		run  func(context.Context) string
	}{
		{"idle", func(ctx context.Context) string { <-ctx.Done(); return "" }},
		{"one client", seen.queries(one, 1, identical)},
		{"identical, at one process", seen.queries(one, *clients, identical)},
		{"varied, at one process", seen.queries(one, *clients, varied)},
		{"identical, spread", seen.queries(n.controls, *clients, identical)},
		{"varied, spread", seen.queries(n.controls, *clients, varied)},
		{"a minute, beside districts", besideDistricts(n, seen.queries(one, 1, lastMinute))},
		{"a stream at each process", streams(n.controls, len(n.controls), identical)},
		{"20 varied streams at one", streams(one, 20, varied)},
		{"20 consoles at one process", consoles(one, 20)},
		{"20 consoles, spread", consoles(n.controls, 20)},
	} {
		if !regexp.MustCompile(*only).MatchString(load.name) {
			continue
		}
		timed, cancel := context.WithTimeout(ctx, *length)
		began, before := time.Now(), n.cpuSeconds()
		result := load.run(timed)
		cancel()
		fmt.Printf("%-27s %5.2f center cores  %s\n", load.name, (n.cpuSeconds()-before)/time.Since(began).Seconds(), result)
	}
	if err := seen.check(ctx, n); err != nil {
		log.Fatal(err)
	}
}

// open fails until the network answers in full.
func open(ctx context.Context) (*network, error) {
	config, err := client.ReadConfig(*dir)
	if err != nil {
		return nil, err
	}
	n := &network{config: config}
	for i := range config.Servers {
		c, err := client.New(client.Config{Servers: config.Servers[i : i+1], Token: config.Token, CA: config.CA})
		if err != nil {
			return nil, err
		}
		n.controls = append(n.controls, c)
	}
	q := identical()
	q.Last, q.RequireComplete = 20*time.Second, true
	a, err := n.controls[0].Query(ctx, q)
	if err != nil {
		return nil, err
	}
	n.subregions = len(a.Subregions)
	return n, n.findProcesses()
}

func (n *network) findProcesses() error {
	text, err := os.ReadFile(filepath.Join(*dir, "cluster.json"))
	if err != nil {
		return err
	}
	var info deploy.Info
	if err := json.Unmarshal(text, &info); err != nil {
		return err
	}
	for _, p := range info.Processes {
		if p.Role == message.Control || p.Role == message.Gateway {
			process, err := procfs.NewProc(p.PID)
			if err != nil {
				return err
			}
			n.processes = append(n.processes, process)
		}
	}
	return nil
}

func (n *network) cpuSeconds() (sum float64) {
	for _, p := range n.processes {
		stat, err := p.Stat()
		if err != nil {
			log.Fatal("a control process has ended: ", err)
		}
		sum += stat.CPUTime()
	}
	return sum
}

// owner returns a client of the shard that a subregion is in.
func (n *network) owner(subregion int) *client.Client {
	return n.controls[subregion/n.config.ShardSize*n.config.Replicas]
}

func identical() api.Query {
	return api.Query{Kind: "pressure", Above: new(80.0), Last: 10 * time.Minute}
}

func lastMinute() api.Query {
	return api.Query{Kind: "pressure", Above: new(80.0), Last: time.Minute}
}
