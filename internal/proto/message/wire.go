package message

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Under load nearly every frame is a Probe, a Status, a Push or a Stored, and a backhaul is paid
// for by the byte. So those, and what carries them, skip CBOR. Each is a lead byte,
// which no CBOR map begins with and which holds its flags, and then:
//
//	Probe   serial (4 bytes), version (4), and the time in ms as a varint, unless it is 0
//	Status  serial, version, the time; the incarnation and chain (8 each) if whole; the trip in µs if
//	        relayed; and the holdings in CBOR, unless there are none
//	Push    the key under which the sender has checked it (8), and the signed batch
//	Stored  the subregion and the peer as varints; the head's chain (8), number as a varint, and hash; and the shares
//	Relay   the node as a varint, and the frame of the message
//	Asks    for each: the node as a varint, the length of its Probe's frame (4), and that frame
//	Replies the same, with a Status
const (
	leadProbe   = 0x00
	flagLazy    = 0x01
	flagStandby = 0x02
	flagHurried = 0x04

	leadStatus  = 0x10
	maskTrouble = 0x03
	flagWhole   = 0x04
	flagTrip    = 0x08

	leadRelay   = 0x20
	leadAsks    = 0x21
	leadReplies = 0x22
	maskLead    = 0xf0

	leadPush   = 0x30
	leadStored = 0x40
	flagOffice = 0x01

	// Any other frame is a CBOR map of one pair, or of none. Receivers check a message by its kind
	// and then act on it, so one of two kinds could pass the checks as one and be acted on as the other.
	leadNoField  = 0xa0
	leadOneField = 0xa1
)

var (
	errShort = errors.New("the frame is cut short")
	errKinds = errors.New("the frame is not one message of one kind")
)

// Encode returns a message's frame.
func Encode(m *Message) []byte { return Append(nil, m) }

// Append adds a message's frame to a buffer.
func Append(frame []byte, m *Message) []byte {
	const usualSize = 32
	switch {
	case m.Probe != nil:
		return m.Probe.appendFrame(slices.Grow(frame, usualSize))
	case m.Status != nil:
		return m.Status.appendFrame(slices.Grow(frame, usualSize))
	case m.Push != nil:
		frame = append(slices.Grow(frame, usualSize+len(m.Push.Signed)), leadPush)
		return append(binary.BigEndian.AppendUint64(frame, uint64(m.Push.CheckedUnder())), m.Push.Signed...)
	case m.Stored != nil:
		return m.Stored.appendFrame(slices.Grow(frame, 2*usualSize+keys.TagSize*len(m.Stored.Shares)))
	case m.Relay != nil:
		return Append(binary.AppendVarint(append(slices.Grow(frame, usualSize), leadRelay), int64(m.Relay.Node)), m.Relay.Message)
	case m.Asks != nil:
		frame = append(slices.Grow(frame, usualSize*len(m.Asks)), leadAsks)
		for i := range m.Asks {
			frame = appendEntry(frame, m.Asks[i].Node, m.Asks[i].appendFrame)
		}
		return frame
	case m.Replies != nil:
		frame = append(slices.Grow(frame, usualSize*len(m.Replies)), leadReplies)
		for i := range m.Replies {
			frame = appendEntry(frame, m.Replies[i].Node, m.Replies[i].appendFrame)
		}
		return frame
	case len(frame) == 0:
		return codec.Encode(m)
	}
	return append(frame, codec.Encode(m)...)
}

func appendEntry(frame []byte, node int, appendInner func([]byte) []byte) []byte {
	frame = append(binary.AppendVarint(frame, int64(node)), 0, 0, 0, 0)
	start := len(frame)
	frame = appendInner(frame)
	binary.BigEndian.PutUint32(frame[start-4:], uint32(len(frame)-start))
	return frame
}

func flag(bit byte, set bool) byte {
	if set {
		return bit
	}
	return 0
}

