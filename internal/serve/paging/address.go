package paging

import (
	"cmp"
	"context"
	"fmt"

	"example.com/levee/internal/alarm/webhook"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/peer"
)

// address knows where alarms are posted. That is the network's affair: what one
// process is given becomes a revision, so every other has it, and so has any that replaces one.
type address struct {
	*Options
	// own is what this process was given, now or earlier.
	own string
}

func newAddress(o *Options) (*address, error) {
	record := o.Node.Deliveries()
	if o.Given != "" {
		record.SetAddress(o.Authority.SealWebhook(o.Given))
	}
	a := &address{Options: o}
	a.own = a.unseal(record.Address())
	if sealed := o.Plan.InForce().Webhook(); !o.Muted && sealed != nil {
		if _, err := o.Authority.OpenWebhook(sealed); err != nil {
			return nil, fmt.Errorf("the webhook in the revisions: %w", err)
		}
	}
	return a, nil
}

// fixed returns an amendment's address, or webhook.None for a muted run, or "". Nothing else counts beside one.
func (a *address) fixed() string {
	if a.Muted {
		return webhook.None
	}
	return a.unseal(a.Plan.InForce().Webhook())
}

// networks returns the address in the revisions, or "" if they have none.
func (a *address) networks() string {
	return a.unseal(a.Node.Revisions.State().Webhook())
}

// unseal returns "" for nothing.
func (a *address) unseal(sealed []byte) string {
	if sealed == nil {
		return ""
	}
	url, _ := a.Authority.OpenWebhook(sealed)
	return url
}

// ordered reports whether own is an operator's order that the network has yet to take.
// It goes by the revisions alone, so no loss of a store can make an old order new.
func (a *address) ordered() bool {
	given, changed := a.Order.Given()
	if a.Order == "" || !changed && a.seen() {
		return false
	}
	for w := range a.Node.Revisions.State().Webhooks() {
		other, _ := w.Order.Given()
		overtaken := given < other && other <= a.Now() // a date that is yet to come is a wrong clock's
		if w.Order == a.Order || overtaken {
			return false
		}
	}
	return true
}

// seen reports whether own may be an old setting of some machine. Every network began with none.
func (a *address) seen() bool {
	for sealed := range a.Node.Revisions.State().SeenWebhooks() {
		if a.unseal(sealed) == a.own {
			return true
		}
	}
	return a.own == "" || a.own == webhook.None
}

// current returns the URL, or "" if nothing is to be posted.
func (a *address) current() string {
	fixed := a.fixed()
	url := cmp.Or(fixed, a.networks(), a.own)
	if fixed == "" && a.ordered() {
		url = a.own
	}
	if url == webhook.None {
		return ""
	}
	return url
}

// ofDistrict is current for a district's webhook, which only an amendment sets.
func (a *address) ofDistrict(d roster.DistrictID) string {
	url := a.unseal(a.Plan.InForce().WebhookOf(d))
	if a.Muted || url == webhook.None {
		return ""
	}
	return url
}

// share puts this process's address in a revision: as the network's if it is an order or the network has none, and otherwise
// as one that was ignored, so that it is no order on a new disk. It first hears from a storage node, so that the revision
// comes after all earlier ones.
func (a *address) share(ctx context.Context) {
	if a.fixed() != "" {
		return
	}
	if a.due() != nil && !a.awaitLevel(ctx) {
		return
	}
	if change := a.due(); change != nil {
		if err := a.Node.Revise(nil, *change); err != nil {
			a.Log.Error("the other control processes cannot be told of the webhook", "error", err)
			return
		}
		a.Wake()
		a.Log.Info("the network has been told of the webhook that this process was given", "in_force", change.Webhook != nil)
	}
}

// awaitLevel reports whether the process has caught up before ctx ended.
func (a *address) awaitLevel(ctx context.Context) bool {
	for level := a.Node.Poll(a.Now()); !a.Node.Ready() || !level(a.Now()); {
		select {
		case <-ctx.Done():
			return false
		case <-bell.Next(peer.AskReplicaEvery):
		}
	}
	return true
}

// due returns what the revisions still lack of this process's address, or nil.
func (a *address) due() *revision.Change {
	sealed := a.Authority.SealWebhook(a.own)
	switch {
	case a.ordered():
		return &revision.Change{Webhook: &revision.Webhook{Address: sealed, Order: a.Order}}
	case a.networks() == "" && a.own != "" && a.own != webhook.None:
		return &revision.Change{Webhook: &revision.Webhook{Address: sealed}}
	case !a.seen():
		return &revision.Change{IgnoredWebhook: sealed}
	}
	return nil
}
