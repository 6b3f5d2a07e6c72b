//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestPostgresHasAnIndexOfJustTheExamplesRows(t *testing.T) {
	s := newSnapshot(time.Minute, 0, calm)
	s.add("pressure", &api.Answer{})
	above := *example(rand.New(rand.NewPCG(0, 0)), s).Above
	if !slices.ContainsFunc(new(postgres).systems(workload{shape: example}, s), func(p system) bool { return p.(indexed).index.floor == above }) {
		t.Errorf("none begins at %v", above)
	}
}
