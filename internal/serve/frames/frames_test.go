package frames

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
)

// echo is a shard that replies with a question's body, or refuses an empty one.
type echo struct {
	// held, unless it is nil, takes each question's context, and the question is never answered.
	held chan context.Context
}

func (echo) Pulse() *message.Pulse { return new(message.Pulse) }

func (e echo) Answer(ctx context.Context, q *message.Question, reply func(message.Head, []byte)) *api.Problem {
	switch {
	case e.held != nil:
		e.held <- ctx
	case len(q.Body) == 0:
		return &api.Problem{Status: http.StatusBadRequest, Detail: "it is empty"}
	default:
		reply(message.Head{}, q.Body)
	}
	<-ctx.Done()
	return nil
}

// linkedTo returns a gateway to one shard of one replica, and counts the links that it opens.
func linkedTo(t *testing.T, shard Shard, links *atomic.Int32) *Gateway {
	options := gateway.Options{Replicas: func(int) []int { return []int{0} }, Deadline: time.Minute}
	g := NewGateway(options, func(ctx context.Context, _ int, down io.Reader) (io.ReadCloser, error) {
		links.Add(1)
		return Loop(ctx, shard, iotest.HalfReader(down)), ctx.Err()
	}, slog.New(slog.DiscardHandler))
	t.Cleanup(g.Close)
	return g
}

func ask(ctx context.Context, g *Gateway, body []byte) (gateway.Reply, error) {
	result, err := g.Ask(ctx, &gateway.Request{Shares: []gateway.Share{{Body: body}}, Patience: time.Hour})
	if err != nil {
		return gateway.Reply{}, err
	}
	return result.Replies[0], nil
}

func TestQuestionsOfAnySizeShareOneLinkAndGetTheirOwnReplies(t *testing.T) {
	var links atomic.Int32
	g := linkedTo(t, echo{}, &links)
	var asking sync.WaitGroup
	for i := range 40 {
		asking.Go(func() {
			body := bytes.Repeat([]byte{byte(i)}, 1+i*i*message.Window/400)
			if reply, err := ask(t.Context(), g, body); err != nil || !bytes.Equal(reply.Body, body) {
				t.Errorf("question %d has %d bytes of %d: %v", i, len(reply.Body), len(body), err)
			}
		})
	}
	asking.Wait()
	if reply, _ := ask(t.Context(), g, nil); reply.Outcome != gateway.Refused || reply.Problem.Detail != "it is empty" || links.Load() != 1 {
		t.Errorf("over %d links, a bad question has %+v", links.Load(), reply)
	}
}

// crowded is a shard that holds the questions of all who are not on duty.
type crowded struct{ echo }

func (c crowded) Answer(ctx context.Context, q *message.Question, reply func(message.Head, []byte)) *api.Problem {
	if q.Client.Duty {
		return echo{}.Answer(ctx, q, reply)
	}
	return c.echo.Answer(ctx, q, reply)
}

func TestACrowdsOpenQuestionsLeaveTheLinkFreeForThoseOnDuty(t *testing.T) {
	shard := crowded{echo{held: make(chan context.Context)}}
	g := linkedTo(t, shard, new(atomic.Int32))
	ctx, disperse := context.WithCancel(t.Context())
	var crowd sync.WaitGroup
	defer crowd.Wait()
	defer disperse()
	for range 2000 {
		crowd.Go(func() { _, _ = ask(ctx, g, []byte{1}) })
		<-shard.held
	}
	result, err := g.Ask(ctx, &gateway.Request{Client: message.Client{Duty: true}, Shares: []gateway.Share{{Body: []byte{2}}}, Patience: time.Minute})
	if err != nil || result.Replies[0].Outcome != gateway.Answered {
		t.Errorf("the question on duty has %+v: %v", result, err)
	}
}

func TestAShardStopsWorkOnAQuestionThatIsNoLongerWanted(t *testing.T) {
	for name, unwant := range map[string]func(g *Gateway, giveUp func()){
		"its asker has gone":    func(_ *Gateway, giveUp func()) { giveUp() },
		"the link is made anew": func(g *Gateway, _ func()) { g.Redial() },
		"the gateway closes":    func(g *Gateway, _ func()) { g.Close() },
	} {
		shard, ended := echo{held: make(chan context.Context)}, make(chan bool)
		g := linkedTo(t, shard, new(atomic.Int32))
		ctx, giveUp := context.WithCancel(t.Context())
		go func() {
			reply, err := ask(ctx, g, []byte{1})
			ended <- err != nil || reply.Outcome == gateway.Unreached
		}()
		work := <-shard.held
		unwant(g, giveUp)
		if <-work.Done(); !<-ended {
			t.Errorf("%s, and the question has had a reply", name)
		}
		giveUp()
	}
}

func TestALinkIsOpenedAgainUnlessTheGatewayIsClosed(t *testing.T) {
	var links atomic.Int32
	g := linkedTo(t, echo{}, &links)
	for range 2 {
		if reply, _ := ask(t.Context(), g, []byte{1}); reply.Outcome != gateway.Answered {
			t.Fatalf("the reply is %+v", reply)
		}
		g.Redial()
	}
	opened := links.Load()
	g.Close()
	if reply, _ := ask(t.Context(), g, []byte{1}); reply.Outcome != gateway.Unreached || opened < 2 {
		t.Errorf("after %d links and its close, the reply is %+v", opened, reply)
	}
}

func TestADamagedFrameEndsItsLink(t *testing.T) {
	frame := func(size int, body []byte) []byte {
		return append(binary.BigEndian.AppendUint32(nil, uint32(size)), body...)
	}
	body := codec.Encode(&message.Down{Watch: true})
	good := frame(len(body), body)
	for name, bad := range map[string][]byte{
		"too long": frame(message.MaxMessage+1, nil), "cut off": good[:len(good)-1], "no message": frame(1, []byte{0xff}),
	} {
		read := 0
		err := readMessages(bytes.NewReader(slices.Concat(good, bad)), func(*message.Down) { read++ })
		if read != 1 || err == nil || errors.Is(err, io.EOF) {
			t.Errorf("%s: it has read %d messages, and ends with %v", name, read, err)
		}
	}
}
