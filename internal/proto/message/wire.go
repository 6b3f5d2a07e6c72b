package message

import (
	"encoding/binary"
	"errors"
	"time"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Under load nearly every frame is a Probe or a Status. The storage node that
// wakes for one has cold caches, and its link may be narrow. So those two skip
// CBOR: they are a lead byte, which no CBOR map begins with, and some varints.
// A Probe's batch ids follow as they are, and a Status's holdings in CBOR.
const (
	leadProbe  = 3
	leadStatus = 4
)

// Any other frame is a CBOR map of one pair, or of none. Receivers check a message by its kind and
// then act on it, so one of two kinds could pass the checks as a Ping and be acted on as a Push.
const (
	leadNoField  = 0xa0
	leadOneField = 0xa1
)

var (
	errShort = errors.New("a probe or its reply is cut short")
	errKinds = errors.New("the frame is not one message of one kind")
)

// Encode returns a message's frame.
func Encode(m *Message) []byte {
	const usualSize = 48
	switch {
	case m.Probe != nil:
		return m.Probe.appendFrame(make([]byte, 0, usualSize))
	case m.Status != nil:
		return m.Status.AppendFrame(make([]byte, 0, usualSize))
	}
	return codec.Encode(m)
}

func (p *Probe) appendFrame(frame []byte) []byte {
	frame = appendWords(append(frame, leadProbe), p.Round, uint64(p.Incarnation), p.Version, uint64(p.Now), uint64(p.Trip), uint64(p.Late), uint64(p.Relay))
	for _, id := range p.Read {
		frame = append(frame, id[:]...)
	}
	return frame
}

// AppendFrame appends what Encode gives for the Status.
func (s *Status) AppendFrame(frame []byte) []byte {
	frame = appendWords(append(frame, leadStatus), s.Round, uint64(s.Incarnation), s.Version, s.Since, uint64(s.Trouble), uint64(s.Now))
	if s.Holdings != nil {
		frame = append(frame, codec.Encode(s.Holdings)...)
	}
	return frame
}

func appendWords(frame []byte, words ...uint64) []byte {
	for _, w := range words {
		frame = binary.AppendUvarint(frame, w)
	}
	return frame
}

// readWords fills words from the start of b, and returns the rest.
func readWords(b []byte, words []uint64) ([]byte, error) {
	for i := range words {
		w, size := binary.Uvarint(b)
		if size <= 0 {
			return nil, errShort
		}
		words[i], b = w, b[size:]
	}
	return b, nil
}

// DecodeProbe reads an untrusted frame, if it is a Probe. One from a LAN needs no allocation.
func DecodeProbe(frame []byte) (p Probe, ok bool) {
	if len(frame) == 0 || frame[0] != leadProbe {
		return p, false
	}
	var w [7]uint64
	frame, err := readWords(frame[1:], w[:])
	p = Probe{Round: w[0], Incarnation: signedlog.Incarnation(w[1]), Version: w[2], Now: roster.Time(w[3]), Trip: Trip(w[4]), Late: time.Duration(w[5]), Relay: Neighbours(w[6])}
	for ; len(frame) >= len(BatchID{}); frame = frame[len(BatchID{}):] {
		p.Read = append(p.Read, BatchID(frame))
	}
	return p, err == nil
}

// Decode reads an untrusted frame.
func Decode(frame []byte) (m *Message, err error) {
	m = new(Message)
	switch {
	case len(frame) > 0 && frame[0] == leadProbe:
		p, ok := DecodeProbe(frame)
		if !ok {
			return nil, errShort
		}
		m.Probe = &p
	case len(frame) > 0 && frame[0] == leadStatus:
		var w [6]uint64
		frame, err = readWords(frame[1:], w[:])
		m.Status = &Status{Round: w[0], Incarnation: signedlog.Incarnation(w[1]), Version: w[2], Since: w[3], Trouble: Trouble(w[4]), Now: roster.Time(w[5])}
		if len(frame) > 0 {
			err = codec.Decode(frame, &m.Status.Holdings)
		}
	case len(frame) > 0 && (frame[0] == leadOneField || frame[0] == leadNoField):
		err = codec.Decode(frame, m)
	default:
		err = errKinds
	}
	if err != nil {
		return nil, err
	}
	return m, nil
}
