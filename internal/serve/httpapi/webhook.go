package httpapi

import (
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/webhook"
	"example.com/levee/internal/proto/roster"
)

// newWebhook returns a sender even if the network has no webhook, since it may be given one.
func (s *Server) newWebhook() (_ *webhook.Sender, err error) {
	if s.webhookAddress, err = s.newWebhookAddress(); err != nil {
		return nil, err
	}
	return webhook.New(webhook.Options{
		Origin: webhook.Origin{Network: s.Plan.ID(), Shard: s.shard, Rank: s.Plan.Rank(s.Index)}, Desks: s.desks, View: s.newAlarmViews().present,
		// A record may reach the other replica by way of a storage node.
		Hold: 500*time.Millisecond + 2*s.Plan.Deadline,
		Log:  s.Log, Now: s.trueTime, NowInDoubt: s.Node.ClockOutvotedByOne,
		Count: func(outcome webhook.Outcome) { s.metrics.deliveries.WithLabelValues(string(outcome)).Inc() },
	})
}

// plannedDesks is the desks under one plan. Each status and pulse asks for them, and their keys take a while to derive.
type plannedDesks struct {
	under *roster.Plan
	all   []webhook.Desk
}

// desks returns the network's, and then those of the districts that have a part of this shard, or had until they were last redrawn.
func (s *Server) desks() []webhook.Desk {
	planned := s.plannedDesks.Load()
	if inForce := s.Plan.InForce(); planned == nil || planned.under != inForce {
		planned = &plannedDesks{inForce, s.planDesks(inForce)}
		s.plannedDesks.Store(planned)
	}
	desks := slices.Clone(planned.all)
	desks[0].URL = s.webhookAddress.current()
	return desks
}

// planDesks leaves out the network's URL, which a revision can change too.
func (s *Server) planDesks(inForce *roster.Plan) []webhook.Desk {
	owned, record := s.Plan.Owned(s.Index), s.Node.Deliveries()
	var network roster.DistrictID
	desks := []webhook.Desk{{Secret: s.Authority.Webhook(network), Record: record.Words(network), Wants: func(*api.Alarm) bool { return true }}}
	districts := inForce.DistrictsIn(owned)
	for b := range inForce.BlocksAt(owned, inForce.RedrawnAt()-1) {
		if slices.Contains(inForce.DistrictIDs(), b.District) && !slices.Contains(districts, b.District) {
			districts = append(districts, b.District)
		}
	}
	for _, d := range districts {
		desks = append(desks, webhook.Desk{
			Key: fmt.Sprintf("/%s %d", d.Name, d.Since), District: d.Name, URL: s.webhookAddress.ofDistrict(d),
			Secret: s.Authority.Webhook(d), Record: record.Words(d), Wants: func(a *api.Alarm) bool { return s.concerns(d, a) },
		})
	}
	return desks
}

// concerns reports whether an alarm is a district's. One about a control process is that of every district that the process serves.
func (s *Server) concerns(d roster.DistrictID, a *api.Alarm) bool {
	inForce := s.Plan.InForce()
	if len(a.Affected) == 0 {
		return slices.Contains(inForce.DistrictsIn(s.Plan.Owned(s.Index)), d)
	}
	if a.District != "" { // its block may since have changed hands
		return a.District == d.Name
	}
	return slices.ContainsFunc(a.Affected, func(subregion int) bool { return inForce.DistrictOf(subregion) == d })
}

// receiversCertificate returns the first to expire of those that this shard watches, if any. Several shards may post
// to one receiver, and one alarm is enough, so the shard of its first subregion watches it.
func (s *Server) receiversCertificate() (_ *x509.Certificate, known bool) {
	var shown []*x509.Certificate
	known = true
	for _, desk := range s.desks() {
		first := 0
		if d, err := s.Plan.InForce().Districts.Named(desk.District); err == nil {
			first = d.Subregions[0]
		}
		if s.Plan.ShardOf(first) != s.shard {
			continue
		}
		certificate, checked := s.webhook.Certificate(desk)
		if known = known && checked; certificate != nil {
			shown = append(shown, certificate)
		}
	}
	if len(shown) == 0 {
		return nil, known
	}
	return webhook.FirstToExpire(shown), true
}

// trueTime returns the time by the other clocks, if they show this machine's to be wrong.
func (s *Server) trueTime() time.Time {
	now := s.Now()
	if verdict, by := s.Node.Clock(now); verdict.Wrong() {
		return now.Add(-by).Stamp().UTC()
	}
	return time.Now()
}
