//go:build !linux

package transport

import (
	"net/netip"
	"syscall"
)

const sharingOption, bufferOverhead = syscall.SO_REUSEPORT, 1

// Only Linux is asked to limit or count what TCP sends.
func limitRetransmission(syscall.RawConn) error        { return nil }
func limitSegments(syscall.RawConn, int) error         { return nil }
func countSegments(syscall.RawConn) (out, in segments) { return out, in }

// address is nil for a connected socket's peer.
type address = syscall.Sockaddr

func addressOf(a netip.AddrPort) address {
	if !a.IsValid() {
		return nil
	}
	return sockaddr(a)
}

// writeBothNow leaves all to an ordinary write.
func writeBothNow(uintptr, *[2][]byte) int { return 0 }

func readNow(fd uintptr, b []byte) (int, error) { return syscall.Read(int(fd), b) }

func writeNow(fd uintptr, b []byte, to address) (int, error) {
	return syscall.SendmsgN(int(fd), b, nil, to, 0)
}
