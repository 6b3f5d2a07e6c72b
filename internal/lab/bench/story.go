package bench

import (
	"context"
	"slices"
	"time"

	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/scenario"
)

// followStory fits the load to a story, which has begun without it: the crowds keep their place, and the roll call follows its end.
func followStory(load *loadgen.Options, c *cluster.Cluster) {
	gone, lasts := time.Since(c.Present().UTC()), c.Scenario().Lasts
	load.Roll = loadgen.NewRoll(c.Plan().Subregions(), c.Present(), lasts)
	load.Mix.Crowds = slices.DeleteFunc(slices.Clone(load.Mix.Crowds), func(c scenario.Crowd) bool { return c.For > 0 && c.At+c.For <= gone })
	for i := range load.Mix.Crowds {
		crowd := &load.Mix.Crowds[i]
		crowd.At, crowd.For = max(0, crowd.At-gone), max(0, min(crowd.For, crowd.At+crowd.For-gone))
	}
}

// weigh returns the memory of a check.Story, as far as it gets before ctx ends.
func weigh(ctx context.Context, c *cluster.Cluster, dir string) map[string][]float64 {
	memory := map[string][]float64{}
	for chapter := range time.Duration(check.Chapters) {
		select {
		case <-ctx.Done():
			return memory
		case <-time.After(time.Until(c.Present().Add(c.Scenario().Lasts / check.Chapters * (chapter + 1)).UTC())):
		}
		info, err := deploy.ReadInfo(dir)
		if err != nil {
			return memory
		}
		largest := map[message.Role]float64{}
		for _, p := range info.Processes {
			largest[p.Role] = max(largest[p.Role], megabytesOf(p.PID))
		}
		for _, role := range []message.Role{message.Control, message.Storage} {
			memory[string(role)] = append(memory[string(role)], largest[role])
		}
	}
	return memory
}
