package cluster

import (
	"context"
	"log/slog"
	"net"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/world/radiohost"
)

// Radios returns how the levee is divided among radio processes.
func (p *Process) Radios() radiohost.Layout { return radios(p.Layout) }

func radios(l deploy.Layout) radiohost.Layout {
	return radiohost.Layout{Plan: l.Plan, ZoneSize: l.RadioSize}
}

// RadioDialer reaches the radio processes over a process's links.
func RadioDialer(links *transport.Links) radiohost.Dial {
	return func(ctx context.Context, served int) (net.Conn, error) {
		return links.DialStream(ctx, message.Addr{Role: message.Radio, Index: served})
	}
}

// RadioClient reads the meters and maps of the running cluster's radios.
func RadioClient(d *deploy.Directory) (radiohost.Client, error) {
	o, err := d.Operator()
	if err != nil {
		return radiohost.Client{}, err
	}
	id, err := o.CA.Issue(message.Addr{Role: message.Operator})
	if err != nil {
		return radiohost.Client{}, err
	}
	links, err := transport.New(transport.Options{Identity: id, Resolve: d.Resolve, Log: slog.New(slog.DiscardHandler)})
	return radiohost.Client{Layout: radios(d.Layout), Dial: RadioDialer(links)}, err
}
