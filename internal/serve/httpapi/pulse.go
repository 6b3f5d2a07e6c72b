package httpapi

import (
	"maps"
	"net/http"
	"sync"
	"time"

	"example.com/levee/api"
)

// pulseEvery is well within the time after which a client asks another replica too.
const pulseEvery = 100 * time.Millisecond

// pulse tells a client that the work on its request is getting on, with the status 102, until the response
// begins. It stands in for the call's ResponseWriter meanwhile, so that no header is sent before its time.
// Only the work itself beats it, so a process that hangs falls silent.
type pulse struct {
	http.ResponseWriter
	call   *call
	header http.Header

	mu   sync.Mutex
	last time.Time
	over bool
}

// keepWaiting starts the call's pulse, if its client has asked for that. Some clients would take the first beat for the response.
func (c *call) keepWaiting() {
	if c.pulse != nil || c.Request.Header.Get(api.ProgressHeader) == "" {
		return
	}
	p := &pulse{ResponseWriter: c.ResponseWriter, call: c, header: c.header().Clone(), last: time.Now()}
	c.pulse, c.ResponseWriter = p, p
}

// keepBeating beats until stop is called. It is for a wait for other shards, which ends by itself if they hang.
func (p *pulse) keepBeating() (stop func()) {
	if p == nil {
		return func() {}
	}
	done := make(chan struct{})
	var beating sync.WaitGroup
	beating.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(pulseEvery):
				p.beat()
			}
		}
	})
	return func() {
		close(done)
		beating.Wait()
	}
}

// beat is safe for concurrent use. A nil pulse does nothing.
func (p *pulse) beat() {
	if p == nil || !p.mu.TryLock() {
		return
	}
	defer p.mu.Unlock()
	if !p.over && time.Since(p.last) >= pulseEvery {
		p.last = time.Now()
		deadlines := http.NewResponseController(p.ResponseWriter)
		_ = deadlines.SetWriteDeadline(p.last.Add(writePatience)) // a test's recorder has none
		p.ResponseWriter.WriteHeader(http.StatusProcessing)
		_ = deadlines.SetWriteDeadline(time.Time{})
	}
}

func (p *pulse) Header() http.Header { return p.header }

func (p *pulse) WriteHeader(status int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.over, p.call.ResponseWriter = true, p.ResponseWriter
	clear(p.call.header())
	maps.Copy(p.call.header(), p.header)
	p.call.WriteHeader(status)
}
