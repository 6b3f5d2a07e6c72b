package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/world/scenario"
)

// wideLevee has six shards at two sites, and a gateway at each.
func wideLevee(t *testing.T, settings string) *Simulation {
	t.Helper()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 12, sensors: 40, length: 150}
mobility: {roam: 60}
deployment: {shard_size: 2, gateways: 2, standby: false, backhaul: {round_trip: 2ms}, sites: {between: {round_trip: 20ms}}}
values: {floods: [{subregions: 2-5, share: 0.3}]}
queries: {rate: 2, streams: 1}
`+settings))
	if err != nil {
		t.Fatal(err)
	}
	s, err := New(sc, Options{AskPoor: true, WarmUp: 45 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		defer s.Close()
		if result := s.Result(); result.BrokenPromises > 0 {
			t.Error(result.Details())
		}
	})
	return s
}

// askEvery50ms sends a query to a control process again and again, and returns all that has come of it.
func askEvery50ms(t *testing.T, s *Simulation, control int, q api.Query, until time.Duration) (all []*loadgen.Exchange) {
	t.Helper()
	sent := 0
	watchUntil(t, s, until, func() {
		sent++
		s.SendTo(control, q, func(x *loadgen.Exchange) { all = append(all, x) })
	})
	if watchUntil(t, s, until+3*time.Second, func() {}); len(all) != sent {
		t.Errorf("%d of %d queries have ended", len(all), sent)
	}
	return all
}

var wholeLevee = api.Query{Kind: "pressure", Above: new(80.0), Last: time.Minute}

// The gateways prefer control 6 and control 7, which are the replicas of shard 3.
func TestAWideQueryLosesLittleToOnePoorProcess(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{
		"a dead replica":    "{what: kill, who: control 6, at: 65s}",
		"one without power": "{what: power-loss, who: control 6, at: 65s}",
		"a paused one":      "{what: pause, who: control 7, at: 65s}",
		"a starved one":     "{what: slow, who: control 7, cpu: 0.1, at: 65s}",
		"a dead gateway":    "{what: kill, who: gateway 0, at: 65s}",
		"a site restarts":   "{what: kill, who: site 1, at: 65s, for: 5s}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := wideLevee(t, "faults: ["+fault+"]")
			watchUntil(t, s, 60*time.Second, func() {})
			var waits []time.Duration
			for _, x := range askEvery50ms(t, s, 0, wholeLevee, 80*time.Second) {
				if waits = append(waits, x.Received.Sub(x.Sent)); x.Answer == nil || x.Answer.Label == api.Unavailable || x.Server != nil {
					t.Fatalf("at %v the query gets %q, %+v", x.Sent.Sub(Start), x.Error, x.Answer)
				}
			}
			slices.Sort(waits)
			if typical, worst := waits[len(waits)/2], waits[len(waits)-1]; typical > 100*time.Millisecond || worst > time.Second {
				t.Errorf("it typically takes %v, and at worst %v", typical, worst)
			}
		})
	}
}

func TestAWideQueryGetsTheWatermarkThatItsShardsHaveOffered(t *testing.T) {
	t.Parallel()
	s := wideLevee(t, "")
	watchUntil(t, s, 60*time.Second, func() {})
	for _, x := range askEvery50ms(t, s, 0, wholeLevee, 70*time.Second) {
		// A round takes one trip between the sites, since one replica probes for both.
		if a := x.Answer; a == nil || a.Label != api.Complete || a.To-a.Watermark > 10_000 || x.Received.Sub(x.Sent) >= 40*time.Millisecond {
			t.Fatalf("after %v the query gets %q, %+v", x.Received.Sub(x.Sent), x.Error, a)
		}
	}
}

func TestWithEveryGatewayDeadAShardAnswersAcrossItsBorders(t *testing.T) {
	t.Parallel()
	s := wideLevee(t, "")
	watchUntil(t, s, 60*time.Second, func() {})
	for _, h := range s.gateways {
		h.stop(0)
	}
	q := wholeLevee
	q.Subregions = api.Span(5, 8)
	s.SendTo(6, q, func(x *loadgen.Exchange) {
		if x.Answer == nil || x.Answer.Label == api.Unavailable || x.Answer.To-x.Answer.Watermark >= api.Time(s.Plan.Lag.Milliseconds()) {
			t.Errorf("the query gets %q, %+v", x.Error, x.Answer)
		}
		q.Subregions = nil
	})
	if watchUntil(t, s, 60*time.Second+100*time.Millisecond, func() {}); q.Subregions != nil {
		t.Error("the query is not answered")
	}
}

// Its unavailable parts may lack rows that its twin has given, so clients must be sent there.
func TestAReplicaThatIsStarvedInBurstsDoubtsWhatItLacks(t *testing.T) {
	t.Parallel()
	faults := ""
	for at := 60 * time.Second; at < 150*time.Second; at += 5 * time.Second {
		faults += "{what: slow, who: control 0, cpu: 0.02, at: " + at.String() + ", for: 4s},"
	}
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 8, sensors: 100, length: 200}
deployment: {backhaul: {round_trip: 2ms}}
cpu: {control: 0.03}
values: {floods: [{subregions: all, share: 0.9}]}
queries: {rate: 0}
faults: [`+faults+`]`))
	if err != nil {
		t.Fatal(err)
	}
	s, err := New(sc, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	watchUntil(t, s, 60*time.Second, func() {})
	starved, doubted := s.controls[0], 0
	for s.Elapsed() < 200*time.Second {
		watchUntil(t, s, s.Elapsed()+500*time.Millisecond, func() {})
		s.SendTo(1, wholeLevee, func(twins *loadgen.Exchange) {
			if twins.Answer == nil || twins.Answer.Label == api.Unavailable || !starved.serving() {
				return
			}
			q := wholeLevee
			q.Last, q.From, q.To = 0, twins.Answer.From, twins.Answer.Watermark
			rows := len(slices.DeleteFunc(twins.Answer.Readings, func(r api.Reading) bool { return r.Time > q.To }))
			s.SendTo(0, q, func(x *loadgen.Exchange) {
				if x.Answer == nil || x.Answer.Label != api.Unavailable {
					return
				}
				if starved.judge.Of(starved.time(), x.Answer).Rank >= message.Behind {
					doubted++
				} else {
					t.Errorf("at %v it has %d of %d rows, and no doubt of %+v", s.Elapsed(), len(x.Answer.Readings), rows, x.Answer.Subregions)
				}
			})
		})
	}
	if doubted == 0 {
		t.Error("the replica never falls behind")
	}
}

func TestAReplicaWithAShareOfItsCPUSlowsNoQueryAtItsTwin(t *testing.T) {
	t.Parallel()
	for _, cpu := range []string{"0.1", "0.5"} {
		s := wideLevee(t, "faults: [{what: slow, who: control 0, cpu: "+cpu+", at: 40s}, {what: slow, who: control 1, cpu: 0.3, at: 70s}]")
		watchUntil(t, s, 45*time.Second, func() {})
		q := wholeLevee
		q.Subregions = api.Span(0, 1)
		for _, x := range askEvery50ms(t, s, 1, q, 60*time.Second) {
			if took := x.Received.Sub(x.Sent); x.Answer == nil || x.Answer.Label == api.Unavailable || took > 30*time.Millisecond {
				t.Fatalf("with %s of the CPU, the query of %v takes %v, and gets %+v", cpu, x.Sent.Sub(Start), took, x.Answer)
			}
		}
		if !s.controls[0].control.Starved() {
			t.Error("its clients are not sent away")
		}
		if watchUntil(t, s, 80*time.Second, func() {}); s.controls[0].control.Starved() || s.controls[1].control.Starved() {
			t.Error("clients are sent to a replica that is no better off")
		}
	}
}
