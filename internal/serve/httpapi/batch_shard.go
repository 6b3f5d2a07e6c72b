package httpapi

import (
	"cmp"
	"errors"
	"net/http"
	"strings"

	gojson "github.com/goccy/go-json"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/shard/control"
)

// This is a shard's side of the queries that another process has gathered: see batch.go.

const (
	// In a batch of several, an answer may have mostInCompany entries, and all of them about batchBytes. So none holds the others up for long.
	mostInCompany = 30_000
	batchBytes    = 4 << 20
)

// batch is queries about the same subregions, for clients of one priority.
type batch struct {
	// Subregions is the text of an api.Subregions. The queries come without them.
	Subregions string
	Queries    []batched
	// dated, if set, waits for the queries' watermarks, which are no later than those they have. See batch_pair.go.
	dated func() []roster.Time
}

type batched struct {
	shardQuery
	// Client is whose share it counts against.
	Client string
	// Offer, if set, is the latest watermark that the other shards allow. This one then chooses it.
	Offer roster.Time `json:",omitempty"`
}

// read takes a quarter of the time that encoding/json does, which was more than a small shard's parts took.
func (b *batch) read(text []byte) error {
	if err := gojson.Unmarshal(text, b); err != nil {
		return badRequest(err)
	}
	return nil
}

// open gives each query its subregions.
func (b *batch) open() error {
	subregions, err := api.ParseSubregions(b.Subregions)
	if err != nil || len(subregions) == 0 || len(b.Queries) == 0 {
		return problem(http.StatusBadRequest, "a batch needs subregions and queries")
	}
	for i := range b.Queries {
		b.Queries[i].Subregions = subregions
	}
	return nil
}

// shardWatermarks offers a query that it must refuse the watermark which that has already.
var shardWatermarks = shardCall[batch, []roster.Time]{"watermarks", func(s *Server, c *call, b batch) (offers []roster.Time, err error) {
	if err := b.open(); err != nil {
		return nil, err
	}
	for _, q := range b.Queries {
		offer, _ := shardWatermark.run(s, c, q.Query)
		offers = append(offers, max(offer, q.Watermark))
	}
	return offers, nil
}}

// packedAnswers is the reply to a batch.
type packedAnswers struct {
	_ struct{} `cbor:",toarray"`
	// Packed has each query's in the form of export.AppendPacked, or none if that is to be sent alone.
	Packed     [][]byte
	Watermarks []roster.Time
}

func (packedAnswers) binary() {}

// binaryReply is sent as CBOR, and is too dense to be worth compressing.
type binaryReply interface{ binary() }

func (c *call) writeBinary(reply binaryReply) error {
	body := codec.Encode(reply)
	if err := c.permit.Hold(2 * int64(len(body))); err != nil {
		return err
	}
	c.gzip = nil
	return c.writeWhole(c.shareStatus(), "application/cbor", body)
}

// shardAnswers admits each query as if it had come alone. One round of probes then serves them all.
var shardAnswers = shardCall[batch, packedAnswers]{"answers", func(s *Server, c *call, b batch) (packedAnswers, error) {
	if err := cmp.Or(b.open(), s.awaitBatchTurn(c)); err != nil {
		return packedAnswers{}, err
	}
	reply := packedAnswers{Watermarks: s.takeOffers(c, b.Queries)}
	calls, failures := make([]*call, len(b.Queries)), make([]error, len(b.Queries))
	for i := range b.Queries {
		calls[i], failures[i] = s.admitBatched(*c, &b.Queries[i])
	}
	var pending *control.PendingQuery
	packed, bytes := make([][]byte, len(b.Queries)), 0
	for i, q := range b.Queries {
		if calls[i] == nil {
			continue
		}
		if len(b.Queries) > 1 {
			q.MaxEntries = min(q.MaxEntries, mostInCompany)
		}
		if pending == nil {
			pending, failures[i] = s.await(calls[i], q.Query)
		}
		if b.dated != nil {
			calls[i].permit.Rest()
			q.Watermark = b.dated()[i]
		}
		if failures[i] == nil && bytes < batchBytes {
			packed[i], failures[i] = s.packShare(calls[i], pending.For(q.Query), q.shardQuery)
			bytes += len(packed[i])
		}
		calls[i].leave()
	}
	if reply.Packed = packed; len(b.Queries) == 1 {
		return reply, blameNobodyAmong(b.Queries[0].Client, failures[0])
	}
	return reply, c.Context().Err()
}}

// awaitBatchTurn is awaitTurn, but does not blame a client for the others in its batch.
func (s *Server) awaitBatchTurn(c *call) error {
	return blameNobodyAmong(c.client.Name, s.awaitTurn(c))
}

// blameNobodyAmong returns the failure of a client's work. If that stands for several clients, none is told that it asks for too much.
func blameNobodyAmong(client string, err error) error {
	if r, refused := errors.AsType[*admit.Refusal](err); refused && r.Greedy && strings.HasSuffix(client, severalClients) {
		return admit.ErrBusy
	}
	return err
}

// admitBatched returns a call of the query's own client, which the caller must leave.
func (s *Server) admitBatched(c call, q *batched) (_ *call, err error) {
	if err := s.checkShare(&q.Query, c.clockTrouble == nil); err != nil {
		return nil, err
	}
	c.client = admit.Client{Name: shardPrefix + shardAnswer.name + " " + q.Client, Duty: c.client.Duty, Round: c.client.Round}
	if c.permit, err = s.gate.Enter(c.client); err != nil {
		return nil, err
	}
	if err := c.permit.Expect(s.costOf(&q.Query)); err != nil {
		c.leave()
		return nil, err
	}
	return &c, nil
}

func (s *Server) packShare(c *call, pending *control.PendingQuery, q shardQuery) ([]byte, error) {
	if err := c.permit.Work(c.Context()); err != nil {
		return nil, err
	}
	a, err := s.share(c, pending, q)
	if err != nil {
		return nil, err
	}
	return pack(a), nil
}
