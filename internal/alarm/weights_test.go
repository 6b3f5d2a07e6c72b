package alarm

import (
	"bytes"
	"maps"
	"testing"

	"example.com/levee/internal/proto/codec"
)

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
