package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/levee/internal/proto/message"
)

// Each connection has a UDP socket beside it, between the same two addresses.
// So a node listens on no further port, and one peer's flood cannot fill the
// buffer that another's datagrams wait in. The keys come from the connection's
// handshake, and end with it. A datagram is:
//
//	1 byte   1 if the sender has lately had a datagram from the receiver, else 0
//	5 bytes  its number, from 1
//	         the frame, under AES-GCM, with those six bytes as the nonce
const (
	datagramHeader = 6
	maxNumber      = 1<<40 - 1
	keySize        = 16
	maxSealed      = datagramHeader + message.MaxDatagram + 16

	// lately is how long a datagram shows that they get through.
	lately = 3 * time.Second
)

type datagramSocket interface {
	io.WriteCloser
	syscall.Conn
}

// datagrams is a connection's way round its own queue and retransmissions.
type datagrams struct {
	socket  datagramSocket
	in      *reader
	out     *writer
	sealer  cipher.AEAD
	opener  cipher.AEAD
	created time.Time
	// Until heardUntil, since created, datagrams count as arriving here, and
	// until echoedUntil as arriving at both ends.
	heardUntil, echoedUntil atomic.Int64

	// These are for the one goroutine that reads.
	seen      window
	openNonce [12]byte

	mu      sync.Mutex
	sent    uint64
	nonce   [12]byte
	scratch []byte
}

func openDatagrams(secured *tls.Conn, caller bool, g *gatherer) (_ *datagrams, err error) {
	state := secured.ConnectionState()
	secret, err := state.ExportKeyingMaterial("EXPORTER-levee-datagrams", nil, 2*keySize)
	if err != nil {
		return nil, err
	}
	d := &datagrams{created: time.Now()}
	d.sealer, d.opener = gcm(secret[:keySize]), gcm(secret[keySize:])
	if caller {
		d.sealer, d.opener = d.opener, d.sealer
	}
	dialer := net.Dialer{LocalAddr: net.UDPAddrFromAddrPort(secured.LocalAddr().(*net.TCPAddr).AddrPort()), Control: shareAddress}
	socket, err := dialer.Dial("udp", secured.RemoteAddr().String())
	if err != nil {
		return nil, err
	}
	d.socket = socket.(*net.UDPConn)
	if g != nil {
		d.socket, err = g.adopt(socket.(*net.UDPConn))
		if err != nil {
			return nil, err
		}
	}
	raw, err := d.socket.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, d.socket.Close())
	}
	d.in, d.out = newReader(raw), newWriter(raw)
	return d, nil
}

func gcm(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key) // neither fails with a key of this size
	aead, _ := cipher.NewGCM(block)
	return aead
}

// shareAddress lets all of a listener's connections have a socket on its port.
func shareAddress(_, _ string, raw syscall.RawConn) error {
	return setOption(raw, syscall.SOL_SOCKET, sharingOption, 1)
}

func (d *datagrams) age() int64 { return int64(time.Since(d.created)) }

// working reports whether datagrams have lately got through both ways. A
// firewall, or a router that changes ports, may keep them from ever doing so.
func (d *datagrams) working() bool { return d.age() < d.echoedUntil.Load() }

func (d *datagrams) write(frame []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.sent == maxNumber {
		return
	}
	d.sent++
	header := d.sent
	if d.age() < d.heardUntil.Load() {
		header |= maxNumber + 1
	}
	binary.BigEndian.PutUint64(d.nonce[4:], header)
	d.scratch = d.sealer.Seal(append(d.scratch[:0], d.nonce[len(d.nonce)-datagramHeader:]...), d.nonce[:], frame, nil)
	_, _ = d.out.offer(d.scratch) // it may be lost here as anywhere
}

// open decrypts a datagram in place, if it is authentic and has not come before.
func (d *datagrams) open(packet []byte) (frame []byte, ok bool) {
	if len(packet) < datagramHeader {
		return nil, false // or the report of an earlier datagram's refusal
	}
	copy(d.openNonce[len(d.openNonce)-datagramHeader:], packet)
	header, sealed := binary.BigEndian.Uint64(d.openNonce[4:]), packet[datagramHeader:]
	frame, err := d.opener.Open(sealed[:0], d.openNonce[:], sealed, nil)
	if err != nil || !d.seen.add(header&maxNumber) {
		return nil, false
	}
	until := d.age() + int64(lately)
	d.heardUntil.Store(until)
	if header > maxNumber {
		d.echoedUntil.Store(until)
	}
	return frame, true
}

// window remembers which of the last 64 numbers have come, so that none is replayed.
type window struct {
	newest uint64
	// Bit i stands for newest-i.
	bits uint64
}

// add reports whether the number is new, and not too old to tell.
func (w *window) add(number uint64) bool {
	if number > w.newest {
		w.newest, w.bits = number, w.bits<<(number-w.newest)
	}
	bit := uint64(1) << (w.newest - number)
	fresh := bit&^w.bits != 0
	w.bits |= bit
	return fresh
}
