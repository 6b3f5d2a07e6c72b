package roster

import (
	"slices"
	"time"
)

// BatchWait is how long a storage node lets an ordinary reading wait for others to share
// its batch. Sensors allow for it before they send a report again.
const BatchWait = 3 * time.Second

// ResendWait is that wait for any sending but a reading's first, which leaves time for more before the watermark.
const ResendWait = time.Second

// FloodWait is how old an alarming reading may grow, in a deep flood, while it waits for others to share its batch.
// One that the radio has kept for longer goes at once, so the slowest readings surface no later for it.
const FloodWait = 700 * time.Millisecond

// Reaches reports whether control process c has a link with storage node n: whether n keeps a log that c follows.
func (p *Plan) Reaches(c, n int) bool { return slices.ContainsFunc(p.Held(n), p.Followed(c).Contains) }

// ControlsOf returns the replicas that storage node n dials.
func (p *Plan) ControlsOf(n int) (controls []int) {
	for _, c := range p.ActiveControls() {
		if p.Reaches(c, n) {
			controls = append(controls, c)
		}
	}
	return controls
}

// StandbysOf returns the standbys that storage node n may have to dial.
func (p *Plan) StandbysOf(n int) (standbys []int) {
	near := p.Widen(p.LogsOf(Span{n, n}), StorageReach)
	for shard := p.ShardOf(near.First); shard <= p.ShardOf(near.Last); shard++ {
		if standby, found := p.StandbyOf(shard); found && p.Reaches(standby, n) {
			standbys = append(standbys, standby)
		}
	}
	return standbys
}

// PeersOf returns the other control processes, standbys included, that may have a storage node in common with c.
func (p *Plan) PeersOf(c int) []int { return p.controlsWithin(c, 2*StorageReach) }

// CarryReach is how many subregions a digest may be carried along the levee.
const CarryReach = 30

// LinkedTo returns the control processes that c has links with: its peers, and any further ones
// at whose storage nodes the digests of its subregions may come out, or the reverse.
func (p *Plan) LinkedTo(c int) []int { return p.controlsWithin(c, StorageReach+CarryReach) }

// controlsWithin returns the others that follow a log within so many subregions of those that c follows.
// It passes over breaks, since revisions spread along these links.
func (p *Plan) controlsWithin(c, margin int) (others []int) {
	near := p.WidenOverBreaks(p.Followed(c), margin)
	for _, other := range p.AllControls() {
		if followed := p.Followed(other); other != c && followed.First <= near.Last && near.First <= followed.Last {
			others = append(others, other)
		}
	}
	return others
}