func appendHeader(frame []byte, lead byte, serial, version uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(append(frame, lead), serial), version)
}

func appendTime(frame []byte, t roster.Time) []byte {
	return binary.AppendVarint(frame, int64(t)/int64(time.Millisecond))
}

func (p *Probe) appendFrame(frame []byte) []byte {
	frame = appendHeader(frame, leadProbe|flag(flagLazy, p.Lazy)|flag(flagStandby, p.Standby)|flag(flagHurried, p.Hurried), p.Serial, p.Version)
	if p.Now != 0 {
		frame = appendTime(frame, p.Now)
	}
	return frame
}

func (s *Status) appendFrame(frame []byte) []byte {
	lead := leadStatus | byte(s.Trouble)&maskTrouble | flag(flagWhole, s.Whole) | flag(flagTrip, s.Trip != 0)
	frame = appendTime(appendHeader(frame, lead, s.Serial, s.Version), s.Now)
	if s.Whole {
		frame = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(frame, uint64(s.Incarnation)), uint64(s.Chain))
	}
	if s.Trip != 0 {
		frame = binary.AppendVarint(frame, s.Trip.Microseconds())
	}
	if s.Holdings != nil {
		frame = append(frame, codec.Encode(s.Holdings)...)
	}
	return frame
}

func (s *Stored) appendFrame(frame []byte) []byte {
	frame = append(frame, leadStored|flag(flagOffice, s.Log.Office))
	frame = binary.AppendVarint(binary.AppendVarint(frame, int64(s.Log.Subregion)), int64(s.Peer))
	frame = binary.AppendVarint(binary.BigEndian.AppendUint64(frame, uint64(s.Head.Incarnation)), int64(s.Head.Seq))
	frame = append(frame, s.Head.Hash[:]...)
	for _, share := range s.Shares {
		frame = binary.BigEndian.AppendUint64(frame, uint64(share))
	}
	return frame
}

// reader takes fields off the front of a frame. After an error it gives zeros.
type reader struct {
	rest []byte
	err  error
	// trusted is set if a control process has sent the frame.
	trusted bool
}

func (r *reader) bytes(size int) (taken []byte) {
	if len(r.rest) < size {
		r.rest, r.err = nil, errShort
		return nil
	}
	taken, r.rest = r.rest[:size], r.rest[size:]
	return taken
}

func (r *reader) word(size int) (w uint64) {
	for _, b := range r.bytes(size) {
		w = w<<8 | uint64(b)
	}
	return w
}

func (r *reader) varint() int64 {
	v, size := binary.Varint(r.rest)
	if size <= 0 {
		r.rest, r.err = nil, errShort
		return 0
	}
	r.rest = r.rest[size:]
	return v
}

func (r *reader) time() roster.Time { return roster.Time(r.varint() * int64(time.Millisecond)) }

func (r *reader) probe(lead byte) Probe {
	p := Probe{Serial: uint32(r.word(4)), Version: uint32(r.word(4)), Lazy: lead&flagLazy != 0,
		Standby: lead&flagStandby != 0, Hurried: lead&flagHurried != 0}
	if len(r.rest) > 0 {
		p.Now = r.time()
	}
	return p
}

func (r *reader) status(lead byte) Status {
	s := Status{Serial: uint32(r.word(4)), Version: uint32(r.word(4)), Now: r.time(), Whole: lead&flagWhole != 0, Trouble: Trouble(lead & maskTrouble)}
	if s.Whole {
		s.Incarnation, s.Chain = signedlog.Incarnation(r.word(8)), signedlog.Incarnation(r.word(8))
	}
	if lead&flagTrip != 0 {
		s.Trip = time.Duration(r.varint()) * time.Microsecond
	}
	if len(r.rest) > 0 {
		var holdings []Holding // so that s stays off the heap
		r.err = codec.Decode(r.rest, &holdings)
		s.Holdings = holdings
	}
	return s
}

