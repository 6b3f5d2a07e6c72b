package radiohost

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"time"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/radiosim"
)

// kind says what a record means. Each uses only the fields named here.
type kind uint8

const (
	// From a host of stations to its radio.
	attach   kind = iota + 1 // station; number is its medium.Cut. Again only changes the cut.
	transmit                 // station, frame, at
	lagged                   // number events were handled at nanoseconds late

	// From a radio to a host of stations. For a gateway, at is how long the record has been held.
	hear // hearers, frame, at
	sent // station, frame, at; number is a byte for Used, its airtime in microseconds, and a bit for acknowledged
	flat // station, whose battery has run out

	// From a radio to its neighbour.
	emission // station, frame, at; number holds the rest of a medium.Emission
	publish  // station; number is its medium.Cut

	// From a Client, and the reply, whose payload is CBOR.
	askFigures
	askMap // number is the subregion
	reply
	askDone // the reply says only that the records before it were carried out

	// About a spare's station: see spares.go.
	shelved  // from the host that would run it
	enrolled // from a Client to the radio, and from there to that host

	// From a host of sensors to its radio.
	flashed // station, whose flash has worked for number microseconds
	// From a radio to a host of sensors: see overload.go.
	overloaded
)

// An emission's number has these flags, then a byte for the channel, and then
// the signal's length in microseconds.
const (
	delivered = 1 << iota
	answered
)

func emissionRecord(now roster.Time, e radiosim.Emission) *record {
	number := bit(delivered, e.Delivered) | bit(answered, e.Answered) | uint32(e.Channel)<<8 | uint32(e.Signal.Microseconds())<<16
	return &record{kind: emission, station: e.Sender, frame: e.Frame, at: now, number: number}
}

func (r *record) emission() radiosim.Emission {
	return radiosim.Emission{
		Sender: r.station, Frame: r.frame, Delivered: r.number&delivered != 0, Answered: r.number&answered != 0,
		Channel: uint8(r.number >> 8), Signal: time.Duration(r.number>>16) * time.Microsecond,
	}
}

// record is the one layout of everything on a radio's connections. Many go in
// a packet, so that a system call carries a whole tick's traffic.
type record struct {
	kind    kind
	station transceiver.Addr
	number  uint32
	at      roster.Time
	frame   transceiver.Frame
	// hearers is four bytes for each.
	hearers []byte
}

const (
	recordHeader = 1 + 4 + 4 + 8 + 4 + 4 + 4 + 4
	packetHeader = 4
	// brief, beside the kind in a record's first byte, is transceiver.Frame.Brief.
	brief = 1 << 7
	// fullPacket is the size at which a packet leaves without waiting for the tick.
	fullPacket = 15 << 10
)

var (
	order        = binary.LittleEndian
	errMalformed = errors.New("malformed radio packet")
)

// outbox gathers the records for one connection.
type outbox struct {
	// conn is nil while there is none, and records are then dropped.
	conn   net.Conn
	packet []byte
	// last is where the last record begins.
	last int
}

func (o *outbox) add(r *record) {
	if o.conn == nil {
		return
	}
	if len(o.packet) > fullPacket {
		o.flush()
	}
	b := o.packet
	if len(b) == 0 {
		b = append(b, make([]byte, packetHeader)...)
	}
	o.last = len(b)
	b = order.AppendUint32(append(b, byte(r.kind)|byte(bit(brief, r.frame.Brief))), uint32(r.station))
	b = order.AppendUint64(order.AppendUint32(b, r.number), uint64(r.at))
	b = order.AppendUint32(order.AppendUint32(b, uint32(r.frame.From)), uint32(r.frame.To))
	b = order.AppendUint32(order.AppendUint32(b, uint32(len(r.frame.Payload))), uint32(len(r.hearers)))
	o.packet = append(append(b, r.frame.Payload...), r.hearers...)
}

// addHearer extends the last record, which must still be waiting.
func (o *outbox) addHearer(addr transceiver.Addr) {
	o.packet = order.AppendUint32(o.packet, uint32(addr))
	size := o.packet[o.last+recordHeader-4:]
	order.PutUint32(size, order.Uint32(size)+4)
}

// flush sends what waits. If that fails it closes the connection, so its reader cleans up.
func (o *outbox) flush() {
	if len(o.packet) > 0 && o.conn != nil {
		binary.BigEndian.PutUint32(o.packet, uint32(len(o.packet)-packetHeader))
		if _, err := o.conn.Write(o.packet); err != nil {
			_ = o.conn.Close()
		}
	}
	o.packet = o.packet[:0]
}

// decode visits a packet's records. A payload may be kept, hearers may not.
func decode(packet []byte, visit func(*record) error) error {
	var r record
	for len(packet) > 0 {
		if len(packet) < recordHeader {
			return errMalformed
		}
		h, body := packet[:recordHeader], packet[recordHeader:]
		payload, hearers := int64(order.Uint32(h[25:])), int64(order.Uint32(h[29:]))
		if payload+hearers > int64(len(body)) || hearers%4 != 0 || payload > transceiver.MaxPayload && kind(h[0]) != reply {
			return errMalformed
		}
		r = record{
			kind: kind(h[0] &^ brief), station: transceiver.Addr(order.Uint32(h[1:])), number: order.Uint32(h[5:]), at: roster.Time(order.Uint64(h[9:])),
			frame:   transceiver.Frame{From: transceiver.Addr(order.Uint32(h[17:])), To: transceiver.Addr(order.Uint32(h[21:])), Payload: bytes.Clone(body[:payload]), Brief: h[0]&brief != 0},
			hearers: body[payload : payload+hearers],
		}
		if err := visit(&r); err != nil {
			return err
		}
		packet = body[payload+hearers:]
	}
	return nil
}

// receive handles a connection's packets until it fails or handle does.
func receive(conn net.Conn, handle func(packet []byte) error) error {
	var refused error
	err := transport.ReadFrames(conn, func(packet []byte) {
		if refused == nil {
			refused = handle(packet)
			if refused != nil {
				_ = conn.Close()
			}
		}
	})
	if refused != nil {
		return refused
	}
	return err
}
