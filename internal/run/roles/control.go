package roles

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"os"

	"example.com/levee/internal/daemon"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/pages"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/serve/httpapi"
	"example.com/levee/internal/world/radiohost"
)

func runControl(ctx context.Context, p *cluster.Process) error {
	pages.ForSensors(sensorsIn(p.Plan, p.Plan.Followed(p.Self.Index)))
	if err := os.RemoveAll(p.BackupDir(p.Self)); err != nil {
		p.Log.Warn("cannot delete the snapshot of a backup that broke off", "error", err)
	}
	d, err := daemon.OpenControl(ctx, daemon.ControlOptions{
		Process: forDaemon(p), Authority: *p.Keys.Authority, Sharing: p.Launch.Sharing,
		Turns: &wakingTurns{dir: p.Path, log: p.Log},
		Now: func() roster.Time {
			now := daemon.Now()
			return now.Add(p.Troubles().ClockOffset(now))
		},
		Copying: func(from message.Addr, size int64) {
			p.RefuseClients()
			p.Announce()
			p.Notify("has an empty store, and is copying %d MB from %s", size/1e6+1, from)
		},
	})
	if err != nil {
		return err
	}
	radios := radiohost.Client{Layout: p.Radios(), Dial: cluster.RadioDialer(d.Links())}
	go announceSpares(ctx, d, radios, p.Log)
	api, serve, err := openAPI(p, d, radios)
	if err != nil {
		return err
	}
	d.Start(ctx)
	renew := func(id transport.Identity) error {
		certificate, err := id.KeyPair()
		if err == nil {
			api.RenewCertificate(certificate)
		}
		return err
	}
	return p.Serve(ctx, cluster.Hooks{Snapshot: d.Snapshot, Renew: renew, AwaitReady: d.AwaitReady}, serve)
}

// keyPair returns nil for no identity.
func keyPair(id *transport.Identity) (*tls.Certificate, error) {
	if id == nil {
		return nil, nil
	}
	return id.KeyPair()
}

func openAPI(p *cluster.Process, d *daemon.Control, radios radiohost.Client) (_ *httpapi.Server, serve func(context.Context) error, err error) {
	given, givenErr := keyPair(p.Launch.API)
	own, ownErr := keyPair(cmp.Or(p.Launch.OwnAPI, p.Keys.API))
	if err := errors.Join(givenErr, ownErr); err != nil {
		return nil, nil, err
	}
	s, err := d.API(httpapi.Options{
		Controls: p.Controls(), Relocate: p.Controls, Token: p.Keys.Access.Token, ViewerToken: p.Keys.Access.ViewerToken,
		Identity: &p.Keys.Identity, OwnCertificate: own, SharedCertificate: p.Launch.OwnAPI != nil, CertificateUnread: p.Launch.APIUnread,
		CA: p.Launch.CA, Webhook: p.Launch.Webhook, WebhookOrder: p.Launch.WebhookOrder, Muted: p.Launch.Muted,
		CopyStore: func() (string, error) {
			dir := p.BackupDir(p.Self)
			if err := os.RemoveAll(dir); err != nil { // the last one may not have been deleted
				return "", err
			}
			return dir, d.Snapshot(dir)
		},
		Detour:   p.BehindSiteLink,
		RadioMap: func(ctx context.Context, subregion int) (any, error) { return radios.Map(ctx, subregion) },
	})
	if err != nil {
		return nil, nil, err
	}
	listener, err := p.APIListener()
	return s, func(ctx context.Context) error { return s.Serve(ctx, listener, cmp.Or(given, own)) }, err
}
