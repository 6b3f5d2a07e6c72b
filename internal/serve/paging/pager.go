package paging

import (
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/webhook"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/control"
)

// Options is what a Pager needs from its control process.
type Options struct {
	Plan      *roster.Plan
	Node      *control.Node
	Index     int
	Authority keys.Authority
	// Given is the URL that the process was started with, or webhook.None. If empty, the one in the store stands. It
	// replaces the network's once for each Order, and without one counts only if the network has none.
	// One that an amendment has set comes first. Muted turns any off, for this run.
	Given string
	Order revision.WebhookOrder
	Muted bool
	// Controls returns the states of the processes nearby, and this one's.
	Controls func() []api.Control
	Now      func() roster.Time
	// Wake is called after anything that may have moved Node.Due.
	Wake  func()
	Count func(webhook.Outcome)
	Log   *slog.Logger
}

// Pager posts one shard's alarms. Run, ShareAddress and PostLists must each be running.
type Pager struct {
	*webhook.Sender
	o       Options
	shard   int
	address *address
	planned atomic.Pointer[plannedDesks]
	// refused is set from when another control process refuses this one's token, until one takes it.
	refused atomic.Bool
}

// New returns a pager even if the network has no webhook, since it may be given one.
func New(o Options) (_ *Pager, err error) {
	p := &Pager{o: o, shard: o.Plan.Serves(o.Index)}
	if p.address, err = newAddress(&p.o); err != nil {
		return nil, err
	}
	p.Sender, err = webhook.New(webhook.Options{
		Origin: webhook.Origin{Network: o.Plan.ID(), Shard: p.shard, Rank: o.Plan.Rank(o.Index)}, Desks: p.Desks, View: p.NewViews(),
		// A record may reach the other replica by way of a storage node.
		Hold: 500*time.Millisecond + 2*o.Plan.Deadline,
		Log:  o.Log, Now: p.TrueTime, NowInDoubt: o.Node.ClockOutvotedByOne, Count: o.Count,
	})
	return p, err
}

// Address returns the network's URL, or "" if nothing is to be posted.
func (p *Pager) Address() string { return p.address.current() }

// AddressOf is Address for a district's webhook.
func (p *Pager) AddressOf(d roster.DistrictID) string { return p.address.ofDistrict(d) }

// ShareAddress tells the network of the address that this process was given, once it has caught up.
func (p *Pager) ShareAddress(ctx context.Context) { p.address.share(ctx) }

// NoteRefused says whether the last control process that was called has refused this one's token.
func (p *Pager) NoteRefused(refused bool) { p.refused.Store(refused) }

// plannedDesks is the desks under one plan. Each status and pulse asks for them, and their keys take a while to derive.
type plannedDesks struct {
	under *roster.Plan
	all   []webhook.Desk
}

// Desks returns the network's, and then those of the districts that have a part of this shard, or had until they were last redrawn.
func (p *Pager) Desks() []webhook.Desk {
	planned := p.planned.Load()
	if inForce := p.o.Plan.InForce(); planned == nil || planned.under != inForce {
		planned = &plannedDesks{inForce, p.planDesks(inForce)}
		p.planned.Store(planned)
	}
	desks := slices.Clone(planned.all)
	desks[0].URL = p.address.current()
	return desks
}

// planDesks leaves out the network's URL, which a revision can change too.
func (p *Pager) planDesks(inForce *roster.Plan) []webhook.Desk {
	owned, record := p.o.Plan.Owned(p.o.Index), p.o.Node.Deliveries()
	var network roster.DistrictID
	desks := []webhook.Desk{{Secret: p.o.Authority.Webhook(network), Record: record.Words(network), Wants: func(*api.Alarm) bool { return true }}}
	districts := inForce.DistrictsIn(owned)
	for b := range inForce.BlocksAt(owned, inForce.RedrawnAt()-1) {
		if slices.Contains(inForce.DistrictIDs(), b.District) && !slices.Contains(districts, b.District) {
			districts = append(districts, b.District)
		}
	}
	for _, d := range districts {
		desks = append(desks, webhook.Desk{
			Key: fmt.Sprintf("/%s %d", d.Name, d.Since), District: d.Name, URL: p.address.ofDistrict(d),
			Secret: p.o.Authority.Webhook(d), Record: record.Words(d), Wants: func(a *api.Alarm) bool { return p.concerns(d, a) },
		})
	}
	return desks
}

// concerns reports whether an alarm is a district's. One about a control process is that of every district that the process serves.
func (p *Pager) concerns(d roster.DistrictID, a *api.Alarm) bool {
	inForce := p.o.Plan.InForce()
	if len(a.Affected) == 0 {
		return slices.Contains(inForce.DistrictsIn(p.o.Plan.Owned(p.o.Index)), d)
	}
	if a.District != "" { // its block may since have changed hands
		return a.District == d.Name
	}
	return slices.ContainsFunc(a.Affected, func(subregion int) bool { return inForce.DistrictOf(subregion) == d })
}

// ReceiversCertificate returns the first to expire of those that this shard watches, if any. Several shards may post
// to one receiver, and one alarm is enough, so the shard of its first subregion watches it.
func (p *Pager) ReceiversCertificate() (_ *x509.Certificate, known bool) {
	var shown []*x509.Certificate
	known = true
	for _, desk := range p.Desks() {
		first := 0
		if d, err := p.o.Plan.InForce().Districts.Named(desk.District); err == nil {
			first = d.Subregions[0]
		}
		if p.o.Plan.ShardOf(first) != p.shard {
			continue
		}
		certificate, checked := p.Certificate(desk)
		if known = known && checked; certificate != nil {
			shown = append(shown, certificate)
		}
	}
	if len(shown) == 0 {
		return nil, known
	}
	return webhook.FirstToExpire(shown), true
}

// TrueTime returns the time by the other clocks, if they show this machine's to be wrong.
func (p *Pager) TrueTime() time.Time {
	now := p.o.Now()
	if verdict, by := p.o.Node.Clock(now); verdict.Wrong() {
		return now.Add(-by).Stamp().UTC()
	}
	return time.Now()
}
