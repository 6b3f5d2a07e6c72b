package cluster

import (
	"context"
	"log/slog"
	"net"

	"example.com/levee/internal/host/radiohost"
	"example.com/levee/internal/link"
	"example.com/levee/internal/peer"
)

// Radios returns how the levee is divided among radio processes.
func (l Layout) Radios() radiohost.Layout {
	return radiohost.Layout{Plan: l.Plan, StretchSize: l.RadioSize}
}

// RadioDialer reaches the radio processes over a process's links.
func RadioDialer(links *link.Links) radiohost.Dial {
	return func(ctx context.Context, stretch int) (net.Conn, error) {
		return links.DialStream(ctx, peer.Addr{Role: peer.Radio, Index: stretch})
	}
}

// RadioClient reads the meters and maps of the running cluster's radios.
func (d *Directory) RadioClient() (radiohost.Client, error) {
	o, err := d.operator()
	if err != nil {
		return radiohost.Client{}, err
	}
	id, err := o.CA.Issue(peer.Addr{Role: peer.Operator})
	if err != nil {
		return radiohost.Client{}, err
	}
	links, err := link.New(link.Options{Identity: id, Resolve: d.Resolve, Log: slog.New(slog.DiscardHandler)})
	return radiohost.Client{Layout: d.Radios(), Dial: RadioDialer(links)}, err
}
