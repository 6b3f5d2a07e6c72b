package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// leaders works out which control process leads each storage node. No request says so,
// but only the leader audits a node, and each process's status counts its own inquiries.
type leaders struct {
	mu sync.Mutex
	// inquiries has each count as last seen, and auditedAt when it was last seen to have grown.
	inquiries map[controlOf]int
	auditedAt map[controlOf]time.Time
	// chosen is the process that a drill last named by its part.
	chosen int
}

type controlOf struct{ control, node int }

// replicas returns the control processes of a storage node's shard.
func (p *plan) replicas(node int) (controls []int) {
	for i := range p.Replicas {
		controls = append(controls, node/p.ShardSize*p.Replicas+i)
	}
	return controls
}

// watchLeaders reads one control process's status twice a second.
func (c *clients) watchLeaders(ctx context.Context, control int) {
	for sleep(ctx, listEvery/2) {
		var status struct{ Nodes []nodeStatus }
		asking, cancel := context.WithTimeout(ctx, listEvery)
		if body, err := c.open(asking, &entry{Path: "/v1/status", Control: control}); err == nil {
			_ = json.NewDecoder(body).Decode(&status) // a process that is failing shows no audits
			_ = body.Close()
		}
		cancel()
		c.leaders.note(control, status.Nodes, time.Now())
	}
}

func (l *leaders) note(control int, nodes []nodeStatus, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range nodes {
		key := controlOf{control, n.Subregion}
		if n.Inquiries > l.inquiries[key] {
			l.auditedAt[key] = now
		}
		l.inquiries[key] = n.Inquiries
	}
}

// resolve puts a control process's number in place of leader:N, follower:N or same.
func (l *leaders) resolve(p *plan, command []string) []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	command = slices.Clone(command)
	for i, word := range command {
		part, number, _ := strings.Cut(word, ":")
		node, _ := strconv.Atoi(number)
		replicas := slices.SortedStableFunc(slices.Values(p.replicas(node)), func(a, b int) int {
			return l.auditedAt[controlOf{b, node}].Compare(l.auditedAt[controlOf{a, node}])
		})
		switch part {
		case "leader":
			l.chosen = replicas[0]
		case "follower":
			l.chosen = replicas[len(replicas)-1]
		case "same":
		default:
			continue
		}
		command[i] = fmt.Sprint(l.chosen)
	}
	return command
}
