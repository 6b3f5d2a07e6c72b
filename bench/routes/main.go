// Command routes times each route that reads, one request at a time: over HTTP, plain and compressed,
// through the Go client, and on the command line. It needs a network that has run for twelve minutes.
//
//	levee up calm --past 20m --set past.originals=20m --set values.pressure.mean=101.3 --dir wet &
//	go run ./bench/routes -dir wet -levee "$(which levee)"
//
// That network is flooded. Each request is about a new place, window and bound. Readings, overviews and series,
// in any format and by any interface, are held against a copy of all rows, which is read one subregion at a time.
//
// With -clients it measures instead how many of the dearest summaries one control process gives in a second. summaries.sh starts a network for that.
package main

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"time"

	"example.com/levee/client"
)

type bench struct {
	dir, levee string
	times      int
	clients    int
	each       time.Duration
	config     client.Config
	client     *client.Client
	http       http.Client
	// body is used again for each reply, so that its growing is no part of a time.
	body bytes.Buffer
}

func main() {
	b := &bench{http: http.Client{Transport: &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 1024}}}
	flag.StringVar(&b.dir, "dir", "levee-data", "the `directory` of a running network, on this machine")
	flag.StringVar(&b.levee, "levee", "levee", "the command-line `program`")
	flag.IntVar(&b.times, "times", 7, "how many times to ask each way")
	flag.IntVar(&b.clients, "clients", 0, "measure the rates of summaries, with so many clients")
	flag.DurationVar(&b.each, "each", 4*time.Second, "how long to measure each of those rates")
	only := flag.String("only", "", "time only the routes whose names match this `pattern`")
	seed := flag.Uint64("seed", rand.Uint64N(100_000), "of the queries")
	flag.Parse()
	log.SetFlags(0)
	if err := b.run(context.Background(), *only, *seed); err != nil {
		log.Fatal(err)
	}
}

func (b *bench) run(ctx context.Context, only string, seed uint64) (err error) {
	wanted, err := regexp.Compile(only)
	if err != nil {
		return err
	}
	if b.config, err = client.ReadConfig(b.dir); err != nil {
		return err
	}
	if b.client, err = client.New(b.config); err != nil {
		return err
	}
	if b.clients > 0 {
		return b.measureRates(ctx, b.clients, b.each)
	}
	rows, err := copyLast(ctx, b.client, time.Minute, 11*time.Minute)
	if err != nil {
		return err
	}
	fmt.Printf("Medians of %d, in ms, with the worst in brackets. Seed %d.\n\n", b.times, seed)
	fmt.Print("| Route | kB | HTTP | Compressed | Go client | Command line |\n|---|--:|--:|--:|--:|--:|\n")
	for i, r := range routes(rows) {
		if wanted.MatchString(r.name) {
			if err := b.timeRoute(ctx, r, rand.New(rand.NewPCG(seed, uint64(i)))); err != nil {
				return fmt.Errorf("%s: %w", r.name, err)
			}
		}
	}
	fmt.Println("\nNo answer that was checked is wrong.")
	return nil
}

// way asks through one interface. It returns nil for the check if the route has no such interface.
type way func(context.Context, request) (check func() error, err error)

func (b *bench) timeRoute(ctx context.Context, r route, random *rand.Rand) error {
	ways := []way{b.plain, b.compressed, b.throughClient, b.byCommand}
	times, sizes := make([][]float64, len(ways)), []float64{}
	for range b.times {
		q := r.draw(random)
		for i, ask := range ways {
			began := time.Now()
			check, err := ask(ctx, q)
			if took := time.Since(began); check != nil && err == nil {
				times[i], err = append(times[i], 1000*took.Seconds()), check()
			}
			if err != nil {
				return fmt.Errorf("%s, in column %d: %w", q.path, i+1, err)
			}
			if i == 0 {
				sizes = append(sizes, float64(b.body.Len())/1000)
			}
		}
	}
	fmt.Printf("| %s | %.0f |", r.name, median(sizes))
	for _, all := range times {
		if len(all) > 0 {
			fmt.Printf(" %.1f (%.0f)", median(all), slices.Max(all))
		}
		fmt.Print(" |")
	}
	fmt.Println()
	return nil
}

func median(all []float64) float64 { return slices.Sorted(slices.Values(all))[len(all)/2] }

func (b *bench) plain(ctx context.Context, q request) (func() error, error) {
	_, err := b.get(ctx, q.path, "identity")
	return func() error { return q.checkBody(b.body.Bytes()) }, err
}

// compressed counts the time until the last byte has come, and not that of unpacking it.
func (b *bench) compressed(ctx context.Context, q request) (func() error, error) {
	header, err := b.get(ctx, q.path, "gzip")
	return func() error {
		if header.Get("Content-Encoding") != "gzip" {
			return q.checkBody(b.body.Bytes())
		}
		unpacked, err := gzip.NewReader(&b.body)
		if err != nil {
			return err
		}
		text, err := io.ReadAll(unpacked)
		return errors.Join(err, q.checkBody(text))
	}, err
}

func (b *bench) get(ctx context.Context, path, encoding string) (http.Header, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, b.config.Servers[0]+path, nil)
	if err != nil {
		return nil, err
	}
	req.Header = http.Header{"Authorization": {"Bearer " + b.config.Token}, "Accept-Encoding": {encoding}}
	resp, err := b.http.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	b.body.Reset()
	if _, err = b.body.ReadFrom(resp.Body); err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %.300s", resp.Status, b.body.Bytes())
	}
	return resp.Header, err
}

func (b *bench) throughClient(ctx context.Context, q request) (func() error, error) {
	if q.call == nil {
		return nil, nil
	}
	reply, err := q.call(ctx, b.client)
	return func() error { return q.checkReply(reply) }, err
}

func (b *bench) byCommand(ctx context.Context, q request) (func() error, error) {
	if q.command == nil {
		return nil, nil
	}
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, b.levee, slices.Concat(q.command, []string{"--dir", b.dir})...)
	b.body.Reset()
	cmd.Stdout, cmd.Stderr = &b.body, &complaint
	const gapsExplained = 3
	if err := cmd.Run(); err != nil && cmd.ProcessState.ExitCode() != gapsExplained {
		return nil, fmt.Errorf("%w: %.300s", err, complaint.Bytes())
	}
	return func() error { return q.checkOutput(b.body.Bytes()) }, nil
}
