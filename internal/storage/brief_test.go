package storage

import (
	"testing"

	"example.com/levee/internal/proto/link"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

func TestAReplyFitsAPacketThoughEveryChainHasMoved(t *testing.T) {
	h := newHoldings(1 << 40)
	describe := func() (all []message.Holding) {
		for s := range 3 {
			var tips signedlog.Vector
			for chain := range signedlog.Incarnation(signedlog.MaxRecent) {
				tips = append(tips, signedlog.Head{Incarnation: chain, Seq: uint64(h.version), Hash: signedlog.Hash{byte(h.version)}})
			}
			all = append(all, message.Holding{Log: signedlog.Log{Subregion: s}, Vector: tips, Digest: new(tips.Digest())})
		}
		return all
	}
	h.since(0, describe)
	h.version++
	moved, whole := h.since(h.version-1, describe)
	if size := len(message.Encode(&message.Message{Status: &message.Status{Holdings: moved}})); whole || len(moved) != 3 || size > link.MaxPacket {
		t.Errorf("the reply tells of %d logs in %d bytes, and is whole: %v", len(moved), size, whole)
	}
}
