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
	preferHugePages := func() { pages.ForSensors(sensorsIn(p.Plan, p.Plan.Followed(p.Self.Index))) }
	if !p.Plan.IsStandby(p.Self.Index) {
		preferHugePages()
	}
	if err := os.RemoveAll(p.BackupDir(p.Self)); err != nil {
		p.Log.Warn("cannot delete the snapshot of a backup that broke off", "error", err)
	}
	d, err := daemon.OpenControl(ctx, daemon.ControlOptions{
		Process: forDaemon(p), Authority: *p.Keys.Authority, Sharing: p.Launch.Sharing,
		Turns: &wakingTurns{dir: p.Path, log: p.Log}, Now: wallClock(p),
		Copying: func(from message.Addr, size int64) {
			p.RefuseClients()
			p.Announce()
			p.Notify("has an empty store, and is copying %d MB from %s", size/1e6+1, from)
		},
	})
	if err != nil {
		return err
	}
	if p.Plan.IsStandby(p.Self.Index) { // they would double its memory while it sleeps
		go func() {
			<-d.Woken()
			preferHugePages()
		}()
	}
	radios := radiohost.Client{Layout: p.Radios(), Dial: cluster.RadioDialer(d.Links())}
	go announceSpares(ctx, d, radios, p.Log)
	api, serve, err := openAPI(p, d, radios)
	if err != nil {
		return err
	}
	d.Start(ctx)
	return p.Serve(ctx, cluster.Hooks{Snapshot: d.Snapshot, Renew: renewer(api), AwaitReady: d.AwaitReady}, serve)
}

// wallClock returns the process's, subject to its faults.
func wallClock(p *cluster.Process) func() roster.Time {
	return func() roster.Time {
		now := daemon.Now()
		return now.Add(p.Troubles().ClockOffset(now))
	}
}

func renewer(api *httpapi.Server) func(transport.Identity) error {
	return func(id transport.Identity) error {
		certificate, err := id.KeyPair()
		if err == nil {
			api.RenewCertificate(certificate)
		}
		return err
	}
}

// keyPair returns nil for no identity.
func keyPair(id *transport.Identity) (*tls.Certificate, error) {
	if id == nil {
		return nil, nil
	}
	return id.KeyPair()
}

// apiOptions returns those that control processes and gateways have alike, and the certificate that clients are shown.
func apiOptions(p *cluster.Process) (_ httpapi.Options, shown *tls.Certificate, err error) {
	given, givenErr := keyPair(p.Launch.API)
	own, ownErr := keyPair(cmp.Or(p.Launch.OwnAPI, p.Keys.API))
	return httpapi.Options{
		Controls: p.Controls(), Relocate: p.Controls, Gateways: p.Gateways, Token: p.Keys.Access.Token, ViewerToken: p.Keys.Access.ViewerToken,
		Identity: &p.Keys.Identity, OwnCertificate: own, SharedCertificate: p.Launch.OwnAPI != nil, CertificateUnread: p.Launch.APIUnread, CA: p.Launch.CA,
	}, cmp.Or(given, own), errors.Join(givenErr, ownErr)
}

func openAPI(p *cluster.Process, d *daemon.Control, radios radiohost.Client) (_ *httpapi.Server, serve func(context.Context) error, err error) {
	o, shown, err := apiOptions(p)
	if err != nil {
		return nil, nil, err
	}
	o.Webhook, o.WebhookOrder, o.Muted, o.Detour = p.Launch.Webhook, p.Launch.WebhookOrder, p.Launch.Muted, p.BehindSiteLink
	o.RadioMap = func(ctx context.Context, subregion int) (any, error) { return radios.Map(ctx, subregion) }
	o.CopyStore = func() (string, error) {
		dir := p.BackupDir(p.Self)
		if err := os.RemoveAll(dir); err != nil { // the last one may not have been deleted
			return "", err
		}
		return dir, d.Snapshot(dir)
	}
	s, err := d.API(o)
	if err != nil {
		return nil, nil, err
	}
	listener, err := p.APIListener()
	return s, func(ctx context.Context) error { return s.Serve(ctx, listener, shown) }, err
}
