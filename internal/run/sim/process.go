package sim

import (
	"fmt"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/backhaul"
	"example.com/levee/internal/world/fault"
)

// host is what one role adds to a process.
type host interface {
	// open starts the role's work. It returns a nil node if that needs no peers or disk.
	open() (message.Node, error)
	// close forgets all that open made.
	close()
}

// process stands in for an operating-system process with its disk and its
// cables. Work waits while the process is stopped, and takes no virtual time unless it has a core.
type process struct {
	*part
	addr   message.Addr
	faults fault.Process
	host   host
	node   message.Node

	// Only the conductor starts and stops a process. So any part may read running, life and unplugged, and its faults.
	running bool
	// crashed is set from a failure of its store until the conductor has stopped it.
	crashed bool
	// copying is set while a process that has been started copies a replica's disk. It is not running until that has ended.
	copying *diskCopy
	// life counts starts and stops, so that events of an earlier life are dropped.
	life int
	// unplugged is set from a power loss until the next start. Peers get no refusal meanwhile.
	unplugged bool
	backlog   []func()
	thawing   bool
	tickAt    roster.Time
	spins     int

	// plan is the one that it runs under, or that its share has. absent is set while the root's plan does not have the process.
	plan   *roster.Plan
	absent bool

	credentials    credentials
	disk, snapshot *disk.Memory
	rollbacks      uint64
	// copies counts the disks that it has had from a replica.
	copies   int
	lastSync roster.Time
	// engine is set if the node runs on the real storage engine. disk then mirrors that.
	engine *engine

	// cpu is the share of its time that a fault leaves it. budget is its share of a core, and core is nil if that is 0.
	cpu, budget float64
	core        *processor
	// sides are its open connections, by peer. dirty are those of its ends that have work to flush.
	sides map[message.Addr]*side
	ends  map[message.Addr]*linkEnd
	dirty []*linkEnd
	// standbys are those that a storage node dials for now.
	standbys []int
	// backhaul is a storage node's link, or a degraded site's. between leads from a control process's
	// site to the others. Each is nil if it slows nothing.
	backhaul, between *backhaul.Line
	site              int
}

const (
	// A starved process runs for its share of each slice, from the slice's start.
	cpuSlice = 100 * time.Millisecond
	// maxBacklog stands for the socket buffers of a stopped process.
	maxBacklog = 1 << 14
	// A sync takes minSync, and up to syncSpread more.
	minSync    = 500 * time.Microsecond
	syncSpread = 4 * time.Millisecond
	// A node that is due again at once after a Tick gets tickPause, and may ask so maxSpins times in a row.
	tickPause = 100 * time.Microsecond
	maxSpins  = 10_000
)

func (p *process) start() {
	if !p.running && !p.absent && p.copying == nil && !p.beginCopy() {
		p.boot()
	}
}

func (p *process) boot() {
	if p.addr.Role == message.Storage || p.addr.Role == message.Control {
		p.openBook()
	}
	p.running, p.unplugged, p.tickAt = true, false, roster.Never
	p.life++
	if p.budget > 0 {
		p.core = &processor{share: p.budget, digests: report.Repeats{Size: 1 << 14}}
		p.mark()
	}
	p.standbys = nil
	p.sides, p.ends = map[message.Addr]*side{}, map[message.Addr]*linkEnd{}
	p.dialAll()
	p.guard(func() {
		node, err := p.host.open()
		if err != nil {
			p.fail(fmt.Errorf("%s cannot start: %w", p.addr, err))
			return
		}
		p.node = node
	})
	p.arm()
}

// stop ends the process. Its newest lost writes never reach the disk.
func (p *process) stop(lost int) {
	p.copying = nil
	if p.running {
		p.running, p.crashed, p.thawing, p.node, p.backlog = false, false, false, nil, nil
		p.life++
		p.host.close()
		p.hangUp()
	}
	if p.engine != nil {
		p.engine.close()
	} else if lost > 0 {
		p.disk = p.disk.Copy(lost)
	}
}

// mount returns the disk for a new life. What the last one left unsynced has
// reached it by now.
func (p *process) mount() disk.Disk {
	p.lastSync = 0
	if p.engine != nil {
		return p.mountEngine()
	}
	p.disk = p.disk.Copy(0)
	p.disk.OnSync = p.sync
	return p.disk
}

