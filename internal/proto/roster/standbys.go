package roster

import (
	"errors"
	"slices"
)

// A standby is a dormant control process of one shard. It has a number like any other, but is not among the
// shard's replicas. The first plan numbers the standbys after all replicas, shard by shard. One that an amendment
// adds takes the next free number. None is ever removed. See journal/placement.md.

// MaxGateways bounds the gateways of a network.
const MaxGateways = 256

// StandbyOf returns a shard's standby, if the network has them.
func (p *Plan) StandbyOf(shard int) (control int, found bool) {
	switch {
	case !p.Standby:
		return 0, false
	case p.Numbers != nil:
		return p.StandbyNumbers[shard], true
	}
	return p.Shards()*p.Replicas + shard, true
}

// IsStandby reports whether control process c is a standby.
func (p *Plan) IsStandby(c int) bool {
	if !p.Standby || c < 0 || c >= p.Controls() {
		return false
	}
	standby, _ := p.StandbyOf(p.Serves(c))
	return c == standby
}

// Standbys returns them, shard by shard.
func (p *Plan) Standbys() (all []int) {
	for shard := range p.Shards() {
		if standby, found := p.StandbyOf(shard); found {
			all = append(all, standby)
		}
	}
	return all
}

// ProcessesOf returns a shard's replicas by rank, and then its standby.
func (p *Plan) ProcessesOf(shard int) []int {
	if standby, found := p.StandbyOf(shard); found {
		return append(p.ReplicasOf(shard), standby)
	}
	return p.ReplicasOf(shard)
}

// AllControls returns ActiveControls, and then the standbys.
func (p *Plan) AllControls() []int { return append(p.ActiveControls(), p.Standbys()...) }

// numberStandbys gives the standbys their numbers in a plan that follows this one, and whose replicas have theirs.
func (p *Plan) numberStandbys(next *Config) {
	if !next.Standby {
		return
	}
	next.StandbyNumbers = p.Standbys()
	free := len(slices.Concat(next.Numbers...)) + len(next.StandbyNumbers)
	for ; len(next.StandbyNumbers) < len(next.Numbers); free++ {
		next.StandbyNumbers = append(next.StandbyNumbers, free)
	}
}

// findStandbys adds the standbys to shardOf.
func (p *Plan) findStandbys() error {
	if p.Standby && len(p.StandbyNumbers) != p.Shards() {
		return errors.New("the standbys' numbers do not fit the shards")
	}
	for shard, c := range p.StandbyNumbers {
		if c < 0 || c >= len(p.shardOf) {
			return errors.New("the standbys' numbers do not fit the shards")
		}
		p.shardOf[c] = shard
	}
	return nil
}
