package main

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// hunt chooses the tests for each mutant. A test that killed one mutant is likely to kill its neighbours.
type hunt struct {
	tests  []*test
	budget time.Duration

	mu    sync.Mutex
	kills map[ground]int
}

// ground is where a test has killed: a function, or with no function a whole file.
type ground struct {
	test           *test
	file, function string
}

func newHunt(tests []*test, budget time.Duration) *hunt {
	return &hunt{tests: tests, budget: budget, kills: map[ground]int{}}
}

// kill reports whether one of the tests that fit in the budget fails with a mutant.
func (h *hunt) kill(ctx context.Context, id int, c change) bool {
	var spent time.Duration
	for _, t := range h.likeliest(id, c) {
		if spent >= h.budget {
			break
		}
		spent += t.took
		if t.kills(ctx, id) {
			h.mu.Lock()
			h.kills[ground{t, c.file, ""}]++
			h.kills[ground{t, c.file, c.function}]++
			h.mu.Unlock()
			return true
		}
	}
	return false
}

// likeliest returns the tests that reach a mutant, by the time that each is expected to take for a kill.
func (h *hunt) likeliest(id int, c change) []*test {
	h.mu.Lock()
	defer h.mu.Unlock()
	cost := func(t *test) time.Duration {
		return t.took / time.Duration(1+3*h.kills[ground{t, c.file, ""}]+10*h.kills[ground{t, c.file, c.function}])
	}
	reaching := slices.DeleteFunc(slices.Clone(h.tests), func(t *test) bool { return !t.reaches[id] })
	slices.SortFunc(reaching, func(a, b *test) int { return cmp.Compare(cost(a), cost(b)) })
	return reaching
}
