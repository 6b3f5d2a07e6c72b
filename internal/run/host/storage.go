package host

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/storage"
	"example.com/levee/internal/platform/transport"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/radiohost"
	"example.com/levee/internal/world/rig"
)

// A peer's inquiries and fetches wait in a queue of these bounds. Past them
// they are dropped, and their sender asks again. Only the control center's may be larger.
const (
	maxChores    = 512
	maxChoreSize = 16 << 10
)

// storageHost serialises the calls into one site. Probes, readings and
// replication are handled on the goroutine that read them; inquiries and
// fetches are chores, done one at a time when nothing else waits.
type storageHost struct {
	*cluster.Process
	site    rig.Site
	gateway *radiohost.Gateway
	timer   *timer

	mu sync.Mutex
	// waiting counts the callers of Lock, whom chores let go first.
	waiting atomic.Int32
	// choreTurn passes from peer to peer in the order in which they asked.
	choreTurn chan struct{}
	chores    sync.Map // peer.Addr → chan *peer.Message
}

func runStorage(ctx context.Context, p *cluster.Process) error {
	debug.SetGCPercent(50) // a machine may hold hundreds, and by default each heap would grow to 4 MB
	h := &storageHost{Process: p, choreTurn: make(chan struct{}, 1)}
	h.timer = newTimer(now, h.tick)
	world, err := openWorld(p)
	if err != nil {
		return err
	}
	links, err := p.Links(transport.Handler{Accept: h.accept, Receive: h.receive})
	if err != nil {
		return err
	}
	disk, err := openDisk(p, h.synced)
	if err != nil {
		return err
	}
	h.gateway = radiohost.NewGateway(radiohost.GatewayOptions{
		Layout: p.Radios(), Subregion: p.Self.Index, Dial: cluster.RadioDialer(links), Lock: h, Log: p.Log,
	})
	h.Lock()
	h.site, err = world.Site(now(), storage.Options{
		Plan: p.Plan, Index: p.Self.Index, Keys: *p.Keys.Storage, Public: p.Keys.Public, Revisions: p.Revisions,
		Incarnation: newIncarnation(), Disk: disk, Out: sender{links},
	}, h.gateway.Port())
	if err != nil {
		return err
	}
	h.Unlock()

	var later []message.Addr
	for s := p.Self.Index + 1; s <= h.neighbours().Last; s++ {
		later = append(later, message.Addr{Role: message.Storage, Index: s})
	}
	links.Start(later...)
	go watchVitals(ctx, disk, func(v api.Vitals) { h.sendVitals(sender{links}, v) })
	return p.Serve(ctx, cluster.Hooks{Troubled: h.troubled, Snapshot: disk.Snapshot}, func(ctx context.Context) error {
		h.gateway.Run(ctx, h.site)
		return nil
	})
}

func (h *storageHost) neighbours() roster.Span {
	return h.Plan.Widen(h.Stretch(h.Self), cluster.StorageReach)
}

// accept takes any control process, and the neighbours that this node does not dial.
func (h *storageHost) accept(from message.Addr) bool {
	return from.Role == message.Control || from.Role == message.Storage && from.Index < h.Self.Index && h.neighbours().Contains(from.Index)
}

// Lock takes the site ahead of any chore that has not begun.
func (h *storageHost) Lock() {
	h.waiting.Add(1)
	h.mu.Lock()
	h.waiting.Add(-1)
}

// Unlock ends a call into the site, which may have changed when it is due.
func (h *storageHost) Unlock() {
	h.timer.set(h.site.Due())
	h.mu.Unlock()
}

func (h *storageHost) tick() {
	h.Lock()
	defer h.Unlock()
	if t := now(); t >= h.site.Due() {
		h.site.Tick(t)
	}
}

func (h *storageHost) synced(ticket uint64) {
	h.Lock()
	defer h.Unlock()
	h.site.Synced(now(), ticket)
}

func (h *storageHost) troubled() {
	h.Lock()
	defer h.Unlock()
	h.site.SetClock(h.Troubles().ClockOffset())
	h.gateway.SetCut(h.Troubles().RadioCut())
}

func (h *storageHost) receive(from message.Addr, frame []byte) {
	switch m := decode(h.Process, from, frame); {
	case m == nil:
	case m.Inquiry == nil && m.Fetch == nil:
		h.Lock()
		defer h.Unlock()
		h.site.Receive(now(), from, m)
	case len(frame) <= maxChoreSize || from.Role == message.Control:
		select {
		case h.choresOf(from) <- m:
		default:
		}
	}
}

// choresOf relies on the calls about one peer never overlapping.
func (h *storageHost) choresOf(from message.Addr) chan *message.Message {
	if queue, ok := h.chores.Load(from); ok {
		return queue.(chan *message.Message)
	}
	queue := make(chan *message.Message, maxChores)
	h.chores.Store(from, queue)
	go func() {
		for m := range queue {
			h.doChore(from, m)
			if len(queue) > 0 {
				yieldToNetwork()
			}
		}
	}()
	return queue
}

func (h *storageHost) doChore(from message.Addr, m *message.Message) {
	h.choreTurn <- struct{}{}
	defer func() { <-h.choreTurn }()
	for h.waiting.Load() > 0 {
		runtime.Gosched()
	}
	h.mu.Lock()
	defer h.Unlock()
	h.site.Receive(now(), from, m)
}

// yieldToNetwork parks the caller for a moment. The runtime looks at sockets
// only when it has nothing else to run, so Gosched would not let a probe in.
func yieldToNetwork() { time.Sleep(50 * time.Microsecond) }
