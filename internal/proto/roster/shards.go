package roster

import (
	"errors"
	"slices"
)

// MaxReplicas bounds the control processes of one shard.
const MaxReplicas = 16

// A control process keeps its number for good, since its keys, its store and its alarms go by that.
// The first plan numbers them shard by shard. One that is added takes the next free number, or the
// one that it had before it was removed. So the numbers in use may have holes.

// numberControls fills in shardOf.
func (p *Plan) numberControls() error {
	if p.Numbers == nil {
		return nil
	}
	p.shardOf = make([]int, len(slices.Concat(p.Numbers...))+len(p.StandbyNumbers))
	for shard, numbers := range p.Numbers {
		if len(p.Numbers) != p.Shards() || len(numbers) < p.Replicas || slices.Min(numbers) < 0 || slices.Max(numbers) >= len(p.shardOf) {
			return errors.New("the control processes' numbers do not fit the shards")
		}
		for _, c := range numbers {
			p.shardOf[c] = shard
		}
	}
	return p.findStandbys()
}

// numbersFor returns Config.Numbers for a plan that follows this one.
func (p *Plan) numbersFor(shards, replicas int) [][]int {
	numbers, next := make([][]int, shards), p.Controls()
	for shard := range numbers {
		if shard < p.Shards() {
			numbers[shard] = slices.Clone(p.EverIn(shard))
		}
		for ; len(numbers[shard]) < replicas; next++ {
			numbers[shard] = append(numbers[shard], next)
		}
	}
	return numbers
}

// Shards returns the number of control shards.
func (p *Plan) Shards() int { return (p.Subregions() + p.ShardSize - 1) / p.ShardSize }

// ShardOf returns the shard that answers for subregion s.
func (p *Plan) ShardOf(s int) int { return s / p.ShardSize }

// EverIn returns a shard's replicas by rank, followed by those that have been removed.
func (p *Plan) EverIn(shard int) []int {
	if p.Numbers != nil {
		return slices.Clip(p.Numbers[shard])
	}
	numbers := make([]int, p.Replicas)
	for rank := range numbers {
		numbers[rank] = shard*p.Replicas + rank
	}
	return numbers
}

// ReplicasOf returns a shard's replicas, by rank. Its standby is not one of them.
func (p *Plan) ReplicasOf(shard int) []int { return p.EverIn(shard)[:p.Replicas:p.Replicas] }

// ActiveControls returns the replicas, shard by shard.
func (p *Plan) ActiveControls() (all []int) {
	for shard := range p.Shards() {
		all = append(all, p.ReplicasOf(shard)...)
	}
	return all
}

// Controls returns how many numbers control processes have had. Those of standbys and of removed ones count: see HasControl.
func (p *Plan) Controls() int {
	if p.Numbers != nil {
		return len(p.shardOf)
	}
	if p.Standby {
		return p.Shards() * (p.Replicas + 1)
	}
	return p.Shards() * p.Replicas
}

// HasControl reports whether there is a control process of that number.
func (p *Plan) HasControl(c int) bool {
	return 0 <= c && c < p.Controls() && (p.Rank(c) < p.Replicas || p.IsStandby(c))
}

// Serves returns the shard of control process c.
func (p *Plan) Serves(c int) int {
	if p.Numbers != nil {
		return p.shardOf[c]
	}
	if replicas := p.Shards() * p.Replicas; p.Standby && c >= replicas {
		return c - replicas
	}
	return c / p.Replicas
}

// Rank returns the place of control process c among its shard's replicas. A standby comes after them.
func (p *Plan) Rank(c int) int {
	if p.IsStandby(c) {
		return p.Replicas
	}
	return slices.Index(p.EverIn(p.Serves(c)), c)
}

// ConfirmTogether reports whether the disks of two control processes can confirm a revision while storage is out. Only
// replicas are sure to be on two machines, and at two sites. Where shards have none, any two processes must do.
func (p *Plan) ConfirmTogether(a, b int) bool {
	return a != b && !p.IsStandby(a) && !p.IsStandby(b) && (p.Replicas == 1 || p.Serves(a) == p.Serves(b))
}

// Owned returns the subregions that control process c answers for.
func (p *Plan) Owned(c int) Span {
	first := p.Serves(c) * p.ShardSize
	return Span{first, min(first+p.ShardSize, p.Subregions()) - 1}
}

// FirstOwned returns what Owned did when the shard began. That names its stores.
func (p *Plan) FirstOwned(c int) Span {
	owned := p.Owned(c)
	_, added := p.growthOf(owned.First)
	return Span{owned.First, min(owned.Last, added.Last)}
}

// Followed returns the storage nodes whose logs control process c reads.
func (p *Plan) Followed(c int) Span { return p.LogsOf(p.Owned(c)) }
