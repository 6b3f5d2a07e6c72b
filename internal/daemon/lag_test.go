package daemon

import (
	"testing"
	"time"

	"example.com/levee/internal/serve/admit"
)

func TestUnreadDatagramsShedQueriesThoughTimersRingInTime(t *testing.T) {
	m, err := newLagMeter(t.Context(), func() {}, func() time.Duration { return time.Second })
	if err != nil {
		t.Fatal(err)
	}
	var s admit.Shedder
	for range 3 {
		s.Observe(<-m.samples)
	}
	if !s.Shedding() {
		t.Error("nothing is shed")
	}
}
