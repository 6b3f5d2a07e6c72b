package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"example.com/levee/internal/node/httpapi/webhook"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/revision"
)

// webhookAddress knows where alarms are posted. That is the network's affair: what one
// process is given becomes a revision, so every other has it, and so has any that replaces one.
type webhookAddress struct {
	server *Server
	// own is what this process was given, now or earlier.
	own string
	// ordered is set while own is an operator's order that the network has yet to take.
	ordered atomic.Bool
}

func (s *Server) newWebhookAddress() (_ *webhookAddress, err error) {
	record := s.Node.Deliveries()
	a := &webhookAddress{server: s, own: record.Address(s.Webhook)}
	a.ordered.Store(s.WebhookOrder != "" && s.WebhookOrder != record.Obeyed() && !s.Node.Revisions.State().HasWebhook(s.WebhookOrder))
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
	address, _ := a.server.Authority.OpenWebhook(a.server.Plan.InForce().Webhook()) // with none there is none
	return address
}

// networks returns the address in the revisions, or "" if they have none.
func (a *webhookAddress) networks() string {
	address, _ := a.server.Authority.OpenWebhook(a.server.Node.Revisions.State().Webhook()) // with none there is none
	return address
}

// current returns the URL, or "" if nothing is to be posted.
func (a *webhookAddress) current() string {
	fixed := a.fixed()
	address := cmp.Or(fixed, a.networks(), a.own)
	if fixed == "" && a.ordered.Load() {
		address = a.own
	}
	if address == webhook.None {
		return ""
	}
	return address
}

// share puts this process's address in a revision, if it is an order or the network has none.
// It first hears from a storage node, so that the revision comes after all earlier ones.
func (a *webhookAddress) share(ctx context.Context) {
	s := a.server
	if a.fixed() != "" || !a.ordered.Load() && (a.own == "" || a.own == webhook.None || a.networks() != "") {
		return
	}
	for level := s.Node.Poll(s.Now()); !s.Node.Ready() || !level(s.Now()); {
		select {
		case <-ctx.Done():
			return
		case <-bell.Next(askReplicaEvery):
		}
	}
	book := s.Node.Revisions
	change := &revision.Webhook{Address: s.Authority.SealWebhook(a.own)}
	if a.ordered.Load() && !book.State().HasWebhook(s.WebhookOrder) {
		change.Order = s.WebhookOrder
	}
	if networks := a.networks(); networks == "" || change.Order != "" && networks != a.own {
		if err := s.Node.Revise(nil, revision.Change{Webhook: change}); err != nil {
			s.Log.Error("the other control processes cannot be told of the webhook", "error", err)
			return
		}
		s.Wake()
		s.Log.Info("the webhook that this process was given is now the network's")
	}
	if book.SaveAgain(); a.ordered.Swap(false) && book.Saved(book.State()) {
		s.Node.Deliveries().SetObeyed(s.WebhookOrder)
	}
}
