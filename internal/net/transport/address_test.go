package transport

import (
	"bytes"
	"net"
	"strings"
	"testing"
	"time"
)

// drain returns the datagrams that have come to a socket.
func drain(socket net.Conn) (datagrams [][]byte, size int) {
	for buffer := make([]byte, maxSealed); ; {
		_ = socket.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
		n, err := socket.Read(buffer)
		if err != nil {
			return datagrams, size
		}
		datagrams, size = append(datagrams, bytes.Clone(buffer[:n])), size+n
	}
}

func TestLittleGoesToANewAddressUntilTheNodeHasShownThatItIsThere(t *testing.T) {
	node, control := datagramSession(t)
	other, largest := elsewhere(t, control), strings.Repeat("x", MaxPacket)
	say := func(text string, flags uint32) {
		s := node.session()
		s.mu.Lock()
		datagram, _ := s.sealer.seal([]byte(text), flags)
		must(other.Write(datagram))
		s.mu.Unlock()
		control.expect(t, "storage 0: moved (5)")
	}
	offer := func() ([][]byte, int) {
		for range 40 {
			control.send(largest)
		}
		return drain(other)
	}
	say("moved", 0)
	say("guessed?moved", flagNewAddress)
	datagrams, size := offer()
	if size == 0 || size > moveGrace {
		t.Fatalf("%d bytes went to an address that has echoed nothing", size)
	}

	node.session().opening.Lock()
	o, _ := node.session().opener.open(datagrams[0])
	node.session().opening.Unlock()
	say(string(o.token[:])+"moved", flagNewAddress)
	if datagrams, _ := offer(); len(datagrams) != 40 {
		t.Errorf("%d of 40 packets went to an address that has echoed its token", len(datagrams))
	}
}

func TestMovingAgainAndAgainEarnsNoMore(t *testing.T) {
	var a destination
	now, sent := time.Unix(1e9, 0), 0
	for i := range 1000 {
		a.move(now.Add(time.Duration(i)*time.Millisecond), a.at)
		for a.hear(50, nil); a.allows(100); sent += 100 {
		}
		a.hear(50, a.token)
	}
	if sent < 1000*50 || sent > moveGrace+amplification*1000*50 {
		t.Errorf("50 kB drew %d bytes", sent)
	}
}
