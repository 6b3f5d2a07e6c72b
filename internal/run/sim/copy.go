package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/shard/control"
)

// copyStep is how often a copy moves on.
const copyStep = 20 * time.Millisecond

// diskCopy is a replica's disk on its way to an empty control process, as the daemon sends it.
type diskCopy struct {
	from      *controlHost
	life      int
	contents  []disk.Change
	revisions []revision.Signed

	size, received float64
	took, deadline time.Duration
}

// beginCopy reports whether the process is an empty control process, and some replica offers it a copy.
func (p *process) beginCopy() bool {
	if p.addr.Role != message.Control || p.plan.IsStandby(p.addr.Index) || p.sim.options.CopyRate < 0 || !p.empty() {
		return false
	}
	p.openBook()
	for _, index := range p.plan.ReplicasOf(p.plan.Serves(p.addr.Index)) {
		from := p.sim.controls[index]
		if !from.running || !p.reaches(from.process) || !from.expects(p.addr) || !from.control.MayBeCopied() {
			continue
		}
		c := &diskCopy{from: from, life: from.life, revisions: from.credentials.book.State().Signed(), deadline: catchup.CopyDeadline(0, 0, 0)}
		c.contents = []disk.Change{{Key: disk.OwnerKey, Value: from.disk.Get(disk.OwnerKey)}}
		// An engine's own keys come before the letters.
		from.disk.Scan([]byte("A"), bytes.Repeat([]byte{0xff}, 64), func(key, value []byte) bool {
			c.contents = append(c.contents, disk.Change{Key: bytes.Clone(key), Value: append([]byte{}, value...)})
			c.size += float64(len(key) + len(value))
			return true
		})
		p.copying, p.unplugged = c, false
		p.sim.after(copyStep, func() { p.copyOn(c) })
		return true
	}
	return false
}

func (p *process) empty() bool {
	if p.engine == nil {
		return p.disk.Get(disk.OwnerKey) == nil
	}
	found, err := p.engine.contents()
	return err == nil && !p.engine.unscrubbed && found.Get(disk.OwnerKey) == nil
}

func (p *process) reaches(other *process) bool {
	return !p.faults.Paused() && !other.faults.Paused() && !p.cutFrom(other) && !other.cutFrom(p) &&
		p.admits(other.addr, other.credentials.running) && other.admits(p.addr, p.credentials.running)
}

func (p *process) copyOn(c *diskCopy) {
	if p.copying != c {
		return
	}
	c.took += copyStep
	alive := c.from.life == c.life
	if alive && c.took <= c.deadline && p.reaches(c.from.process) {
		rate := cmp.Or(p.sim.options.CopyRate, catchup.CopyRate)
		for _, h := range c.from.hopsTo(p) {
			if h.Line != nil {
				rate = min(rate, cmp.Or(h.Mbits*1e6/8, rate))
			}
		}
		c.received += rate * copyStep.Seconds()
		c.deadline = catchup.CopyDeadline(int64(c.size), int64(c.received), c.took)
	}
	if p.faults.Paused() || c.received < c.size && c.took <= c.deadline && (alive || c.from.unplugged) {
		p.sim.after(copyStep, func() { p.copyOn(c) })
		return
	}
	// The mirror of an engine with a bad checksum holds only what was written since the start. A real copy would fail its check.
	if c.received < c.size || c.from.engine != nil && c.from.engine.unscrubbed || p.faults.Troubles().DiskFull() {
		p.copying = nil
	} else {
		p.credentials.kept = slices.Concat(p.credentials.kept, c.revisions)
		p.copies++
	}
	p.boot()
}

// mountCopy is mount, with any copy that has just come.
func (p *process) mountCopy() disk.Disk {
	c, d := p.copying, p.mount()
	if p.copying = nil; c != nil {
		d.Write(c.contents...)
		control.AdoptCopy(d)
		p.disk.FlushAll()
	}
	return d
}
