package loadgen

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestTheRollIsCalledAgainForAsLongAsReadingsKeepComing(t *testing.T) {
	var sizes []int
	roll := NewRoll(3, 1e18, 90*time.Minute)
	for round := roll.Round(); round != nil; round = roll.Round() {
		sizes = append(sizes, len(round))
		for _, q := range round {
			answers := []*api.Answer{{Label: api.Complete}, {Label: api.Unavailable, Readings: make([]api.Reading, min(len(sizes), 2))}, nil}
			roll.Answered(&Exchange{Query: q, Answer: answers[q.Subregions[0]]})
		}
	}
	if !slices.Equal(sizes, []int{12, 8, 8, 8, 8}) {
		t.Errorf("its rounds have %v queries", sizes)
	}
}
