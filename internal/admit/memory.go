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
	// reserve is kept for the clients on duty.
	reserve int64
	// patience is how long a download may wait for its client before it counts as slow.
	patience time.Duration
	holders  map[*Pass]struct{}
	// slow has when each client's download was last cut off. For a while such
	// clients give way to all others, or by asking again they would keep the memory full.
	slow map[Client]time.Time
}

const slowFor = time.Minute

func newMemory(l Limits) memory {
	return memory{free: l.Bytes, reserve: l.Bytes / 8, patience: l.Backlog, holders: map[*Pass]struct{}{}, slow: map[Client]time.Time{}}
}

// hold sets what a request keeps.
func (m *memory) hold(p *Pass, bytes int64) error {
	if bytes > p.bytes {
		// A large answer leaves room for small ones, and a client for others.
		own := p.account.bytes - p.bytes
		needed := bytes - p.bytes + min(bytes, m.reserve/4) + own
		if !p.account.Duty {
			needed += m.reserve
		}
		if needed > m.free && !m.makeRoom(p, needed) {
			if own > bytes {
				return ErrMemory
			}
			return ErrFull
		}
	}
	m.set(p, bytes)
	return nil
}

func (m *memory) set(p *Pass, bytes int64) {
	m.free -= bytes - p.bytes
	p.account.bytes += bytes - p.bytes
	p.bytes = bytes
	if bytes == 0 {
		delete(m.holders, p)
	} else {
		m.holders[p] = struct{}{}
	}
}

// makeRoom cuts off other requests until so much is free, or none if that would not be enough.
func (m *memory) makeRoom(p *Pass, needed int64) bool {
	var victims []*Pass
	now, within := time.Now(), m.free
	for other := range m.holders {
		if m.givesWay(other, p, now) {
			victims, within = append(victims, other), within+other.bytes
		}
	}
	if within < needed {
		return false
	}
	slices.SortFunc(victims, func(a, b *Pass) int { return cmp.Compare(b.unread(now), a.unread(now)) })
	maps.DeleteFunc(m.slow, func(_ Client, at time.Time) bool { return now.Sub(at) >= slowFor })
	for i := 0; m.free < needed; i++ {
		if victims[i].unread(now) > m.patience {
			m.slow[victims[i].account.Client] = now
		}
		m.set(victims[i], 0)
		victims[i].cutOff()
	}
	return true
}

func (m *memory) givesWay(holder, to *Pass, now time.Time) bool {
	switch {
	case holder.account.Duty != to.account.Duty:
		return to.account.Duty
	case holder.account == to.account || m.isSlow(to, now):
		return false
	}
	return holder.unread(now) > m.patience || m.isSlow(holder, now)
}

func (m *memory) isSlow(p *Pass, now time.Time) bool {
	return now.Sub(m.slow[p.account.Client]) < slowFor
}
