//go:build linux

package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
)

// A workload is measured at a fixed rate, or else with each number of clients
// that send as fast as they are answered. Those clients have the operator's token.
type workload struct {
	name    string
	rate    int
	clients []int
	shape   shape
	// format is that of Levee's answers.
	format string
	// crowd asks Levee meanwhile, with the viewer's token.
	crowd []group
	// condition is that of the network, and follower says to ask the replica that leads fewer storage nodes.
	condition condition
	follower  bool
	// roofline is set if the server that only probes can answer it.
	roofline bool
	// replicas is set to compare all of a shard's with one. Give their number with -set.
	replicas bool
	// singly is set to time other requests than queries, one at a time.
	singly bool
}

// shape makes a query about the snapshot's subregions.
type shape func(r *rand.Rand, s *snapshot) api.Query

// anywhere puts a query at a random place.
func anywhere(r *rand.Rand, s *snapshot, above float64, width int, last time.Duration) api.Query {
	subregions := s.subregions()
	width = min(width, subregions)
	first := r.IntN(subregions - width + 1)
	return api.Query{Kind: "pressure", Above: &above, Subregions: api.Span(first, first+width-1), Last: last}
}

func example(r *rand.Rand, s *snapshot) api.Query { return anywhere(r, s, 80, 16, s.window) }

func varied(r *rand.Rand, s *snapshot) api.Query {
	last := s.window/10 + time.Duration(r.Int64N(int64(s.window*9/10)))
	return anywhere(r, s, 72+23*r.Float64(), 1+r.IntN(32), last.Round(time.Millisecond))
}

// skewed is varied, with most queries about a few places.
func skewed(r *rand.Rand, s *snapshot) api.Query {
	q := varied(r, s)
	places := s.subregions() - len(q.Subregions) + 1
	first := (int(rand.NewZipf(r, 1.2, 1, uint64(places-1)).Uint64())*73 + 40) % s.subregions() % places
	q.Subregions = api.Span(first, first+len(q.Subregions)-1)
	return q
}

// around returns the example, at places that include a storage node.
func around(node func(subregions int) int) shape {
	return func(r *rand.Rand, s *snapshot) api.Query {
		q := example(r, s)
		width := len(q.Subregions)
		first := min(max(0, node(s.subregions())-r.IntN(width)), s.subregions()-width)
		q.Subregions = api.Span(first, first+width-1)
		return q
	}
}

func flood(r *rand.Rand, s *snapshot) api.Query { return anywhere(r, s, s.floodAbove, 16, s.window) }

func everyRow(r *rand.Rand, s *snapshot) api.Query { return anywhere(r, s, -1000, 100, s.window) }

func threeHours(r *rand.Rand, s *snapshot) api.Query { return anywhere(r, s, 80, 200, 3*time.Hour) }

const readings, proofs = "/v1/readings", "/v1/proof"

var workloads = []workload{
	{name: "steady", rate: 300, shape: example, format: "json"},
	{name: "example", clients: []int{8, 32, 256, 1024}, shape: example, format: "json", roofline: true},
	{name: "follower", clients: []int{256}, shape: example, format: "json", follower: true},
	{name: "replicas", clients: []int{256}, shape: example, format: "json", replicas: true},
	{name: "singles", shape: example, singly: true},
	{name: "follower-singles", shape: example, singly: true, follower: true},
	{name: "varied", clients: []int{256}, shape: varied, format: "json", roofline: true},
	{name: "skewed", clients: []int{256}, shape: skewed, format: "json"},
	{name: "flood", clients: []int{8, 32, 256}, shape: flood, format: "arrow"},
	{name: "flood-json", clients: []int{32}, shape: flood, format: "json"},
	{name: "crowd", rate: 300, shape: example, format: "json", crowd: []group{
		{name: "refreshing", clients: 2000, path: readings, shape: example, every: time.Second / 15},
	}},
	{name: "besieged", rate: 300, shape: example, format: "json", crowd: []group{
		{name: "floods", clients: 2000, path: readings, shape: flood},
		{name: "historians", clients: 6, path: readings, shape: threeHours},
		{name: "unread answers", clients: 100, path: readings, shape: everyRow, stalls: true},
	}},
	{name: "downloads", rate: 300, shape: example, format: "json", crowd: []group{
		{name: "unread proofs", clients: 40, path: proofs, shape: example, stalls: true},
		{name: "read proofs", clients: 1, path: proofs, shape: example, every: time.Second},
	}},
	{name: "tls", clients: []int{256}, shape: example, format: "json", condition: encrypted, roofline: true},
	{name: "dead-node", clients: []int{256}, shape: around(deadNode), format: "json", condition: stricken},
	{name: "lying-node", clients: []int{256}, shape: around(lyingNode), format: "json", condition: stricken},
	{name: "gaps", clients: []int{256}, shape: example, format: "json", condition: thinned, roofline: true},
	{name: "gaps-varied", clients: []int{256}, shape: varied, format: "json", condition: thinned},
	{name: "gaps-arrow", clients: []int{256}, shape: example, format: "arrow", condition: thinned},
	{name: "surge", clients: []int{16}, shape: example, format: "arrow", condition: flooded},
	{name: "surge-json", clients: []int{16}, shape: example, format: "json", condition: flooded},
	{name: "surge-skewed", clients: []int{16}, shape: skewed, format: "arrow", condition: flooded},
}

func workloadNames() string {
	var names []string
	for _, w := range workloads {
		names = append(names, w.name)
	}
	return strings.Join(names, ",")
}

func chooseWorkloads(names []string) (chosen []workload, err error) {
	for _, text := range names {
		name, clients, hasClients := strings.Cut(text, ":")
		i := slices.IndexFunc(workloads, func(w workload) bool { return w.name == name })
		if i < 0 {
			return nil, fmt.Errorf("unknown workload %q: use %s", name, workloadNames())
		}
		w := workloads[i]
		w.condition = cmp.Or(w.condition, calm)
		if hasClients {
			if w.clients, err = api.ParseSubregions(strings.ReplaceAll(clients, ":", ",")); err != nil {
				return nil, fmt.Errorf("workload %q: give numbers of clients as in example:8:256", text)
			}
		}
		chosen = append(chosen, w)
	}
	return chosen, nil
}
