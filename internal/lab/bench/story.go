package bench

import (
	"context"
	"time"

	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/lab/usage"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/run/cluster"
)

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
			largest[p.Role] = max(largest[p.Role], usage.MegabytesOf(p.PID))
		}
		for _, role := range []message.Role{message.Control, message.Storage} {
			memory[string(role)] = append(memory[string(role)], largest[role])
		}
	}
	return memory
}
