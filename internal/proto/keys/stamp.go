package keys

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"example.com/levee/internal/proto/roster"
)

// Stamp lets relays, which cannot check a tag, thin out forgeries. Its origin makes each bit under
// another key, and each relay can check one of them. So a forgery is halved at about every hop, and
// a captured sensor gives away only the bit that it checks. A stamp proves nothing to the control center.
type Stamp uint16

const (
	// StampSize is a Stamp's length in bytes.
	StampSize = 2
	stampBits = 8 * StampSize
)

// Stamped is the message under a stamp. It is one block, so AES by itself is a sound MAC for it.
type Stamped [aes.BlockSize]byte

// stampKeys returns the key from which a sensor derives any origin's key for its bit, and then its own for each bit.
func (a Authority) stampKeys(id roster.SensorID) []byte {
	all := make([]byte, aes.BlockSize, (1+stampBits)*aes.BlockSize)
	for bit := range stampBits {
		key := a.Secret.derive("stamps", bit)
		if bit == int(id%stampBits) {
			copy(all[:aes.BlockSize], key[:])
		}
		all = append(all, originKey(blockCipher(key[:]), id)...)
	}
	return all
}

func blockCipher(key []byte) cipher.Block {
	block, _ := aes.NewCipher(key[:aes.BlockSize]) // fails only for a key of another length
	return block
}

func originKey(ofBit cipher.Block, origin roster.SensorID) []byte {
	key := make([]byte, aes.BlockSize)
	binary.BigEndian.PutUint32(key, uint32(origin))
	ofBit.Encrypt(key, key)
	return key
}

func stampBit(key []byte, message Stamped) Stamp {
	blockCipher(key).Encrypt(message[:], message[:])
	return Stamp(message[0] & 1)
}

// Stamper makes one sensor's stamps, and checks its bit of others'. It is not safe for concurrent use.
type Stamper struct {
	id    roster.SensorID
	keys  []byte
	cache *cache
	// checks is prepared on first use, since most sensors never see a stamp.
	checks cipher.Block
}

// Stamper returns that of the sensor whose keys these are.
func (s Sensor) Stamper(id roster.SensorID) Stamper {
	return Stamper{id: id, keys: s.Stamps, cache: s.cache}
}

// ready reports whether the sensor has keys for stamps. One that has none checks nothing.
func (s *Stamper) ready() bool {
	if s.keys == nil && s.cache != nil {
		s.keys = Authority{Secret: s.cache.of, cache: s.cache}.stampKeys(s.id)
	}
	if s.checks == nil && len(s.keys) == (1+stampBits)*aes.BlockSize {
		s.checks = blockCipher(s.keys)
	}
	return s.checks != nil
}

// Stamp returns the sensor's own stamp on a message.
func (s *Stamper) Stamp(message Stamped) (stamp Stamp) {
	for bit := 0; bit < stampBits && s.ready(); bit++ {
		stamp |= stampBit(s.keys[(1+bit)*aes.BlockSize:], message) << bit
	}
	return stamp
}

// Mend returns a stamp with the bit that this sensor checks as the origin would make it. A true stamp comes back unchanged.
func (s *Stamper) Mend(stamp Stamp, origin roster.SensorID, message Stamped) Stamp {
	if !s.ready() {
		return stamp
	}
	bit := s.id % stampBits
	return stamp&^(1<<bit) | stampBit(originKey(s.checks, origin), message)<<bit
}
