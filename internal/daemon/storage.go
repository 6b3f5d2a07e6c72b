package daemon

import (
	"context"
	"errors"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/link"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/storage"
)

// Radio is a storage node's transceiver.
type Radio interface {
	Port() transceiver.Port
	// Held is for storage.Options.
	Held() time.Duration
	// Run drives the station until ctx ends, and holds the Storage's lock during each call.
	Run(ctx context.Context, station transceiver.Station) error
}

// StorageOptions is what a storage daemon needs.
type StorageOptions struct {
	Process
	Keys keys.Storage
	// SalvageFile is where an upgrade may have left one.
	SalvageFile string
	// Radio returns the transceiver, which is given the Storage as its lock.
	Radio func(links *transport.Links, lock sync.Locker) Radio
	// Open, if set, stands in for storage.Open.
	Open storage.Opener
}

// Storage serialises the calls into one site and its end of the backhaul. Each is
// made on the goroutine that has the news.
type Storage struct {
	radio     Radio
	disk      *pebbledisk.Disk
	siteTimer *bell.Timer[roster.Time]
	endTimer  *bell.Timer[steady.Time]

	mu   sync.Mutex
	site *storage.Site
	end  *link.End
	// conns has each session of end.
	conns   []*transport.Conn
	decoder message.Decoder
	// replicas and standbys are the control processes that links dials.
	links              *transport.Links
	replicas, standbys []int
}

// tuneForMany suits a machine that holds hundreds of storage processes.
var tuneForMany = sync.OnceFunc(func() {
	debug.SetGCPercent(50)     // by default each heap would grow to 4 MB
	runtime.MemProfileRate = 0 // nothing reads the profile, whose tables take 0.4 MB
})

// StartStorage opens the store and starts the links. The caller then calls Run.
func StartStorage(ctx context.Context, o StorageOptions) (*Storage, error) {
	tuneForMany()
	d := new(Storage)
	var siteErr, endErr error
	d.siteTimer, siteErr = bell.New(ctx, Now, d.tick)
	d.endTimer, endErr = bell.New(ctx, steadyNow, d.tick)
	if err := errors.Join(siteErr, endErr); err != nil {
		return nil, err
	}
	d.end = link.NewEnd(link.Options{
		Dials:    true,
		Transmit: func(to message.Addr, packet []byte) { d.connTo(to).SendPacket(packet) },
		Drop:     func(peer message.Addr) { d.connTo(peer).Close() },
	})
	links, err := o.Links(transport.Handler{Up: d.up, Receive: d.receive, Down: d.down})
	if err != nil {
		return nil, err
	}
	d.disk, err = o.OpenDisk(d.synced)
	if err != nil {
		return nil, err
	}
	d.radio = o.Radio(links, d)
	d.Lock()
	d.links, d.replicas = links, o.Plan.ControlsOf(o.Index)
	d.site, err = storage.OpenSite(Now(), storage.Options{
		Plan: o.Plan, Index: o.Index, Keys: o.Keys, Public: o.Public, Revisions: o.Revisions,
		Incarnation: newIncarnation(), Disk: d.disk, Out: d.end, OutKeepsNothing: true, Held: d.radio.Held,
		DialStandbys: func(standbys []int) { d.dial(d.replicas, standbys) },
	}, d.radio.Port(), o.Open)
	if err != nil {
		return nil, err // still locked, so that the disk calls no site
	}
	d.Unlock()

	go o.watchVitals(ctx, nodeVitalsEvery, d.disk, func(v api.Vitals) {
		v.BackhaulSent, v.BackhaulReceived = links.Traffic()
		_, missing := os.Stat(o.SalvageFile)
		v.SalvageFile = missing == nil
		d.Lock()
		defer d.Unlock()
		d.site.SetVitals(v)
	})
	links.Start(message.Controls(o.Plan.ControlsOf(o.Index))...)
	o.followPlan(ctx, func(next *roster.Plan) {
		if storage.MustReopen(o.Index, o.Plan, next) {
			o.Reopen(next)
		}
		d.Lock()
		defer d.Unlock()
		d.dial(next.ControlsOf(o.Index), d.standbys)
	})
	return d, nil
}

// dial keeps links with just these control processes. The caller holds the lock.
func (d *Storage) dial(replicas, standbys []int) {
	d.replicas, d.standbys = replicas, standbys
	d.links.DialOnly(message.Controls(slices.Concat(replicas, standbys))...)
}

// Run keeps the node on the air until ctx ends.
func (d *Storage) Run(ctx context.Context) error { return d.radio.Run(ctx, d.site) }

// Snapshot copies the store into a new folder.
func (d *Storage) Snapshot(dir string) error { return d.disk.Snapshot(dir) }

// Lock begins a call into the site, or a run of them.
func (d *Storage) Lock() { d.mu.Lock() }

// Unlock ends it, and sends what may go.
func (d *Storage) Unlock() {
	d.end.Flush(steadyNow())
	d.endTimer.Move(d.end.Due())
	d.siteTimer.Move(d.site.Due())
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

func (d *Storage) connTo(peer message.Addr) *transport.Conn {
	return d.conns[slices.IndexFunc(d.conns, func(c *transport.Conn) bool { return c.Peer == peer })]
}

func (d *Storage) up(c *transport.Conn) {
	d.Lock()
	defer d.Unlock()
	d.conns = append(d.conns, c)
	d.end.Up(steadyNow(), c.Peer)
	d.site.Connected(Now(), c.Peer)
}

// receive takes the lock even for a probe: a node that is stuck must not pass for a live one.
func (d *Storage) receive(c *transport.Conn, packet []byte) {
	d.Lock()
	defer d.Unlock()
	for _, frame := range d.end.Frames(steadyNow(), c.Peer, packet) {
		if m, err := d.decoder.DecodeFrom(c.Peer.Role, frame); err == nil {
			d.site.Receive(Now(), c.Peer, m)
		}
	}
}

func (d *Storage) down(c *transport.Conn) {
	d.Lock()
	defer d.Unlock()
	d.end.Down(c.Peer)
	d.conns = slices.DeleteFunc(d.conns, func(other *transport.Conn) bool { return other == c })
	d.site.Disconnected(Now(), c.Peer)
}
