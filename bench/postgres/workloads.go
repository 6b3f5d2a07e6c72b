//go:build linux

package main

import (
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
}

// shape makes a query about the snapshot's subregions.
type shape func(r *rand.Rand, s *snapshot) api.Query

// anywhere puts a query at a random place.
func anywhere(r *rand.Rand, s *snapshot, above float64, width int, last time.Duration) api.Query {
	subregions := len(s.rows["pressure"])
	width = min(width, subregions)
	first := r.IntN(subregions - width + 1)
	return api.Query{Kind: "pressure", Above: &above, Subregions: api.Span(first, first+width-1), Last: last}
}

func example(r *rand.Rand, s *snapshot) api.Query { return anywhere(r, s, 80, 16, s.window) }

func varied(r *rand.Rand, s *snapshot) api.Query {
	last := s.window/10 + time.Duration(r.Int64N(int64(s.window*9/10)))
	return anywhere(r, s, 72+23*r.Float64(), 1+r.IntN(32), last.Round(time.Millisecond))
}

func flood(r *rand.Rand, s *snapshot) api.Query { return anywhere(r, s, s.floodAbove, 16, s.window) }

func everyRow(r *rand.Rand, s *snapshot) api.Query { return anywhere(r, s, -1000, 100, s.window) }

func threeHours(r *rand.Rand, s *snapshot) api.Query { return anywhere(r, s, 80, 200, 3*time.Hour) }

const readings, proofs = "/v1/readings", "/v1/proof"

var workloads = []workload{
	{name: "steady", rate: 300, shape: example, format: "json"},
	{name: "example", clients: []int{8, 32, 256}, shape: example, format: "json"},
	{name: "varied", clients: []int{8, 32, 256}, shape: varied, format: "json"},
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
}

func workloadNames() string {
	var names []string
	for _, w := range workloads {
		names = append(names, w.name)
	}
	return strings.Join(names, ",")
}

func chooseWorkloads(names []string) (chosen []workload, err error) {
	for _, name := range names {
		i := slices.IndexFunc(workloads, func(w workload) bool { return w.name == name })
		if i < 0 {
			return nil, fmt.Errorf("unknown workload %q: use %s", name, workloadNames())
		}
		chosen = append(chosen, workloads[i])
	}
	return chosen, nil
}
