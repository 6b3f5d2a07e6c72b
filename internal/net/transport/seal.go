package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
)

// A session's keys and its id come from its handshake, and end with it. A datagram is:
//
//	4 bytes  the session's id, only from the storage node
//	4 bytes  its number, from 1, and in the top bit flagNewAddress
//	         the packet under AES-GCM, with those four bytes as the nonce, and a tag of 16 bytes
//
// With the flag, the packet has an addressToken before it.
//
// Invariants:
//   - No nonce is used twice with one key: each direction has its own key, and a sealer stops at maxNumber.
//   - No datagram is delivered twice: a number that has been seen, or is too old to tell, is dropped.
const (
	// MaxPacket bounds a packet. Sealed, and with IPv6's headers, it fits in 1,280 bytes.
	MaxPacket = 1200

	idSize, numberSize, tagSize, keySize = 4, 4, 16, 16

	// maxSealed is of a datagram with a token. Only an empty one has an id too.
	maxSealed = numberSize + tokenSize + MaxPacket + tagSize
	// maxNumber is what RFC 9001 allows one key, for packets of this size.
	maxNumber = 1 << 28
	// flagNewAddress tells a node that its address has changed, which it cannot see behind NAT. The node echoes the token with it.
	flagNewAddress = 1 << 31
)

type sessionID [idSize]byte

// sealer and opener each serve one goroutine at a time.
type sealer struct {
	aead cipher.AEAD
	// datagram is the last that was sealed. Its first prefix bytes never change.
	datagram []byte
	prefix   int
	number   uint32
	nonce    [12]byte
}

type opener struct {
	aead  cipher.AEAD
	seen  window
	nonce [12]byte
}

func deriveKeys(secured *tls.Conn, caller bool) (id sessionID, s sealer, o opener, err error) {
	state := secured.ConnectionState()
	secret, err := state.ExportKeyingMaterial("EXPORTER-levee-session", nil, 2*keySize+idSize)
	if err != nil {
		return id, s, o, err
	}
	up, down, id := gcm(secret[:keySize]), gcm(secret[keySize:2*keySize]), sessionID(secret[2*keySize:])
	if caller {
		return id, sealer{aead: up, datagram: append([]byte{}, id[:]...), prefix: idSize}, opener{aead: down}, nil
	}
	return id, sealer{aead: down}, opener{aead: up}, nil
}

func gcm(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key) // neither fails with a key of this size
	aead, _ := cipher.NewGCM(block)
	return aead
}

// seal returns a datagram that is valid until the next call, unless the key is used up.
func (s *sealer) seal(packet []byte, flags uint32) (datagram []byte, ok bool) {
	if s.number == maxNumber {
		return nil, false
	}
	s.number++
	binary.BigEndian.PutUint32(s.nonce[:], s.number|flags)
	s.datagram = s.aead.Seal(append(s.datagram[:s.prefix], s.nonce[:numberSize]...), s.nonce[:], packet, nil)
	return s.datagram, true
}

type opened struct {
	packet []byte
	// newest says that no datagram with a higher number has come.
	newest bool
	// token is nil without flagNewAddress.
	token *addressToken
}

// open decrypts a datagram, less any id, in place, if it is authentic and has not come before.
func (o *opener) open(datagram []byte) (_ opened, ok bool) {
	if len(datagram) < numberSize {
		return opened{}, false
	}
	copy(o.nonce[:numberSize], datagram)
	header, sealed := binary.BigEndian.Uint32(datagram), datagram[numberSize:]
	number := header &^ flagNewAddress
	packet, err := o.aead.Open(sealed[:0], o.nonce[:], sealed, nil)
	if err != nil || !o.seen.add(number) {
		return opened{}, false
	}
	if header == number {
		return opened{packet: packet, newest: number == o.seen.newest}, true
	}
	if len(packet) < tokenSize {
		return opened{}, false
	}
	return opened{packet[tokenSize:], number == o.seen.newest, new(addressToken(packet))}, true
}

// windowWords allows for the jitter of a link that carries thousands of small packets a second.
const windowWords = 16

// window remembers which of the last thousand or so numbers have come, so that none is replayed.
type window struct {
	newest uint32
	// Number n has bit n%64 of word n/64, in a ring.
	words [windowWords]uint64
}

// add reports whether the number is new, and not too old to tell.
func (w *window) add(number uint32) bool {
	word, last := number/64, w.newest/64
	if word+windowWords <= last {
		return false
	}
	for passed := last + 1; passed <= min(word, last+windowWords); passed++ {
		w.words[passed%windowWords] = 0
	}
	w.newest = max(w.newest, number)
	bits, bit := &w.words[word%windowWords], uint64(1)<<(number%64)
	fresh := *bits&bit == 0
	*bits |= bit
	return fresh
}
