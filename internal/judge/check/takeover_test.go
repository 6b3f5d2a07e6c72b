package check

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
)

func TestAnOverviewOfTenMinutesShowsATakeover(t *testing.T) {
	const loss = start + 20*minute
	var o Options
	o.Flooding = &Flooding{lost: &roster.Span{First: 2, Last: 3}, lostFor: interval{loss, loss + minute}}
	c := newWorld().checker(o)
	overview := func(after api.Time, window time.Duration, label api.Label) {
		at := loss + after
		reply := &api.Overview{Label: label, Watermark: at - 5*second, From: at - millis(window), To: at}
		for s := range subregions {
			reply.Subregions = append(reply.Subregions, api.Summary{Part: api.Part{Subregion: s, Label: label, Reason: "a reason"}})
		}
		query := api.Query{Kind: "pressure", Last: window}
		c.Call(&loadgen.Call{Route: loadgen.Overview, Parameters: query.Values().Encode(), Due: nanos(at), Sent: nanos(at), Received: nanos(at), Overview: reply})
	}
	overview(second, 10*time.Minute, api.Complete) // a replica may still have answered
	overview(10*second, 10*time.Minute, api.Unavailable)
	overview(20*second, 2*time.Minute, api.Complete)
	overview(30*second, 10*time.Minute, api.Complete)
	overview(40*second, 10*time.Minute, api.Complete)
	took := &c.Result().Takeover
	if median, worst := took.Quantile(0.5).Round(time.Second), took.Quantile(1).Round(time.Second); median != 30*time.Second || worst != median {
		t.Errorf("the takeover took %v", took)
	}
}
