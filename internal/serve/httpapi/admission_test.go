package httpapi

import (
	"net/http"
	"slices"
	"strconv"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/serve/admit"
)

func TestAFullShardRefusesTheCrowdAndAnswersTheOperator(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for _, s := range w.servers[2:] {
		for i := range s.Limits.Seats {
			defer must(s.gate.Enter(admit.Client{Name: strconv.Itoa(i)})).Leave()
		}
	}
	path := "/v1/readings?" + alarming(0, 5).Values().Encode()
	if resp, body := w.request("GET", path, viewerToken, ""); resp.StatusCode != http.StatusServiceUnavailable || resp.Header.Get("Retry-After") == "" {
		t.Errorf("a viewer got %s: %.300s", resp.Status, body)
	}
	if resp, body := w.request("GET", path, operatorToken, ""); resp.StatusCode != http.StatusOK || resp.Header.Get(api.LabelHeader) != string(api.Suspect) {
		t.Errorf("the operator got %s: %.300s", resp.Status, body)
	}
}

func TestAnAnswerIsCountedByTheMemoryThatItKeeps(t *testing.T) {
	t.Parallel()
	if bytes := footprint(&api.Answer{Readings: make([]api.Reading, 0, 1000)}); bytes < 32_000 {
		t.Errorf("room for 1,000 rows counts as %d bytes", bytes)
	}
}

func TestOnlyAFewQueriesOnDutyAmongManyAreHurried(t *testing.T) {
	var w awaiting
	duty, viewer := admit.Client{Duty: true}, admit.Client{}
	alone := w.enter(duty)
	w.leave(duty)
	for range 8 {
		if w.enter(viewer) {
			t.Error("a viewer's is hurried")
		}
	}
	if got := []bool{alone, w.enter(duty), w.enter(duty), w.enter(duty)}; !slices.Equal(got, []bool{false, true, true, false}) {
		t.Errorf("alone, and then three among eight: %v", got)
	}
}
