package routing

import (
	"hash/crc32"
	"slices"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Parcel is an encoded report or a pack on its way, with what relays need to route it.
type Parcel struct {
	// Holder picks the destination from Plan.Holders of the report's
	// subregion: 0 is the primary.
	Holder uint8
	// Lane, from 1 to Lanes, asks for relays of that lane, so that copies in
	// different lanes share none. 0 takes any relay.
	Lane uint8
	// Missed says that the parcel has had its one step that gains no ground,
	// round a void or a failed link to the destination.
	Missed  bool
	Encoded []byte
}

// Lanes is the number of classes that relays fall into.
const Lanes = 3

const (
	parcelSplit  = 1 << 5
	parcelMissed = 1 << 4

	wholeHeader    = 1
	fragmentHeader = 3 // then a serial number, and index and count in four bits each
	fragmentSize   = transceiver.MaxPayload - fragmentHeader
)

// Frames returns the payloads that carry the parcel over one hop. A sender
// gives each parcel a new serial number, which keeps their fragments apart.
func (p Parcel) Frames(serial uint8) [][]byte {
	lead := KindReport.lead() | flag(parcelMissed, p.Missed) | p.Lane&3<<2 | p.Holder&3
	if len(p.Encoded) <= transceiver.MaxPayload-wholeHeader {
		return [][]byte{slices.Concat([]byte{lead}, p.Encoded)}
	}
	count := (len(p.Encoded) + fragmentSize - 1) / fragmentSize
	frames := make([][]byte, 0, count)
	for part := range slices.Chunk(p.Encoded, fragmentSize) {
		frames = append(frames, slices.Concat([]byte{lead | parcelSplit, serial, byte(len(frames)<<4 | count)}, part))
	}
	return frames
}

// Room returns how many bytes fit in the frames that a parcel of so many takes.
func Room(size int) int {
	if size <= transceiver.MaxPayload-wholeHeader {
		return transceiver.MaxPayload - wholeHeader
	}
	return min(report.MaxSize, (size+fragmentSize-1)/fragmentSize*fragmentSize)
}

// ReportStart returns the start of the encoded report, enough for
// report.ParseHeader, if the payload is a whole parcel or its first fragment.
func ReportStart(payload []byte) ([]byte, bool) {
	switch {
	case KindOf(payload) != KindReport:
		return nil, false
	case payload[0]&parcelSplit == 0:
		return payload[wholeHeader:], true
	case len(payload) > fragmentHeader && payload[2]>>4 == 0:
		return payload[fragmentHeader:], true
	}
	return nil, false
}

// Identify names the sending that a whole parcel or first fragment belongs
// to, alike on every hop. A report that loses this frame is lost.
func Identify(payload []byte) (origin roster.SensorID, sending uint32, ok bool) {
	start, ok := ReportStart(payload)
	if !ok {
		return 0, 0, false
	}
	origin, ok = report.SenderOf(start)
	return origin, crc32.ChecksumIEEE(start), ok
}

// Assembler puts parcels together again after each hop. Its zero value is
// ready for use, and its memory is bounded.
type Assembler struct{ partials []partial }

// partial is the fragments so far from one sender, which sends them in order.
type partial struct {
	from    transceiver.Addr
	serial  uint8
	next    uint8
	began   roster.Time
	encoded []byte
}

const (
	maxPartials = 32
	partialLife = 2 * time.Second
)

// Add takes a frame, and returns the parcel that it completes, if any.
// Encoded may share the frame's memory.
func (a *Assembler) Add(now roster.Time, f transceiver.Frame) (Parcel, bool) {
	in := f.Payload
	if KindOf(in) != KindReport {
		return Parcel{}, false
	}
	p := Parcel{Holder: in[0] & 3, Lane: in[0] >> 2 & 3, Missed: in[0]&parcelMissed != 0}
	if in[0]&parcelSplit == 0 {
		p.Encoded = in[wholeHeader:]
	} else if len(in) > fragmentHeader {
		p.Encoded = a.join(now, f.From, in)
	}
	return p, len(p.Encoded) > 0
}

func (a *Assembler) join(now roster.Time, from transceiver.Addr, in []byte) []byte {
	serial, index, count, part := in[1], in[2]>>4, in[2]&15, in[fragmentHeader:]
	a.partials = slices.DeleteFunc(a.partials, func(p partial) bool {
		return now.Sub(p.began) > partialLife || index == 0 && p.from == from
	})
	if index == 0 {
		if len(a.partials) == maxPartials {
			a.partials = slices.Delete(a.partials, 0, 1)
		}
		a.partials = append(a.partials, partial{from: from, serial: serial, began: now, encoded: make([]byte, 0, 2*fragmentSize)})
	}
	i := slices.IndexFunc(a.partials, func(p partial) bool { return p.from == from && p.serial == serial && p.next == index })
	if i < 0 || len(a.partials[i].encoded)+len(part) > report.MaxSize {
		return nil
	}
	p := &a.partials[i]
	p.encoded = append(p.encoded, part...)
	p.next++
	if p.next != count {
		return nil
	}
	encoded := p.encoded
	a.partials = slices.Delete(a.partials, i, i+1)
	return encoded
}
