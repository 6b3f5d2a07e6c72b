package admit

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// memory is the bytes that requests keep. When they run short, the downloads
// that have kept theirs longest are cut off, so slow readers lock nobody out.
type memory struct {
	free int64
	// reserve is kept for the clients on duty, and floor for the others.
	reserve, floor int64
	// onDuty and offDuty are what each of those have.
	onDuty, offDuty int64
	// patience is how long a download may wait for its client before it counts as slow.
	patience time.Duration
	holders  map[*Permit]struct{}
	// yielding has, for some clients, the time until which they give way to all others and may
	// cut off none. Otherwise slow readers that keep asking would take all the memory that is
	// freed.
	yielding map[Client]time.Time
	swept    time.Time
}

// How long a client yields after a download that was cut off, and after a refusal. The last is under Retry-After.
const afterCutOff, afterRefusal = time.Minute, 500 * time.Millisecond

func newMemory(l Limits) memory {
	return memory{free: l.Bytes, reserve: l.Bytes / 8, floor: l.Bytes / 16, patience: l.Backlog, holders: map[*Permit]struct{}{}, yielding: map[Client]time.Time{}}
}

// hold sets what a request keeps.
func (m *memory) hold(p *Permit, bytes int64) error {
	if p.exempt {
		return nil
	}
	p.wanted = max(bytes, p.setAside)
	if p.wanted <= p.bytes {
		m.set(p, p.wanted)
	} else if !m.grow(p, p.wanted) {
		greedy := p.account.bytes-p.bytes > bytes
		if greedy || !p.owed() {
			m.makeYield(p, afterRefusal)
		}
		if greedy {
			return ErrMemory
		}
		return ErrFull
	}
	return nil
}

// grow is set for more than the request has, if there is room.
func (m *memory) grow(p *Permit, bytes int64) bool {
	// A large answer leaves room for small ones, and a client for others.
	own := p.account.bytes - p.bytes
	needed := m.withMargin(bytes) - p.bytes + own + m.keptFrom(p, bytes)
	if d := p.account.district; d.name != "" { // and a district's crowd leaves room for other districts
		needed += min(m.reserve, d.bytes-p.account.bytes)
	}
	if p.setAside == 0 && (!p.account.Duty || m.isLarge(bytes)) { // or large answers would take the room for the first in line as fast as it is made
		needed += min(p.account.district.owed.firstNeeds, 16*bytes)
	}
	if needed > m.free && !m.makeRoom(p, needed) {
		return false
	}
	m.set(p, bytes)
	return true
}

// keptFrom returns the memory that a request which wants so many bytes must leave to those of other sorts.
func (m *memory) keptFrom(p *Permit, bytes int64) int64 {
	switch {
	case p.account.Duty && m.isLarge(bytes): // together they leave the reserve to small ones
		return max(0, m.floor-m.offDuty) + min(m.reserve, m.onDuty-p.bytes)
	case p.account.Duty:
		return max(0, m.floor-m.offDuty)
	case m.offDuty-p.bytes+bytes <= m.floor:
		return 0
	case p.account.Round:
		return m.reserve / 2
	}
	return m.reserve
}

func (m *memory) isLarge(bytes int64) bool { return bytes > m.reserve/4 }

func (m *memory) withMargin(bytes int64) int64 { return bytes + min(bytes, m.reserve/4) }

func (m *memory) set(p *Permit, bytes int64) {
	m.free -= bytes - p.bytes
	p.account.bytes += bytes - p.bytes
	p.account.district.bytes += bytes - p.bytes
	if p.account.Duty {
		m.onDuty += bytes - p.bytes
	} else {
		m.offDuty += bytes - p.bytes
	}
	p.bytes = bytes
	if bytes == 0 {
		delete(m.holders, p)
	} else {
		m.holders[p] = struct{}{}
	}
}

// makeRoom cuts off other requests until so much is free, or none if that would not be enough.
func (m *memory) makeRoom(p *Permit, needed int64) bool {
	var victims []*Permit
	now, within := time.Now(), m.free
	for other := range m.holders {
		if m.givesWay(other, p, now) {
			victims, within = append(victims, other), within+other.bytes
		}
	}
	if within < needed {
		return false
	}
	slices.SortFunc(victims, func(a, b *Permit) int {
		return cmp.Or(cmp.Compare(b.unread(now), a.unread(now)), cmp.Compare(b.bytes, a.bytes))
	})
	for i := 0; m.free < needed; i++ {
		if victims[i].unread(now) > m.patience {
			m.makeYield(victims[i], afterCutOff)
		}
		m.set(victims[i], 0)
		victims[i].cutOff()
	}
	return true
}

func (m *memory) givesWay(holder, to *Permit, now time.Time) bool {
	switch {
	case holder.standing || holder.account.Round && holder.unread(now) <= m.patience:
		return false
	case holder.account.Duty != to.account.Duty:
		return to.account.Duty && (m.offDuty > m.floor || holder.unread(now) > m.patience)
	case holder.account == to.account:
		return false
	case to.setAside > 0: // it has stood in line, and must not undo another's work
		return holder.unread(now) > m.patience
	}
	return !m.yields(to, now) && (holder.unread(now) > m.patience || m.yields(holder, now))
}

func (m *memory) yields(p *Permit, now time.Time) bool {
	return now.Before(m.yielding[p.account.Client])
}

func (m *memory) makeYield(p *Permit, length time.Duration) {
	now := time.Now()
	if until := now.Add(length); !m.yields(p, until) {
		m.yielding[p.account.Client] = until
	}
	if now.Sub(m.swept) > time.Second {
		m.swept = now
		maps.DeleteFunc(m.yielding, func(_ Client, until time.Time) bool { return until.Before(now) })
	}
}