// sync makes the writes so far durable after a while, or ends a process whose disk is full.
func (p *process) sync(ticket uint64) {
	p.charge(priceOfSync)
	if p.faults.Troubles().DiskFull() {
		p.laterAlone(0, p.life, p.die)
		return
	}
	_, delay := p.faults.Troubles().Starvation()
	took := minSync + time.Duration(p.random.Int64N(int64(syncSpread))) + delay
	p.lastSync = max(p.lastSync, p.now.Add(took))
	p.later(p.lastSync.Sub(p.now), p.life, func() {
		p.disk.Flush(ticket)
		p.doOn(timerThread, func() {
			if p.engine != nil {
				p.engine.store.Flush()
			}
			p.node.Synced(p.now, ticket)
		})
	})
}

// buffered draws how many writes a crash loses. The kernel keeps what it was
// given, but not what still waited in the process.
func (p *process) buffered() int { return p.random.IntN(p.disk.Unflushed() + 1) }

// die ends a process whose disk has failed, as the real host does.
func (p *process) die() {
	p.stop(p.buffered())
	p.faults.Died()
}

func (p *process) incarnation() signedlog.Incarnation {
	return signedlog.Incarnation(p.random.Uint64())
}

// later schedules an event that only counts in the given life.
func (p *process) later(d time.Duration, life int, event func()) {
	p.after(d, func() {
		if p.life == life {
			event()
		}
	})
}

// laterAlone is later, for an event of the conductor's.
func (p *process) laterAlone(d time.Duration, life int, event func()) {
	due := p.now.Add(d)
	p.tell(func() {
		p.sim.at(due, func() {
			if p.life == life {
				event()
			}
		})
	})
}

func (p *process) frozen() bool {
	return p.crashed || p.faults.Paused() || p.cpu < 1 && float64(p.Elapsed()%cpuSlice) >= p.cpu*float64(cpuSlice)
}

// free reports whether the process would do new work at once.
func (p *process) free() bool { return p.core == nil && len(p.backlog) == 0 && !p.frozen() }

// do runs work in the running process, now or when it next gets the CPU.
func (p *process) do(work func()) { p.doOn(mainThread, work) }

// doInOrder is do for a process whose work takes no time.
func (p *process) doInOrder(work func()) {
	if p.free() {
		p.run(work)
		return
	}
	p.backlog = append(p.backlog, work)
	p.thaw()
}

// run does work in a process that is free.
func (p *process) run(work func()) {
	p.guard(work)
	p.arm()
}

// offer is like do, for input. A stopped process drops what exceeds maxBacklog.
func (p *process) offer(t thread, work func()) (taken bool) {
	if taken = len(p.backlog) < maxBacklog && (p.core == nil || len(p.core.jobs[t]) < maxBacklog); taken {
		p.doOn(t, work)
	}
	return taken
}

// thaw does the backlog, or arranges to once the process can run.
func (p *process) thaw() {
	if p.core != nil {
		p.runNextJob()
	} else if !p.frozen() {
		backlog := p.backlog
		p.backlog = nil
		p.guard(func() {
			for _, work := range backlog {
				work()
			}
		})
		p.arm()
	} else if !p.faults.Paused() && !p.thawing {
		p.thawing = true
		p.later(cpuSlice-p.Elapsed()%cpuSlice, p.life, func() {
			p.thawing = false
			p.thaw()
		})
	}
}

// arm sends what the work has queued, and schedules the node's next Tick, unless one comes sooner already.
func (p *process) arm() {
	if p.node == nil || p.crashed {
		return
	}
	p.flush()
	due := max(p.node.Due(), p.now)
	if due == p.now && p.spins > 0 {
		due = due.Add(tickPause)
	}
	if due >= p.tickAt {
		return
	}
	p.tickAt = due
	life := p.life
	p.at(due, func() {
		if p.life == life && p.tickAt == due {
			p.doOn(timerThread, p.tick)
		}
	})
}

func (p *process) tick() {
	p.tickAt = roster.Never
	if p.node.Due() <= p.now {
		p.node.Tick(p.now)
	}
	p.spins++
	if p.node.Due() > p.now {
		p.spins = 0
	} else if p.spins > maxSpins && p.core == nil {
		p.fail(fmt.Errorf("%s spins: it is due again at once after every Tick", p.addr))
	}
}

// hosted is a station whose calls wait for its process.
type hosted struct {
	process *process
	station transceiver.Station
}

func (h hosted) Wake(roster.Time) { h.process.do(func() { h.station.Wake(h.process.now) }) }

func (h hosted) Hear(_ roster.Time, f transceiver.Frame) {
	h.process.offer(mainThread, func() {
		h.process.charge(priceOfPacket)
		h.station.Hear(h.process.now, f)
	})
}

func (h hosted) Sent(_ roster.Time, f transceiver.Frame, acknowledged bool) {
	h.process.do(func() { h.station.Sent(h.process.now, f, acknowledged) })
}
