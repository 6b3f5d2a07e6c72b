package export

import (
	"sort"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/serve/deflate"
)

// Compressing a row takes five times as long as writing it. So a subregion's rows are cut at the same times in every answer,
// whatever its window, and the blocks between the cuts are shared. See journal/flooded-answers.md.

const (
	// Rows are cut at each multiple of blockMillis, which divides an hour. They are also cut at the first multiple of edgeMillis in
	// the window, and at the last by the watermark. Beyond those two, hardly any other answer has the same rows.
	blockMillis, edgeMillis = 120_000, 30_000
	// A block of fewer rows would not pay for its header. One of more is not shared, so that it is never much longer than a piece.
	fewestInBlock, mostInBlock = 48, 2048
)

// zipper is the state of an answer that is being compressed.
type zipper struct {
	stream deflate.Stream
	// out has what is compressed, and yet to be flushed.
	out    []byte
	flush  Flush
	blocks *Blocks
	// Rows of from <= time < to may be in blocks.
	from, to api.Time
	// These are scratch space.
	text, key, block []byte
}

var zippers = sync.Pool{New: func() any { return new(zipper) }}

// GzipBytes is about the memory that AppendGzip needs beside its buffer.
const GzipBytes = 3 * Piece

// AppendGzip is Append, but gives the text in the gzip format. The format must be Text.
func (f SharingFormat) AppendGzip(buf []byte, a *api.Answer, shared *excerpt.List, blocks *Blocks, flush Flush) ([]byte, error) {
	z := zippers.Get().(*zipper)
	defer func() {
		*z = zipper{text: z.text, key: z.key, block: z.block}
		zippers.Put(z)
	}()
	z.out, z.flush, z.blocks = buf, flush, blocks
	z.from, z.to = a.From/edgeMillis*edgeMillis+edgeMillis, min(a.To, a.Watermark)/edgeMillis*edgeMillis
	var err error
	if z.text, err = f.write(&pieces{buf: z.text[:0], flush: z.addText, shared: shared, zipper: z}, a); err != nil {
		return nil, err
	}
	return z.stream.End(z.stream.Append(z.out, z.text, deflate.AppendText)), nil
}

func (z *zipper) addText(text []byte) error {
	z.out = z.stream.Append(z.out, text, deflate.AppendText)
	return z.pass()
}

func (z *zipper) pass() (err error) {
	if z.flush != nil && len(z.out) >= Piece {
		z.out, err = z.out[:0], z.flush(z.out)
	}
	return err
}

// cut returns how many of some rows come before the next cut, and whether those are a block.
func (z *zipper) cut(rows []excerpt.Row) (count int, isBlock bool) {
	first := rows[0].Time
	before := func(end api.Time) int { return sort.Search(len(rows), func(i int) bool { return rows[i].Time >= end }) }
	switch {
	case first >= z.to:
		return len(rows), false
	case first < z.from:
		return before(z.from), false
	}
	count = before(min(z.to, first/blockMillis*blockMillis+blockMillis))
	return count, fewestInBlock <= count && count <= mostInBlock
}

// addSharing is addRows for an answer that is being compressed. It leaves the last row in the piece, so that its comma can still be dropped.
func (p *pieces) addSharing(rows []excerpt.Row, w *rowWords, places *[256]excerpt.KMText) {
	for len(rows) > 0 && p.err == nil {
		count, isBlock := p.zipper.cut(rows)
		if isBlock && count == len(rows) {
			count--
		}
		if isBlock {
			p.addBlock(rows[:count], w, places)
		} else {
			p.addRows(rows[:count], w, places)
		}
		rows = rows[count:]
	}
}

func (p *pieces) addBlock(rows []excerpt.Row, w *rowWords, places *[256]excerpt.KMText) {
	z := p.zipper
	z.key = appendKey(z.key[:0], w, rows)
	block, found, wanted := z.blocks.find(z.key)
	if !found && !wanted {
		p.addRows(rows, w, places)
		return
	}
	z.out, p.buf = z.stream.Append(z.out, p.buf, deflate.AppendText), p.buf[:0]
	if !found {
		p.buf, _ = w.appendHour(p.buf, rows, places) // no block spans two hours
		block = deflate.SegmentOf(z.block, p.buf, deflate.AppendText)
		z.blocks.keep(z.key, block)
		z.block, p.buf = block.Blocks, p.buf[:0]
	}
	z.out = z.stream.AppendSegment(z.out, block)
	p.err = z.pass()
}
