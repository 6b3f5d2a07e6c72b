package routing

import "errors"

// Kind is what a frame carries. It is the top two bits of the payload.
type Kind uint8

// The kinds of frame.
const (
	KindUnknown Kind = iota
	KindBeacon
	KindReport
	KindReceipts
	// KindWagon has 0 in those bits, and wagonLead in the next two.
	KindWagon
	// KindNotice is a step of the roster's growth, or a request for one. Its first byte is noticeLead.
	KindNotice
)

const noticeLead = 0x08

const kindShift, wagonLead, wagonMask = 6, 0x10, 0xf0

// ErrMalformed means that a payload is not a frame of the expected kind.
var ErrMalformed = errors.New("malformed frame")

// KindOf returns the kind of a frame's payload.
func KindOf(payload []byte) Kind {
	if len(payload) == 0 {
		return KindUnknown
	}
	if payload[0]&wagonMask == wagonLead {
		return KindWagon
	}
	if payload[0] == noticeLead {
		return KindNotice
	}
	return Kind(payload[0] >> kindShift)
}

func (k Kind) lead() byte { return byte(k) << kindShift }

func flag(bit byte, set bool) byte {
	if set {
		return bit
	}
	return 0
}

func appendUint24(b []byte, v uint32) []byte { return append(b, byte(v>>16), byte(v>>8), byte(v)) }

func uint24(b []byte) uint32 { return uint32(b[0])<<16 | uint32(b[1])<<8 | uint32(b[2]) }
