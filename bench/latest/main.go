// Command latest times the whole levee's newest readings through each interface. run.sh starts a network for it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

var (
	dir     = flag.String("dir", "", "the network's directory")
	program = flag.String("levee", "levee", "the program")
)

func main() {
	flag.Parse()
	if err := measure(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func measure(ctx context.Context) error {
	config, err := client.ReadConfig(*dir)
	if err != nil {
		return err
	}
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	for _, q := range []api.LatestQuery{{Top: 10}, {Top: 10, ByPlace: true}, {ByPlace: true}, {}} {
		q.Kind = "pressure"
		l, err := c.Latest(ctx, q)
		if err != nil {
			return err
		}
		fmt.Printf("%s: %s, %d gaps, %+v\n", q.Values().Encode(), l.Label, len(l.Gaps), l.Census)
		if err := errors.Join(
			timed("HTTP, JSON", func() (any, error) { return c.ExportLatest(ctx, q, "json") }),
			timed("HTTP, CSV", func() (any, error) { return c.ExportLatest(ctx, q, "csv") }),
			timed("Go client", func() (any, error) { return c.Latest(ctx, q) }),
			timed("command", func() (any, error) { return command(ctx, q) }),
		); err != nil {
			return err
		}
	}
	return nil
}

func command(ctx context.Context, q api.LatestQuery) ([]byte, error) {
	cmd := exec.CommandContext(ctx, *program, "latest", "--dir", *dir, "--by", q.Values().Get("by"))
	if q.Top > 0 {
		cmd.Args = append(cmd.Args, "--top", strconv.Itoa(q.Top))
	}
	out, err := cmd.Output()
	if cmd.ProcessState.ExitCode() >= 3 { // a label's
		err = nil
	}
	return out, err
}

func timed(name string, ask func() (any, error)) error {
	waits := make([]float64, 40)
	for i := range waits {
		time.Sleep(20 * time.Millisecond)
		began := time.Now()
		if _, err := ask(); err != nil {
			return err
		}
		waits[i] = time.Since(began).Seconds() * 1000
	}
	slices.Sort(waits)
	fmt.Printf("  %-10s  least %5.1f  p50 %5.1f  p90 %5.1f ms\n", name, waits[0], waits[len(waits)/2], waits[len(waits)*9/10])
	return nil
}
