package join

import (
	"encoding/binary"
	"errors"
	"math"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/roster"
)

// Recent rows travel as the ledger gives them, and go into the list from which the answer is written. None is made a
// Reading on the way. Their text would be eight times as long, and the shard would have to write it: see journal/fan-out.md.
//
// A run is its subregion (4 bytes), its number of rows (4) and its first row's time (8). Each row is then its time since that
// (4), its sensor (4), its value (2) and its position (1). A run of no rows ends them.
const runHeaderBytes, packedRowBytes = 16, 11

var errNotRuns = errors.New("the reply does not end in packed rows")

var order = binary.LittleEndian

func appendRuns(buf []byte, list *excerpt.List) []byte {
	for run := range list.Runs() {
		for rows := run.Rows; len(rows) > 0; {
			var packed int
			buf, packed = appendRun(buf, run.Subregion, rows)
			rows = rows[packed:]
		}
	}
	return append(buf, make([]byte, runHeaderBytes)...)
}

// appendRun packs the first row, and those after it whose times fit. It returns how many those are.
func appendRun(buf []byte, subregion int, rows []excerpt.Row) (_ []byte, packed int) {
	start, first := len(buf), rows[0].Time
	buf = append(buf, make([]byte, runHeaderBytes+packedRowBytes*len(rows))...)
	room := buf[start+runHeaderBytes:]
	for ; packed < len(rows) && uint64(rows[packed].Time-first) <= math.MaxUint32; packed++ {
		r, cell := &rows[packed], (*[packedRowBytes]byte)(room[packed*packedRowBytes:])
		order.PutUint32(cell[0:], uint32(r.Time-first))
		order.PutUint32(cell[4:], uint32(r.Sensor))
		order.PutUint16(cell[8:], uint16(r.Value))
		cell[10] = r.X
	}
	order.PutUint32(buf[start:], uint32(subregion))
	order.PutUint32(buf[start+4:], uint32(packed))
	order.PutUint64(buf[start+8:], uint64(first))
	return buf[:start+runHeaderBytes+packedRowBytes*packed], packed
}

// readRuns adds packed rows to a list.
func readRuns(packed []byte, list *excerpt.List, places *Places, plan *roster.Plan) error {
	for len(packed) >= runHeaderBytes {
		subregion, count, first := int(order.Uint32(packed)), int(order.Uint32(packed[4:])), api.Time(order.Uint64(packed[8:]))
		packed = packed[runHeaderBytes:]
		if count == 0 && len(packed) == 0 {
			return nil
		}
		if count == 0 || count > len(packed)/packedRowBytes || subregion >= plan.Subregions() {
			break
		}
		rows := list.Room(count)
		for i := range rows {
			cell := (*[packedRowBytes]byte)(packed[i*packedRowBytes:])
			rows[i] = excerpt.Row{Time: first + api.Time(order.Uint32(cell[0:])), Sensor: int32(order.Uint32(cell[4:])), Value: roster.Value(order.Uint16(cell[8:])), X: cell[10]}
		}
		list.Take(places.of(plan, subregion), count)
		packed = packed[count*packedRowBytes:]
	}
	return errNotRuns
}

// Places keeps what the rows of each subregion have in common, for all of a process's answers. It is safe for concurrent use.
type Places struct{ bySubregion sync.Map }

func (p *Places) of(plan *roster.Plan, subregion int) *excerpt.Places {
	known, found := p.bySubregion.Load(subregion)
	if !found {
		known, _ = p.bySubregion.LoadOrStore(subregion, excerpt.PlacesOf(plan, subregion))
	}
	return known.(*excerpt.Places)
}
