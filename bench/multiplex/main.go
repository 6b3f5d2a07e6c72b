// Command multiplex compares ways for one control process to call another over TLS: a pool of HTTP/1.1 connections,
// one HTTP/2 connection, and frames on one connection. Both ends run in this process. See journal/gateway-interface.md.
//
//	go run ./bench/multiplex
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// way is a choice of protocol.
type way struct {
	name  string
	http2 bool
	// frames has the calls share one request: see frames.go.
	frames bool
}

var ways = []way{{"HTTP/1.1 pool", false, false}, {"HTTP/2", true, false}, {"Frames in HTTP/2", true, true}, {"Frames on TLS", false, true}}

// pair is a server that replies with as many bytes as it is asked for, and a client of it.
type pair struct {
	way way
	// frames is set once they are open.
	frames      *frameClient
	opening     sync.Once
	server      *httptest.Server
	transport   *http.Transport
	connections atomic.Int64
	// hung has the server reply to nothing.
	hung atomic.Bool
}

var filler = make([]byte, 1<<20)

// newPair has the server's replies cross a link, unless that is nil.
func newPair(w way, narrow *link) *pair {
	p := &pair{way: w}
	p.server = httptest.NewUnstartedServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		if w.frames {
			p.serveFrames(reply, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		if p.hung.Load() {
			<-r.Context().Done()
			return
		}
		size, _ := strconv.Atoi(r.URL.RawQuery)
		reply.Header().Set("Content-Length", r.URL.RawQuery)
		_, _ = reply.Write(filler[:size])
	}))
	p.server.EnableHTTP2 = w.http2
	p.server.Config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 4096}
	p.server.Config.ErrorLog = log.New(io.Discard, "", 0)
	p.server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			p.connections.Add(1)
		}
	}
	if narrow != nil {
		p.server.Listener = linkListener{p.server.Listener, narrow}
	}
	p.server.StartTLS()
	p.transport = p.server.Client().Transport.(*http.Transport)
	p.transport.MaxConnsPerHost, p.transport.MaxIdleConnsPerHost, p.transport.ReadBufferSize = 1024, 1024, 64<<10
	if w.http2 {
		p.transport.MaxConnsPerHost, p.transport.HTTP2 = 1, &http.HTTP2Config{MaxReadFrameSize: 16 << 10}
	}
	return p
}

// token is as long as that of a control process.
var token = "Bearer " + strings.Repeat("t", 900)

const questionBytes = 300

func (p *pair) close() {
	if p.frames != nil {
		p.frames.close()
	}
	p.server.Close()
}

// call returns how long the reply took.
func (p *pair) call(ctx context.Context, size int) time.Duration {
	began, call := time.Now(), p.request
	if p.way.frames {
		p.opening.Do(func() { p.frames = p.openFrames() })
		call = p.frames.call
	}
	if err := call(ctx, size); err != nil && ctx.Err() == nil {
		log.Fatal(err)
	}
	return time.Since(began)
}

func (p *pair) request(ctx context.Context, size int) error {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprint(p.server.URL, "/?", size), strings.NewReader(token[:questionBytes]))
	request.Header.Set("Authorization", token)
	reply, err := p.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, reply.Body)
	return errors.Join(err, reply.Body.Close())
}

// crowd has some callers each make so many calls, and returns the CPU that both ends took.
func crowd(callers, each int, call func()) time.Duration {
	before := cpu()
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			for range each {
				call()
			}
		})
	}
	all.Wait()
	return cpu() - before
}

func cpu() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// steady gives the CPU for a call over connections that are open.
func steady(callers, size int) func(way) string {
	return func(w way) string {
		p, each := newPair(w, nil), max(10, min(6400, 400<<20/size)/callers)
		defer p.close()
		call := func() { p.call(context.Background(), size) }
		crowd(callers, 10, call)
		return fmt.Sprintf("%d µs", (crowd(callers, each, call) / time.Duration(callers*each)).Microseconds())
	}
}

// burst has 300 callers come at once to a client that has no connection.
func burst(w way) string {
	p := newPair(w, nil)
	defer p.close()
	took := crowd(300, 1, func() { p.call(context.Background(), 2<<10) })
	return fmt.Sprintf("%d ms, %d connections", took.Milliseconds(), p.connections.Load())
}

// givenUp has 1,000 calls time out at a server that takes them and does not reply.
func givenUp(w way) string {
	p := newPair(w, nil)
	defer p.close()
	p.hung.Store(true)
	took := crowd(50, 20, func() {
		ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
		defer cancel()
		p.call(ctx, 0)
	})
	return fmt.Sprintf("%d ms, %d connections", took.Milliseconds(), p.connections.Load())
}

// beside times small calls while so many replies of a megabyte fill a narrow link.
func beside(large int) func(way) string {
	return func(w way) string {
		p := newPair(w, &link{bytesPerSecond: 10e6 / 8})
		defer p.close()
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		for range large {
			go func() {
				for ctx.Err() == nil {
					p.call(ctx, 1<<20)
				}
			}()
		}
		time.Sleep(300 * time.Millisecond)
		var waits []time.Duration
		for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(20 * time.Millisecond) {
			waits = append(waits, p.call(ctx, 200))
		}
		slices.Sort(waits)
		return fmt.Sprintf("%d; %d ms", waits[len(waits)/2].Milliseconds(), waits[len(waits)-1].Milliseconds())
	}
}

func main() {
	for _, trial := range []struct {
		name string
		run  func(way) string
	}{
		{"2 KB, one caller", steady(1, 2<<10)},
		{"2 KB, 64 callers", steady(64, 2<<10)},
		{"100 KB, 8 callers", steady(8, 100<<10)},
		{"1 MB, 8 callers", steady(8, 1<<20)},
		{"300 callers at once", burst},
		{"1,000 calls given up", givenUp},
		{"Beside 1 large reply", beside(1)},
		{"Beside 8 large replies", beside(8)},
	} {
		results := make([][]string, len(ways))
		for range 3 {
			for i, w := range ways {
				results[i] = append(results[i], trial.run(w))
			}
		}
		for i, w := range ways {
			fmt.Printf("%-24s %-22s %s\n", trial.name, w.name, strings.Join(results[i], " | "))
		}
	}
}
