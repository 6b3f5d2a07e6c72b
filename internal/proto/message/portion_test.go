package message_test

import (
	"runtime"
	"slices"
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// An empty entry takes one byte in a frame, and 24 once decoded.
func TestBatchesBeyondAPortionAreNotDecoded(t *testing.T) {
	signer := keys.Authority{Secret: keys.Secret{1}}.Signer()
	frame := func(count int, entries [][]byte) []byte {
		b := signedlog.Sign(signer, signedlog.Contents{Entries: entries})
		return message.Encode(&message.Message{Batches: &message.Batches{Batches: slices.Repeat([]*signedlog.Batch{b}, count)}})
	}
	swelling := frame(60, make([][]byte, 1<<16))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := message.DecodeFrom(message.Storage, swelling)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; err == nil || took > 3*message.MaxMessage {
		t.Errorf("a frame of %d bytes took %d, with the error %v", len(swelling), took, err)
	}
	for name, honest := range map[string][]byte{
		"one long record": frame(1, [][]byte{make([]byte, 3<<20)}),
		"a full portion":  frame(2, [][]byte{make([]byte, message.Portion-200)}),
		"many short ones": frame(800, nil),
	} {
		if _, err := message.DecodeFrom(message.Storage, honest); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
