package httpapi

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/export"
)

// A shard's parts travel packed. They are charged to the client for what they will unpack to, and only then unpacked, one shard's at a time.

const (
	// takesPacked is a parameter of calls to another shard. A process of 0.5.0 neither sends nor heeds it, and its parts travel as Arrow.
	takesPacked = "packed"
	packedType  = "application/vnd.levee.packed"
	// A packed gap has about packedGap bytes, and a row packedRow. Unpacked, neither takes much over packedGrowth times as many.
	packedGap, packedRow, packedGrowth = 24, 12, 8
	// Sheets are copied, and stay packed.
	sheetGrowth = 2
)

// parts is one shard's share of an answer. At most one of the first three is set.
type parts struct {
	// answer was made by this process.
	answer *api.Answer
	packed []byte
	arrow  *client.Reply
	// giveBack is set by charge.
	giveBack func()
}

func partsIn(reply *client.Reply) parts {
	if reply.Header.Get("Content-Type") == packedType {
		return parts{packed: reply.Body}
	}
	return parts{arrow: reply}
}

// charge lets go of the parts if it fails.
func (p *parts) charge(c *call) (err error) {
	bytes := len(p.packed)
	if p.arrow != nil {
		bytes = len(p.arrow.Body)
	}
	growth := packedGrowth
	if c.getsSheets {
		growth = sheetGrowth
	}
	if p.giveBack, err = c.permit.Borrow(int64(growth * bytes)); err != nil {
		*p = parts{}
	}
	return err
}

// release ends the charge, if there is one.
func (p *parts) release() {
	if p.giveBack != nil {
		p.giveBack()
	}
}

func (p *parts) unpack(q *query.Query) (*api.Answer, error) {
	if p.answer != nil {
		return p.answer, nil
	}
	a := emptyAnswer(q)
	if p.arrow != nil {
		return a, p.arrow.Answer(a)
	}
	return a, export.ReadPacked(p.packed, a)
}

// pack recycles the answer.
func pack(a *api.Answer) []byte {
	defer recycle(a)
	room := takeBuffer(export.Piece + packedRow*len(a.Readings) + packedGap*len(a.Gaps))
	defer returnBuffer(room)
	return slices.Clone(export.AppendPacked(*room, a))
}

// writeParts makes the reply in one piece: one that waited for a core halfway could be cut off, and load would then make its parts unavailable.
func (c *call) writeParts(a *api.Answer) error {
	if !c.URL.Query().Has(takesPacked) {
		return c.writeArrow(a)
	}
	body := pack(a)
	if err := c.permit.Hold(int64(cap(body))); err != nil {
		return err
	}
	c.gzip = nil // it is too dense to gain much
	return c.writeWhole(c.shareStatus(), packedType, body)
}

// writeArrow is in one piece too.
func (c *call) writeArrow(a *api.Answer) error {
	arrow := export.SharingFormats["arrow"]
	body, err := arrow.Append(make([]byte, 0, arrow.Size(a, nil)), a, nil, nil)
	if recycle(a); err != nil {
		return err
	}
	if err := c.permit.Hold(int64(cap(body))); err != nil {
		return err
	}
	return c.writeWhole(c.shareStatus(), export.ContentTypes["arrow"], body)
}
