package alarm

import (
	"bytes"
	"maps"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
)

func TestAnAlarmHasTheLatestWeightsAndProofWeighsOne(t *testing.T) {
	losses, hiding := Finding{Kind: api.Misbehaviour, Cause: "losses"}, Finding{Kind: api.Misbehaviour, Cause: "hiding"}
	events := []Event{
		{At: 1, Step: Raise, Finding: losses},
		{At: 2, Step: Raise, Finding: losses, Weights: Weights{"sensor 1": 0.4, "sensor 2": 0.3}},
		{At: 3, Step: Raise, Finding: losses, Suspects: []message.Name{"sensor 1"}, Weights: Weights{"sensor 1": 0.95}},
		{At: 4, Step: Raise, Finding: hiding, Proven: []message.Name{"storage 0"}},
	}
	for n, want := range []map[string]float64{nil, {"sensor 1": 0.4, "sensor 2": 0.3}, {"sensor 1": 0.95}, {"sensor 1": 0.95, "storage 0": 1}} {
		if got := Incident(Episodes(0, events[:n+1])).Alarm().Weights; !maps.Equal(got, want) {
			t.Errorf("after %d events: got %v, want %v", n+1, got, want)
		}
	}
}

func TestAnEventWithWeightsAlwaysHasTheSameBytes(t *testing.T) {
	e := Event{Weights: Weights{"storage 1": 0.5, "sensor 85": 0.25, "sensor 9": 0.125}}
	first := codec.Encode(&e)
	for range 100 {
		if !bytes.Equal(codec.Encode(&e), first) {
			t.Fatal("two encodings differ")
		}
	}
	var read Event
	if err := codec.Decode(first, &read); err != nil || !maps.Equal(read.Weights, e.Weights) {
		t.Errorf("read %v, %v", read.Weights, err)
	}
	if !bytes.Equal(codec.Encode(&Event{Weights: Weights{}}), codec.Encode(&Event{})) {
		t.Error("empty weights are written")
	}
}
