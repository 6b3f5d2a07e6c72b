package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"example.com/levee/client"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/lab/usage"
)

const echoPort = "6061"

// answerEchoes replies to each packet with the machine's clock, until the socket is closed.
func answerEchoes(socket net.PacketConn) {
	packet := make([]byte, 8)
	for {
		_, sender, err := socket.ReadFrom(packet)
		if err != nil {
			return
		}
		binary.BigEndian.PutUint64(packet, uint64(time.Now().UnixNano()))
		_, _ = socket.WriteTo(packet, sender) // the sender counts a lost one
	}
}

// peer is a machine that answers echoes.
type peer struct {
	address string

	mu sync.Mutex
	// offset is how far its clock was ahead in the quickest echo, to within half of that.
	offset, quickest time.Duration
}

// echo is a usage.Probe. It has a socket to itself, so that a late reply is never taken for that of a later round.
func (p *peer) echo(ctx context.Context) error {
	socket, err := new(net.Dialer).DialContext(ctx, "udp", p.address)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.SetDeadline(time.Now()) })()
	packet, sent := make([]byte, 8), time.Now()
	if _, err := socket.Write(packet); err != nil {
		return err
	}
	if _, err := io.ReadFull(socket, packet); err != nil {
		return err
	}
	took := time.Since(sent)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.quickest == 0 || took < p.quickest {
		p.quickest, p.offset = took, time.Unix(0, int64(binary.BigEndian.Uint64(packet))).Sub(sent.Add(took/2))
	}
	return nil
}

// floor prints the floors until ctx ends, and the skew that `levee check` should allow between those machines and this one.
func floor(ctx context.Context, out io.Writer, dir string, hosts []string) error {
	config, err := client.ReadConfig(dir)
	if err != nil {
		return err
	}
	peers, probes := make([]peer, len(hosts)), make([]usage.Probe, len(hosts))
	for i, host := range hosts {
		peers[i].address, probes[i] = net.JoinHostPort(host, echoPort), peers[i].echo
	}
	echoes := make(chan *usage.Floor, 1)
	go func() { echoes <- usage.MeasureFloor(ctx, probes) }()
	control, err := usage.ControlFloor(ctx, config)
	if err != nil {
		return err
	}
	text := check.Line("health checks", "%v", control) + check.Line("echoes", "%v", <-echoes)
	var ahead, behind time.Duration
	for i := range peers {
		p := &peers[i]
		if p.quickest == 0 {
			text += check.Line("no echo", "%s", p.address)
		}
		ahead, behind = max(ahead, p.offset+p.quickest/2), min(behind, p.offset-p.quickest/2)
	}
	_, err = fmt.Fprint(out, text, check.Line("clocks", "differ by at most %v", check.Took(ahead-behind)))
	return err
}
