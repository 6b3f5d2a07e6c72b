package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"example.com/levee/internal/alarm/webhook"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// webhookAddress knows where alarms are posted. That is the network's affair: what one
// process is given becomes a revision, so every other has it, and so has any that replaces one.
type webhookAddress struct {
	server *Server
	// own is what this process was given, now or earlier.
	own   string
	order revision.WebhookOrder
	// refused is set from when another control process refuses this one's token, until one takes it.
	refused atomic.Bool
}

func (s *Server) newWebhookAddress() (_ *webhookAddress, err error) {
	record := s.Node.Deliveries()
	if s.Webhook != "" {
		record.SetAddress(s.Authority.SealWebhook(s.Webhook))
	}
	a := &webhookAddress{server: s, order: s.WebhookOrder}
	a.own = a.unseal(record.Address())
	if sealed := s.Plan.InForce().Webhook(); !s.Muted && sealed != nil {
		if _, err = s.Authority.OpenWebhook(sealed); err != nil {
			return nil, fmt.Errorf("the webhook in the revisions: %w", err)
		}
	}
	return a, nil
}

// fixed returns an amendment's address, or webhook.None for a muted run, or "". Nothing else counts beside one.
func (a *webhookAddress) fixed() string {
	if a.server.Muted {
		return webhook.None
	}
	return a.unseal(a.server.Plan.InForce().Webhook())
}

// networks returns the address in the revisions, or "" if they have none.
func (a *webhookAddress) networks() string {
	return a.unseal(a.server.Node.Revisions.State().Webhook())
}

// unseal returns "" for nothing.
func (a *webhookAddress) unseal(sealed []byte) string {
	if sealed == nil {
		return ""
	}
	address, _ := a.server.Authority.OpenWebhook(sealed)
	return address
}

// ordered reports whether own is an operator's order that the network has yet to take.
// It goes by the revisions alone, so no loss of a store can make an old order new.
func (a *webhookAddress) ordered() bool {
	given, changed := a.order.Given()
	if a.order == "" || !changed && a.seen() {
		return false
	}
	for w := range a.server.Node.Revisions.State().Webhooks() {
		other, _ := w.Order.Given()
		overtaken := given < other && other <= a.server.Now() // a date that is yet to come is a wrong clock's
		if w.Order == a.order || overtaken {
			return false
		}
	}
	return true
}

// seen reports whether own may be an old setting of some machine. Every network began with none.
func (a *webhookAddress) seen() bool {
	for sealed := range a.server.Node.Revisions.State().SeenWebhooks() {
		if a.unseal(sealed) == a.own {
			return true
		}
	}
	return a.own == "" || a.own == webhook.None
}

// current returns the URL, or "" if nothing is to be posted.
func (a *webhookAddress) current() string {
	fixed := a.fixed()
	address := cmp.Or(fixed, a.networks(), a.own)
	if fixed == "" && a.ordered() {
		address = a.own
	}
	if address == webhook.None {
		return ""
	}
	return address
}

// ofDistrict is current for a district's webhook, which only an amendment sets.
func (a *webhookAddress) ofDistrict(d roster.DistrictID) string {
	address := a.unseal(a.server.Plan.InForce().WebhookOf(d))
	if a.server.Muted || address == webhook.None {
		return ""
	}
	return address
}

// share puts this process's address in a revision: as the network's if it is an order or the network has none, and otherwise
// as one that was ignored, so that it is no order on a new disk. It first hears from a storage node, so that the revision
// comes after all earlier ones.
func (a *webhookAddress) share(ctx context.Context) {
	s := a.server
	if a.fixed() != "" {
		return
	}
	if a.due() != nil && !a.awaitLevel(ctx) {
		return
	}
	if change := a.due(); change != nil {
		if err := s.Node.Revise(nil, *change); err != nil {
			s.Log.Error("the other control processes cannot be told of the webhook", "error", err)
			return
		}
		s.Wake()
		s.Log.Info("the network has been told of the webhook that this process was given", "in_force", change.Webhook != nil)
	}
}

// awaitLevel reports whether the process has caught up before ctx ended.
func (a *webhookAddress) awaitLevel(ctx context.Context) bool {
	s := a.server
	for level := s.Node.Poll(s.Now()); !s.Node.Ready() || !level(s.Now()); {
		select {
		case <-ctx.Done():
			return false
		case <-bell.Next(askReplicaEvery):
		}
	}
	return true
}

// due returns what the revisions still lack of this process's address, or nil.
func (a *webhookAddress) due() *revision.Change {
	sealed := a.server.Authority.SealWebhook(a.own)
	switch {
	case a.ordered():
		return &revision.Change{Webhook: &revision.Webhook{Address: sealed, Order: a.order}}
	case a.networks() == "" && a.own != "" && a.own != webhook.None:
		return &revision.Change{Webhook: &revision.Webhook{Address: sealed}}
	case !a.seen():
		return &revision.Change{IgnoredWebhook: sealed}
	}
	return nil
}
