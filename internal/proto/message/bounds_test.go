package message_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

func longestTips(count int) (tips signedlog.Vector) {
	for i := range count {
		tips = append(tips, signedlog.Head{Incarnation: math.MaxUint64 - signedlog.Incarnation(i), Seq: math.MaxUint64})
	}
	return tips
}

func statusNaming(logs, tips int) *message.Message {
	s := &message.Status{Whole: true, Now: math.MaxInt64}
	for i := range logs {
		s.Holdings = append(s.Holdings, message.Holding{Log: signedlog.Log{Subregion: 1000 + i/2, Office: i%2 == 1},
			Vector: longestTips(tips), Digest: new(signedlog.Hash), Horizon: math.MaxInt64, Deleted: math.MaxUint64})
	}
	return &message.Message{Status: s}
}

func batchOfReports(log signedlog.Log, reports int) *signedlog.Batch {
	return signedlog.Sign(keys.Authority{}.Signer(), signedlog.Contents{Log: log, Entries: slices.Repeat([][]byte{make([]byte, report.MaxSize)}, reports)})
}

func passesTheDoor(m *message.Message) bool {
	read, err := message.DecodeFrom(message.Storage, message.Encode(m))
	return err == nil && read.Bounded()
}

func TestTheLargestHonestMessagesAreWithinBoundsAndNoLargerOnes(t *testing.T) {
	var data signedlog.Log
	full, small := batchOfReports(data, signedlog.MaxEntries), batchOfReports(data, 1)
	portion := slices.Repeat([]*signedlog.Batch{small}, (message.Portion-1)/len(small.Signed))
	horizon := signedlog.Horizon{Floor: longestTips(4096)}.Sign(keys.Authority{}.Signer())
	page := func(tips signedlog.Vector) *message.Message {
		return &message.Message{Batches: &message.Batches{Fetch: message.Fetch{Tips: true}, Tips: tips}}
	}
	reply := func(r message.Batches) *message.Message { return &message.Message{Batches: &r} }
	statement := func(size int) *message.Message {
		return &message.Message{Answer: &message.Answer{ID: math.MaxUint64, Statement: make([]byte, size)}}
	}
	shares := func(count int) *message.Message {
		return &message.Message{Stored: &message.Stored{Shares: make([]keys.Tag, count)}}
	}
	piece := func(size int) *message.Message {
		return &message.Message{SegmentReply: &segment.Reply{Bytes: make([]byte, size)}}
	}
	for name, tc := range map[string][2]*message.Message{
		"logs":        {statusNaming(message.MaxHoldings, signedlog.MaxRecent), statusNaming(message.MaxHoldings+1, 0)},
		"tips":        {statusNaming(1, signedlog.MaxRecent), statusNaming(1, signedlog.MaxRecent+1)},
		"a log twice": {statusNaming(2, 0), {Status: &message.Status{Holdings: make([]message.Holding, 2)}}},
		"a page":      {page(longestTips(message.PageSize)), page(longestTips(message.PageSize + 1))},
		"number 0":    {page(nil), page(signedlog.Vector{{Incarnation: 1}})},
		"a push":      {{Push: full}, {Push: batchOfReports(data, signedlog.MaxEntries+1)}},
		"a portion": {reply(message.Batches{Batches: slices.Concat(portion, []*signedlog.Batch{full}), Horizon: horizon}),
			reply(message.Batches{Batches: slices.Concat(portion, []*signedlog.Batch{small, small})})},
		"another log": {reply(message.Batches{}), reply(message.Batches{Batches: []*signedlog.Batch{batchOfReports(signedlog.Log{Office: true}, 1)}})},
		"padding":     {reply(message.Batches{Horizon: horizon}), reply(message.Batches{Horizon: make([]byte, 1<<20)})},
		"a horizon":   {{Horizon: horizon}, {Horizon: make([]byte, 1<<20)}},
		"a statement": {statement(signedlog.MaxStatementSize), statement(signedlog.MaxStatementSize + 1)},
		"shares":      {shares(signedlog.MaxEntries), shares(signedlog.MaxEntries + 1)},
		"a piece":     {piece(segment.PieceSize), piece(segment.PieceSize + 1)},
	} {
		if honest, beyond := passesTheDoor(tc[0]), passesTheDoor(tc[1]); !honest || beyond {
			t.Errorf("%s: the honest one passes: %v, and the other: %v", name, honest, beyond)
		}
	}
}

func TestANodesFrameThatWouldSwellIsNotDecoded(t *testing.T) {
	// One holding, with 65,536 tips that are each CBOR's null.
	holdings := slices.Concat([]byte{0x81, 0x85, 0x82, 9, 0xf4, 0x9a, 0, 1, 0, 0}, bytes.Repeat([]byte{0xf6}, 1<<16), []byte{0xf6, 0, 0})
	status := append(message.Encode(&message.Message{Status: &message.Status{}}), holdings...)
	for name, frame := range map[string][]byte{
		"a status":                 status,
		"a relayed status":         append([]byte{0x20, 0}, status...),
		"an offer":                 append([]byte{0xa1, 11}, holdings...),
		"an offer with a long key": append([]byte{0xa1, 0x19, 0, 11}, holdings...),
	} {
		_, asPeer := message.DecodeFrom(message.Control, frame)
		if _, err := message.DecodeFrom(message.Storage, frame); err == nil || asPeer != nil {
			t.Errorf("%s: from a node: %v; from a peer: %v", name, err, asPeer)
		}
	}
}

func TestANodeMaySendOnlyTheKindsThatNodesSend(t *testing.T) {
	push := &message.Message{Push: batchOfReports(signedlog.Log{}, 1)}
	for name, m := range map[string]*message.Message{
		"no kind":  {},
		"a relay":  {Relay: &message.Relay{Message: push}},
		"a probe":  {Probe: &message.Probe{}},
		"an offer": {Offer: make([]message.Holding, 1)},
		"a recall": {Recall: &message.Recall{}},
	} {
		if passesTheDoor(m) {
			t.Errorf("%s passes the door", name)
		}
	}
	if !passesTheDoor(push) || !passesTheDoor(&message.Message{Fetch: &message.Fetch{}}) {
		t.Error("a push or a fetch is refused")
	}
}
