package daemon

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/storage"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/transport"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// A peer's inquiries and fetches wait in a queue of these bounds. Past them
// they are dropped, and their sender asks again. Only the control center's may be larger.
const (
	maxBulkQueued = 512
	maxBulkSize   = 16 << 10
)

// Radio is a storage node's transceiver.
type Radio interface {
	Port() transceiver.Port
	// Run drives the station until ctx ends, and holds the Storage's lock during each call.
	Run(ctx context.Context, station transceiver.Station)
}

// StorageOptions is what a storage daemon needs.
type StorageOptions struct {
	Process
	Keys keys.Storage
	// Radio returns the transceiver, which is given the Storage as its lock.
	Radio func(links *transport.Links, lock sync.Locker) Radio
	// Open, if set, stands in for storage.Open.
	Open storage.Opener
}

// Storage serialises the calls into one site. Probes, readings and
// replication are handled on the goroutine that read them; inquiries and
// fetches are bulk work, done one at a time when nothing else waits.
type Storage struct {
	process Process
	site    *storage.Site
	radio   Radio
	disk    *pebbledisk.Disk
	timer   *Timer

	mu sync.Mutex
	// waiting counts the callers of Lock, whom bulk work lets go first.
	waiting atomic.Int32
	// bulkTurn passes from peer to peer in the order in which they asked.
	bulkTurn   chan struct{}
	bulkQueues sync.Map // message.Addr → chan *message.Message
}

// StartStorage opens the store and starts the links. The caller then calls Run.
func StartStorage(ctx context.Context, o StorageOptions) (*Storage, error) {
	debug.SetGCPercent(50)     // a machine may hold hundreds, and by default each heap would grow to 4 MB
	runtime.MemProfileRate = 0 // nothing reads the profile, whose tables take 0.4 MB
	d := &Storage{process: o.Process, bulkTurn: make(chan struct{}, 1)}
	d.timer = NewTimer(Now, d.tick)
	links, err := o.Links(transport.Handler{Accept: d.accept, Receive: d.receive, Answer: d.answer})
	if err != nil {
		return nil, err
	}
	d.disk, err = o.OpenDisk(d.synced)
	if err != nil {
		return nil, err
	}
	d.radio = o.Radio(links, d)
	d.Lock()
	d.site, err = storage.OpenSite(Now(), storage.Options{
		Plan: o.Plan, Index: o.Index, Keys: o.Keys, Public: o.Public, Revisions: o.Revisions,
		Incarnation: newIncarnation(), Disk: d.disk, Out: sender{links},
	}, d.radio.Port(), o.Open)
	if err != nil {
		return nil, err // still locked, so that the disk calls no site
	}
	d.Unlock()

	var later []message.Addr
	for s := o.Index + 1; s <= d.neighbours().Last; s++ {
		later = append(later, message.Addr{Role: message.Storage, Index: s})
	}
	links.Start(later...)
	go watchVitals(ctx, d.disk, func(v api.Vitals) { d.sendVitals(sender{links}, v) })
	return d, nil
}

// Run keeps the node on the air until ctx ends.
func (d *Storage) Run(ctx context.Context) error {
	d.radio.Run(ctx, d.site)
	return nil
}

// Snapshot copies the store into a new folder.
func (d *Storage) Snapshot(dir string) error { return d.disk.Snapshot(dir) }

func (d *Storage) neighbours() roster.Span {
	return d.process.Plan.Widen(roster.Span{First: d.process.Index, Last: d.process.Index}, roster.StorageReach)
}

// accept takes any control process, and the neighbours that this node does not dial.
func (d *Storage) accept(from message.Addr) bool {
	return from.Role == message.Control || from.Role == message.Storage && from.Index < d.process.Index && d.neighbours().Contains(from.Index)
}

// Lock takes the site ahead of any bulk work that has not begun.
func (d *Storage) Lock() {
	d.waiting.Add(1)
	d.mu.Lock()
	d.waiting.Add(-1)
}

// Unlock ends a call into the site, which may have changed when it is due.
func (d *Storage) Unlock() {
	d.timer.Set(d.site.Due())
	d.mu.Unlock()
}

func (d *Storage) tick() {
	d.Lock()
	defer d.Unlock()
	if t := Now(); t >= d.site.Due() {
		d.site.Tick(t)
	}
}

func (d *Storage) synced(ticket uint64) {
	d.Lock()
	defer d.Unlock()
	d.site.Synced(Now(), ticket)
}

// answer replies to most probes. The process wakes for each with cold caches, so it touches little.
// It takes the lock all the same: a node that is stuck must not pass for a live one.
func (d *Storage) answer(from message.Addr, frame, reply []byte) []byte {
	probe, ok := message.DecodeProbe(frame)
	if !ok {
		return nil
	}
	d.Lock()
	status, ok := d.site.AnswerUnchanged(Now(), from, probe)
	d.mu.Unlock()
	if !ok {
		return nil
	}
	return status.AppendFrame(reply)
}

func (d *Storage) receive(from message.Addr, frame []byte) {
	switch m := d.process.decode(from, frame); {
	case m == nil:
	case m.Inquiry == nil && m.Fetch == nil:
		d.Lock()
		defer d.Unlock()
		d.site.Receive(Now(), from, m)
	case len(frame) <= maxBulkSize || from.Role == message.Control:
		select {
		case d.bulkQueueOf(from) <- m:
		default:
		}
	}
}

func (d *Storage) bulkQueueOf(from message.Addr) chan *message.Message {
	if queue, ok := d.bulkQueues.Load(from); ok {
		return queue.(chan *message.Message)
	}
	queue := make(chan *message.Message, maxBulkQueued)
	if other, raced := d.bulkQueues.LoadOrStore(from, queue); raced {
		return other.(chan *message.Message)
	}
	go func() {
		for m := range queue {
			d.doBulk(from, m)
			if len(queue) > 0 {
				yieldToNetwork()
			}
		}
	}()
	return queue
}

func (d *Storage) doBulk(from message.Addr, m *message.Message) {
	d.bulkTurn <- struct{}{}
	defer func() { <-d.bulkTurn }()
	for d.waiting.Load() > 0 {
		runtime.Gosched()
	}
	d.mu.Lock()
	defer d.Unlock()
	d.site.Receive(Now(), from, m)
}

// yieldToNetwork parks the caller for a moment. The runtime looks at sockets
// only when it has nothing else to run, so Gosched would not let a probe in.
func yieldToNetwork() { time.Sleep(50 * time.Microsecond) }
