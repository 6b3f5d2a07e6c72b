package flash

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// rekey is the latest generation that the sensor has seen of a storage node's key, and the page that says so.
// A later one is written to another page before that is erased, so one of them survives a power cut.
type rekey struct {
	node       uint16
	generation uint8
	at         Page
}

func (r rekey) encode() []byte {
	b := append(binary.BigEndian.AppendUint16([]byte{rekeyPage}, r.node), r.generation)
	return binary.BigEndian.AppendUint16(b, checksum(nil, b))
}

// Generation implements keys.Rekeys.
func (b *Backlog) Generation(node int) int {
	if i := b.rekeyOf(node); i >= 0 {
		return int(b.rekeys[i].generation)
	}
	return 0
}

// KeepGeneration implements keys.Rekeys. A full flash gives up readings for it, since a thief with the old key could take them all.
func (b *Backlog) KeepGeneration(node, generation int) {
	if generation <= b.Generation(node) || b.rekeyOf(node) < 0 && !b.makeRoom(true) {
		return
	}
	r := rekey{node: uint16(node), generation: uint8(generation)}
	r.at = b.chip.Begin(r.encode())
	b.takeRekey(r)
}

func (b *Backlog) rekeyOf(node int) int {
	return slices.IndexFunc(b.rekeys, func(r rekey) bool { return int(r.node) == node })
}

// foundRekey takes a page that the chip has at power-on, if it holds one.
func (b *Backlog) foundRekey(at Page, data *[PageData]byte) bool {
	r := rekey{binary.BigEndian.Uint16(data[1:]), data[3], at}
	intact := bytes.HasPrefix(data[:], r.encode())
	if intact {
		b.takeRekey(r)
	}
	return intact
}

// takeRekey keeps the later of two that are on the chip for one node.
func (b *Backlog) takeRekey(r rekey) {
	i := b.rekeyOf(int(r.node))
	if i < 0 {
		b.rekeys = append(b.rekeys, r)
		return
	}
	if r.generation > b.rekeys[i].generation {
		r, b.rekeys[i] = b.rekeys[i], r
	}
	b.chip.Erase(r.at)
}
