package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	queryEvery = 25 * time.Millisecond
	listEvery  = time.Second
	patience   = 10 * time.Second
	streams    = 6
	// streamLife is the longest that a stream is held, so that many first answers are seen too.
	streamLife = time.Minute
	// lastingStreams are held for as long as they last, and have a window that outages outlast.
	lastingStreams = 2
	// pastWindow is the length of the windows that are asked for again and again.
	pastWindow = 20 * time.Second
)

// keyFile checks proofs. The clients copy it, since a restore takes the directory away for a while.
const keyFile = "authority.json"

// access is cluster.json. It is read for each request, since a rekey or a restore changes it.
type access struct {
	Control    []string
	Numbers    []int `json:"control_numbers"`
	Subregions int
	Token, CA  string
}

// url returns "" for a control process that has been removed.
func (a *access) url(control int) string {
	if place := slices.Index(a.Numbers, control); place >= 0 {
		return a.Control[place]
	}
	return ""
}

func readAccess(dir string) (*access, error) {
	a := new(access)
	err := readJSON(filepath.Join(dir, "cluster.json"), a)
	for len(a.Numbers) < len(a.Control) {
		a.Numbers = append(a.Numbers, len(a.Numbers))
	}
	return a, err
}

// clients ask every control process, and never fail over: each must be right on its own.
type clients struct {
	cluster     *cluster
	plan        *plan
	record      *recorder
	http        http.Client
	connections atomic.Int64
	leaders     leaders
	// known is the last access that could be read.
	known atomic.Pointer[access]
}

func (c *clients) anyControl() int {
	numbers := c.known.Load().Numbers
	return numbers[rand.N(len(numbers))]
}

func newClients(c *cluster, record *recorder) (*clients, error) {
	p, errPlan := readPlan(c.dir())
	a, errAccess := readAccess(c.dir())
	key, errKey := os.ReadFile(filepath.Join(c.dir(), keyFile))
	errKey = errors.Join(errKey, os.WriteFile(filepath.Join(c.home, keyFile), key, 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(a.CA))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 64}
	users := &clients{cluster: c, plan: p, record: record, http: http.Client{Transport: transport},
		leaders: leaders{inquiries: map[controlOf]int{}, auditedAt: map[controlOf]time.Time{}}}
	users.known.Store(a)
	return users, errors.Join(errPlan, errAccess, errKey)
}

// run sends requests on time, whether or not earlier ones have been answered.
func (c *clients) run(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	for control := range c.plan.controls() {
		all.Go(func() { c.watchLeaders(ctx, control) })
	}
	for range streams {
		all.Go(func() {
			for sleep(ctx, 300*time.Millisecond) {
				c.follow(ctx, "/v1/readings/stream?"+c.draw(false).Encode(), patience+rand.N(streamLife-patience))
			}
		})
	}
	for range lastingStreams {
		all.Go(func() {
			for sleep(ctx, 300*time.Millisecond) {
				c.follow(ctx, "/v1/readings/stream?kind=pressure&above=80&last=20s", time.Hour)
			}
		})
	}
	all.Go(func() {
		for sleep(ctx, listEvery) {
			for _, path := range []string{"/v1/alarms", "/v1/actions", "/v1/status", "/v1/settings"} {
				all.Go(func() { c.ask(ctx, entry{Path: path}) })
			}
			for _, form := range []string{asCSV, asProof, byCommand} {
				all.Go(func() { c.ask(ctx, entry{Path: "/v1/readings?" + c.draw(true).Encode(), Form: form}) })
			}
			for range 3 {
				all.Go(func() { c.ask(ctx, entry{Path: "/v1/readings?" + c.drawPast().Encode()}) })
			}
			if c.cluster.guestToken.Load() != nil {
				all.Go(func() { c.ask(ctx, entry{Path: "/v1/status", Guest: true}) })
			}
		}
	})
	for sleep(ctx, queryEvery) {
		path, q := "/v1/readings?", c.draw(true)
		if !q.Has("gaps") && rand.N(6) == 0 {
			path = "/v1/series?"
			q.Set("step", oneOf("30s", "1m"))
		}
		all.Go(func() { c.ask(ctx, entry{Path: path + q.Encode()}) })
	}
}

