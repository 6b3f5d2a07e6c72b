package roster

import (
	"iter"
	"math"
)

// A cell is an equal part of a subregion, and a block is some whole subregions in a row. An alarm is the cells of one
// kind in one block. journal/places.md has the reasons.

const (
	// cellLength is the length that a cell comes nearest to, in metres.
	cellLength = 100
	// MaxCells is the most cells that a subregion has, and MaxBlockCells the most that a block has.
	MaxCells      = 32
	MaxBlockCells = 100
)

// Cells returns how many cells each subregion has. That never changes.
func (p *Plan) Cells() int { return int(min(max(1, math.Round(p.Length/cellLength)), MaxCells)) }

// CellOf returns which of its subregion's cells holds a report's position.
func (p *Plan) CellOf(x uint8) int { return int(x) * p.Cells() / 256 }

// CellKM returns where along the levee a cell of subregion s begins and ends, to the metre.
func (p *Plan) CellKM(s, cell int) (from, to float64) {
	border := func(cell int) float64 {
		return math.Round((float64(s)+float64(cell)/float64(p.Cells()))*p.Length) / 1000
	}
	return border(cell), border(cell + 1)
}

// Block is the subregions between two neighbouring cuts, for as long as no Redrawing cuts them or gives them to
// another district. It lies in one shard, one levee and one district. First and From name it. Growth may lengthen the last block.
type Block struct {
	Span
	District DistrictID
	// From is the date of the Redrawing that made it, or 0 if none did.
	From Time
	// Until is the date of the Redrawing that ended it, or 0 if the plan has none.
	Until Time
}

// BlockOf returns the block that holds subregion s after the last Redrawing.
func (p *Plan) BlockOf(s int) Block { return p.blockIn(len(p.drawings)-1, s) }

// BlockAt returns the block that held subregion s at a time.
func (p *Plan) BlockAt(s int, t Time) Block { return p.blockIn(p.drawingAt(t), s) }

// BlocksAt yields the blocks that held any of a span's subregions at a time, in order.
func (p *Plan) BlocksAt(sp Span, t Time) iter.Seq[Block] {
	return func(yield func(Block) bool) {
		for s := sp.First; s <= min(sp.Last, p.Subregions()-1); {
			block := p.BlockAt(s, t)
			if s = block.Last + 1; !yield(block) {
				return
			}
		}
	}
}

// blockIn takes a drawing by its index. Each drawing narrows the block that the one before it had, since no cut is ever taken away.
func (p *Plan) blockIn(then, s int) Block {
	block := p.drawings[0].narrow(Block{Span: p.uncut(s)}, s)
	for i := 1; i < len(p.drawings); i++ {
		next := p.drawings[i].narrow(block, s)
		if next == block {
			continue
		}
		if i > then {
			block.Until = p.drawings[i].from
			break
		}
		next.From = p.drawings[i].from
		block = next
	}
	return block
}

// uncut returns the block of subregion s in a network that has never had districts.
func (p *Plan) uncut(s int) Span {
	size, shardStart := MaxBlockCells/p.Cells(), p.ShardOf(s)*p.ShardSize
	first := shardStart + (s-shardStart)/size*size
	levee := p.Levee(s)
	return Span{max(first, levee.First), min(first+size-1, shardStart+p.ShardSize-1, levee.Last)}
}

// narrow returns the part of a block that is in one district with subregion s, and joined to it.
func (d *drawing) narrow(b Block, s int) Block {
	if b.District = d.of(s); len(d.ids) == 0 {
		return b
	}
	first, last := s, s
	for first > b.First && d.of(first-1) == b.District {
		first--
	}
	for last < b.Last && d.of(last+1) == b.District {
		last++
	}
	b.Span = Span{first, last}
	return b
}
