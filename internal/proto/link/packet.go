package link

import (
	"encoding/binary"
	"time"
)

// A packet is a byte of flags, and then the parts that they name:
//
//	flagAck       2 bytes: the first number not received; 1 byte: the wait, in waitUnits;
//	              2 bytes: the arrival, in ms; a varint: bit i is set if the number i after that has been received
//	flagNumbered  2 bytes: its number; a varint: the length of its chunks; the chunks
//	              the rest, if any, is a sign of life
//
// flagRepeat marks a packet that has gone before, and flagAckOfRepeat an ack whose highest number first came so.
// flagHurry asks for the ack at once, since more is waiting to be sent.
// A chunk is a stream, its place in that stream modulo 256, a varint length, and that many bytes.
const (
	flagAck = 1 << iota
	flagNumbered
	flagRepeat
	flagAckOfRepeat
	flagHurry

	waitUnit = 2 * time.Millisecond
	maxWait  = 255 * waitUnit
	// maxSign is the room that the longest header leaves for chunks and a sign of life.
	maxSign     = MaxPacket - 1 - (5 + binary.MaxVarintLen64) - 4
	chunkHeader = 4
)

type packet struct {
	acks, numbered, repeat, hurry bool
	ack                           ack
	number                        uint16
	chunks, sign                  []byte
}

// ack says which numbered packets have come.
type ack struct {
	next   uint16
	beyond uint64
	// The highest of them came wait ago, at arrival on the receiver's clock.
	wait    time.Duration
	arrival uint16
	// ofRepeat says that its first sending was not the one that came.
	ofRepeat bool
}

func (p *packet) appendTo(b []byte) []byte {
	flags := len(b)
	b = append(b, 0)
	if p.repeat {
		b[flags] |= flagRepeat
	}
	if p.hurry {
		b[flags] |= flagHurry
	}
	if p.ack.ofRepeat {
		b[flags] |= flagAckOfRepeat
	}
	if p.acks {
		b[flags] |= flagAck
		b = append(binary.BigEndian.AppendUint16(b, p.ack.next), byte(min(p.ack.wait, maxWait)/waitUnit))
		b = binary.AppendUvarint(binary.BigEndian.AppendUint16(b, p.ack.arrival), p.ack.beyond)
	}
	if p.numbered {
		b[flags] |= flagNumbered
		b = appendSized(binary.BigEndian.AppendUint16(b, p.number), p.chunks)
	}
	return append(b, p.sign...)
}

// parse reads an untrusted packet. What it returns points into it.
func parse(b []byte) (p packet, ok bool) {
	if len(b) == 0 {
		return p, false
	}
	flags, b := b[0], b[1:]
	p.acks, p.numbered, p.repeat = flags&flagAck != 0, flags&flagNumbered != 0, flags&flagRepeat != 0
	p.hurry = flags&flagHurry != 0
	if p.acks {
		if len(b) < 5 {
			return p, false
		}
		beyond, size := binary.Uvarint(b[5:])
		if size <= 0 {
			return p, false
		}
		p.ack, b = ack{binary.BigEndian.Uint16(b), beyond, time.Duration(b[2]) * waitUnit, binary.BigEndian.Uint16(b[3:]), flags&flagAckOfRepeat != 0}, b[5+size:]
	}
	if p.numbered {
		if len(b) < 2 {
			return p, false
		}
		p.number = binary.BigEndian.Uint16(b)
		if p.chunks, b, ok = cutSized(b[2:]); !ok {
			return p, false
		}
	}
	if len(b) > 0 {
		p.sign = b
	}
	return p, true
}

func appendSized(b, part []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(part))), part...)
}

// cutSized undoes appendSized, if all of the part is there.
func cutSized(b []byte) (part, rest []byte, ok bool) {
	length, size := binary.Uvarint(b)
	if size <= 0 || length > uint64(len(b)-size) {
		return nil, b, false
	}
	return b[size:][:length], b[size:][length:], true
}