func oneOf(choices ...string) string { return choices[rand.N(len(choices))] }

// draw returns a random query. If fixed is set, it may have a window that does not move.
func (c *clients) draw(fixed bool) url.Values {
	subregions := c.known.Load().Subregions
	q := url.Values{"kind": {"pressure"}, "last": {oneOf("20s", "45s", "2m", "10m")}}
	switch rand.N(6) {
	case 0:
		q.Set("kind", "moisture")
		q.Set("below", oneOf("25", "28.05"))
	case 1: // every value
		q.Set("last", oneOf("20s", "45s"))
	default:
		q.Set("above", oneOf("80", "80", "72.3", "95"))
	}
	if fixed && rand.N(3) == 0 {
		from := c.plan.started().Add(rand.N(time.Since(c.plan.started())))
		q.Del("last")
		q.Set("from", from.UTC().Format(milliseconds))
		q.Set("to", from.Add(time.Second+rand.N(time.Minute)).UTC().Format(milliseconds))
	}
	switch first := rand.N(subregions); rand.N(8) {
	case 0:
		from := rand.N(c.plan.Sensors[0] * (subregions - 1))
		q.Set("sensors", fmt.Sprintf("%d-%d", from, from+20))
	case 1:
		from := (float64(first) + rand.Float64()) * c.plan.Length / 1000
		q.Set("km", fmt.Sprintf("%.3f-%.3f", from, from+0.1))
	case 2, 3, 4:
		q.Set("subregions", fmt.Sprintf("%d-%d", first, min(subregions-1, first+rand.N(2))))
	}
	if rand.N(8) == 0 {
		q.Set("gaps", "all")
	}
	return q
}

// drawPast returns one of a few queries, so that each has answers from before and after a change.
func (c *clients) drawPast() url.Values {
	from := c.plan.started().Add(rand.N(time.Since(c.plan.started())).Truncate(pastWindow))
	return url.Values{"kind": {"pressure"}, "above": {"80"}, "from": {from.UTC().Format(milliseconds)}, "to": {from.Add(pastWindow).UTC().Format(milliseconds)}}
}

const milliseconds = "2006-01-02T15:04:05.000Z"

// open sends e's request to its control process, and notes when.
func (c *clients) open(ctx context.Context, e *entry) (io.ReadCloser, error) {
	e.Sent = time.Now()
	a, err := readAccess(c.cluster.dir())
	if err != nil {
		return nil, err
	}
	c.known.Store(a)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, a.url(e.Control)+e.target(), nil)
	if err != nil {
		return nil, err
	}
	token := a.Token
	if e.Guest {
		token = *c.cluster.guestToken.Load()
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.Join(errors.New(response.Status), response.Body.Close())
	}
	return response.Body, nil
}

// ask records one exchange, with its answer as plain JSON whatever form it came in.
func (c *clients) ask(ctx context.Context, e entry) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if e.Form == byCommand {
		err := c.askByCommand(ctx, &e)
		c.record.add(e, err)
		return
	}
	e.Control = c.anyControl()
	body, err := c.open(ctx, &e)
	if err == nil {
		defer body.Close()
		e.Body, err = io.ReadAll(body)
	}
	e.Got = time.Now()
	switch {
	case err != nil:
	case e.Form == asCSV:
		e.Body = fromCSV(e.Body)
	case e.Form == asProof:
		err = c.verify(ctx, &e)
	}
	c.record.add(e, err)
}

// follow records the events of one connection.
func (c *clients) follow(ctx context.Context, path string, life time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, life)
	defer cancel()
	e := entry{Path: path, Control: c.anyControl(), Stream: c.connections.Add(1)}
	body, err := c.open(ctx, &e)
	if err != nil {
		c.record.add(e, err)
		return
	}
	defer body.Close()
	for in := bufio.NewReader(body); ; {
		line, err := in.ReadString('\n')
		if err != nil {
			return
		}
		switch field, value, _ := strings.Cut(strings.TrimSpace(line), ": "); field {
		case "event":
			e.Event = value
		case "data":
			e.Body = []byte(value)
			c.record.add(e, nil)
		}
	}
}