func (r *reader) push() (b *signedlog.Batch) {
	key := signedlog.KeyMark(r.word(8))
	if b, r.err = signedlog.ParseBatch(slices.Clone(r.rest)); r.err == nil && r.trusted {
		b.TakeWord(key)
	}
	return b
}

func (r *reader) stored(lead byte) *Stored {
	s := &Stored{Log: signedlog.Log{Subregion: int(r.varint()), Office: lead&flagOffice != 0}, Peer: int(r.varint())}
	s.Head.Incarnation, s.Head.Seq = signedlog.Incarnation(r.word(8)), uint64(r.varint())
	copy(s.Head.Hash[:], r.bytes(len(s.Head.Hash)))
	for s.Shares = slices.Grow(s.Shares, len(r.rest)/keys.TagSize); len(r.rest) > 0; {
		s.Shares = append(s.Shares, keys.Tag(r.word(keys.TagSize)))
	}
	return s
}

func (r *reader) relay() (relay *Relay) {
	relay = &Relay{Node: int(r.varint())}
	if len(r.rest) > 0 && r.rest[0] == leadRelay {
		r.err = errKinds
	} else {
		relay.Message, r.err = decode(r.rest, r.trusted)
	}
	return relay
}

// entries reads one or more, whose frames must be of one kind. It calls read with r cut to each frame, after its lead.
func entries[T any](r *reader, kind byte, read func(node int, lead byte) T) []T {
	const leastSize, usualMost = 14, 256
	all := make([]T, 0, min(len(r.rest)/leastSize, usualMost))
	for r.err == nil && (len(all) == 0 || len(r.rest) > 0) {
		switch node, size := r.varint(), r.word(4); {
		case size == 0 || size > uint64(len(r.rest)):
			r.err = errShort
		case r.rest[0]&maskLead != kind:
			r.err = errKinds
		default:
			lead, after := r.rest[0], r.rest[size:]
			r.rest = r.rest[1:size]
			all = append(all, read(int(node), lead))
			r.rest = after
		}
	}
	return all
}

// Decoder is DecodeFrom for a receiver that is done with each probe before it decodes the next. A probe then takes no new memory.
type Decoder struct {
	probe   Probe
	message Message
}

// DecodeFrom reads an untrusted frame from a process of some role.
func (d *Decoder) DecodeFrom(sender Role, frame []byte) (*Message, error) {
	if sender != Control || len(frame) == 0 || frame[0]&maskLead != leadProbe {
		return DecodeFrom(sender, frame)
	}
	r := reader{rest: frame[1:]}
	d.probe, d.message.Probe = r.probe(frame[0]), &d.probe
	return &d.message, r.err
}

// Decode reads an untrusted frame.
func Decode(frame []byte) (*Message, error) { return decode(frame, false) }

func decode(frame []byte, trusted bool) (*Message, error) {
	if len(frame) == 0 {
		return nil, errShort
	}
	m, r := new(Message), reader{rest: frame[1:], trusted: trusted}
	switch lead := frame[0]; {
	case lead&maskLead == leadProbe:
		m.Probe = new(r.probe(lead))
	case lead&maskLead == leadStatus:
		m.Status = new(r.status(lead))
	case lead == leadPush:
		m.Push = r.push()
	case lead&maskLead == leadStored:
		m.Stored = r.stored(lead)
	case lead == leadRelay:
		m.Relay = r.relay()
	case lead == leadAsks:
		m.Asks = entries(&r, leadProbe, func(node int, lead byte) Ask { return Ask{node, r.probe(lead)} })
	case lead == leadReplies:
		m.Replies = entries(&r, leadStatus, func(node int, lead byte) Reply { return Reply{node, r.status(lead)} })
	case lead == leadOneField || lead == leadNoField:
		r.err = codec.Decode(frame, m)
	default:
		r.err = errKinds
	}
	if r.err != nil {
		return nil, r.err
	}
	return m, nil
}
