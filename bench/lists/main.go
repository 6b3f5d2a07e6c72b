// Command lists times what consoles ask of a running network, at each control process of its first shard in turn.
// run.sh starts an old network for it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/client"
)

// paths are what a console asks for. Here it does so every second, though it needs the operator log only every ten.
var paths = []string{"/v1/alarms?limit=20", "/v1/status", "/v1/actions?only=notes&limit=208", "/v1/actions?only=actions&limit=1000"}

var everySecond = backoff.WithBackOff(backoff.NewConstantBackOff(time.Second))

func main() {
	dir := flag.String("dir", "", "the network's directory")
	consoles := flag.Int("consoles", 20, "how many consoles are open")
	seconds := flag.Int("seconds", 15, "for how long")
	flag.Parse()
	config, err := backoff.Retry(context.Background(), func() (client.Config, error) { return client.ReadConfig(*dir) }, everySecond)
	for index := 0; index < config.Replicas && err == nil; index++ {
		fmt.Println("control", index)
		err = measure(context.Background(), client.Config{Servers: config.Servers[index : index+1], Token: config.Token, CA: config.CA, Patience: time.Minute}, *consoles, *seconds)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func measure(ctx context.Context, config client.Config, consoles, seconds int) error {
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := awaitWhole(ctx, c); err != nil {
		return err
	}
	var group errgroup.Group
	waits := make([][]time.Duration, len(paths))
	for p, path := range paths {
		waits[p] = make([]time.Duration, consoles*seconds)
		for own := range slices.Chunk(waits[p], seconds) {
			group.Go(func() error { return poll(ctx, c, path, own) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for p, all := range waits {
		slices.Sort(all)
		at := func(percent int) float64 { return all[(len(all)-1)*percent/100].Seconds() * 1000 }
		fmt.Printf("  %-38s p50 %6.1f  p90 %6.1f  p99 %6.1f  worst %6.1f ms\n", paths[p], at(50), at(90), at(99), at(100))
	}
	return checkPage(ctx, c)
}

// awaitWhole returns once ten lists in a row have had every shard's alarms.
func awaitWhole(ctx context.Context, c *client.Client) error {
	whole := 0
	_, err := backoff.Retry(ctx, func() (*api.Alarms, error) {
		list, err := c.FindAlarms(ctx, api.AlarmQuery{Page: new(api.Page)})
		if whole++; err != nil || len(list.Unreachable) > 0 {
			whole = 0
		}
		if whole < 10 {
			err = errors.Join(err, errors.New("the network has not settled"))
		}
		return list, err
	}, everySecond)
	return err
}

func poll(ctx context.Context, c *client.Client, path string, waits []time.Duration) error {
	time.Sleep(rand.N(time.Second))
	for i := range waits {
		began := time.Now()
		reply, err := c.Do(ctx, http.MethodGet, path, nil)
		if err != nil {
			return err
		} else if reply.Header.Get(api.DegradedHeader) != "" {
			return fmt.Errorf("%s is marked as degraded", path)
		}
		waits[i] = time.Since(began)
		time.Sleep(time.Second - waits[i])
	}
	return nil
}

// checkPage holds a page against the whole list, up to a minute ago.
func checkPage(ctx context.Context, c *client.Client) error {
	began := time.Now()
	q := api.AlarmQuery{Window: api.Window{To: api.TimeOf(began.Add(-time.Minute))}}
	whole, err := c.FindAlarms(ctx, q)
	if err != nil {
		return err
	}
	fmt.Printf("  all %d alarms take %.2f s\n", len(whole.Alarms), time.Since(began).Seconds())
	q.Page = &api.Page{Limit: 20}
	page, err := c.FindAlarms(ctx, q)
	if err == nil && (page.More == nil || len(page.Alarms)+page.More.Alarms != len(whole.Alarms) || len(whole.Unreachable) > 0) {
		err = fmt.Errorf("a page has %d alarms and %+v, and %v are out of reach", len(page.Alarms), page.More, whole.Unreachable)
	}
	return err
}
