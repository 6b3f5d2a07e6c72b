package peer

import (
	"encoding/binary"

	"example.com/levee/internal/archive"
	"example.com/levee/internal/codec"
	"example.com/levee/internal/network"
)

// Under load nearly every frame is a Probe or a Status without holdings, and
// the storage node that wakes for one has cold caches. Those two skip CBOR's
// reflection: they are a lead byte, which no CBOR map begins with, and a few words.
const (
	leadProbe  = 1
	leadStatus = 2
	probeSize  = 1 + 4*8
	statusSize = 1 + 5*8
)

// Encode returns a message's frame.
func Encode(m *Message) []byte {
	if p := m.Probe; p != nil {
		return short(leadProbe, p.Round, uint64(p.Incarnation), p.Version, uint64(p.Now))
	}
	if s := m.Status; s != nil && s.Holdings == nil {
		return short(leadStatus, s.Round, uint64(s.Incarnation), s.Version, uint64(s.Trouble), uint64(s.Now))
	}
	return codec.Encode(m)
}

func short(lead byte, words ...uint64) []byte {
	frame := append(make([]byte, 0, statusSize), lead)
	for _, w := range words {
		frame = binary.BigEndian.AppendUint64(frame, w)
	}
	return frame
}

// Decode reads an untrusted frame.
func Decode(frame []byte) (*Message, error) {
	m := new(Message)
	word := func(i int) uint64 { return binary.BigEndian.Uint64(frame[1+8*i:]) }
	switch {
	case len(frame) == probeSize && frame[0] == leadProbe:
		m.Probe = &Probe{Round: word(0), Incarnation: archive.Incarnation(word(1)), Version: word(2), Now: network.Time(word(3))}
	case len(frame) == statusSize && frame[0] == leadStatus:
		m.Status = &Status{Round: word(0), Incarnation: archive.Incarnation(word(1)), Version: word(2), Trouble: Trouble(word(3)), Now: network.Time(word(4))}
	default:
		if err := codec.Decode(frame, m); err != nil {
			return nil, err
		}
	}
	return m, nil
}
