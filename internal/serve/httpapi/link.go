package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"example.com/levee/internal/gateway"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/serve/frames"
)

// Every server has a gateway's core, by which its reads reach other shards. These are the two ends of the core's links.

const linkPath = shardPrefix + "link"

// newGateway returns the server's core. It opens no link until a shard is asked.
func (s *Server) newGateway() *frames.Gateway {
	return frames.NewGateway(gateway.Options{Replicas: s.replicasToAsk, Deadline: s.Plan.Deadline}, s.dialLink, s.Log)
}

func (s *Server) replicasToAsk(shard int) []int { return gateway.InOrder(s.Plan, shard, s.peers.Site) }

var errUnknownAddress = errors.New("its address is not known")

// dialLink is a frames.Dial.
func (s *Server) dialLink(ctx context.Context, control int, down io.Reader) (io.ReadCloser, error) {
	if control == s.Index {
		return frames.Loop(ctx, shardEnd{s}, down), nil
	}
	if !s.peers.Knows(control) {
		return nil, errUnknownAddress
	}
	return s.peers.Client(control).Duplex(ctx, linkPath, down)
}

// serveLink serves another process's core, until the link breaks or that process's token has ended.
func (s *Server) serveLink(w http.ResponseWriter, r *http.Request) {
	connection := http.NewResponseController(w)
	_ = connection.EnableFullDuplex() // HTTP/2 always is
	w.Header().Set("Connection", "close")
	s.handler(route{http.MethodPost, linkPath, operator, false, func(s *Server, c *call) error {
		c.afterwards = func() { s.carryLink(c, connection) }
		c.begin(http.StatusOK, "application/octet-stream")
		return nil
	}})(w, r)
}

func (s *Server) carryLink(c *call, connection *http.ResponseController) {
	ctx, hangUp := context.WithCancel(c.Context())
	defer hangUp()
	defer context.AfterFunc(s.closing, hangUp)()
	outlet := frames.NewOutlet(ctx, shardEnd{s})
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() {
		const mostAtOnce = 128 << 10
		_, _ = io.CopyBuffer(linkWriter{c.ResponseWriter, connection}, outlet, make([]byte, mostAtOnce))
		hangUp()
		_ = connection.SetReadDeadline(time.Now())
	})
	err := outlet.Serve(linkReader{ctx, c.Body, connection, s.stillAllowed(c)})
	s.Log.Debug("a gateway's link has ended", "from", c.RemoteAddr, "error", err)
}

// linkReader reads what a gateway sends. One that is well asks for a pulse every second.
type linkReader struct {
	ctx        context.Context
	body       io.Reader
	connection *http.ResponseController
	allowed    func() bool
}

func (r linkReader) Read(p []byte) (int, error) {
	_ = r.connection.SetReadDeadline(time.Now().Add(steady.Timeout)) // a test's recorder has no deadline
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := r.body.Read(p)
	if !r.allowed() {
		return 0, errors.New("its token has ended")
	}
	return n, err
}

// linkWriter sends each write at once.
type linkWriter struct {
	response   io.Writer
	connection *http.ResponseController
}

func (w linkWriter) Write(p []byte) (int, error) {
	_ = w.connection.SetWriteDeadline(time.Now().Add(steady.Timeout))
	n, err := w.response.Write(p)
	if err != nil {
		return n, err
	}
	return n, w.connection.Flush()
}
