package revision

import (
	"fmt"
	"iter"

	"example.com/levee/internal/proto/roster"
)

// Webhook says where alarms are posted, unless an amendment does. It is a stored format.
type Webhook struct {
	// Address is sealed, since storage nodes keep revisions too.
	Address []byte
	// Order names the start of a machine at which an operator gave it. One without
	// was only found in a scenario or a store, and counts only while no other does.
	Order WebhookOrder `cbor:",omitempty"`
}

// WebhookOrder names one giving of an address to a machine. It is a stored format. Those of earlier releases are only a random word.
type WebhookOrder string

const webhookOrderFormat = "%s %d %t"

// NewWebhookOrder makes one from a word that no other has. The rest is as Given returns it.
func NewWebhookOrder(unique string, at roster.Time, changed bool) WebhookOrder {
	return WebhookOrder(fmt.Sprintf(webhookOrderFormat, unique, at, changed))
}

// Given returns when the order was, or 0, and whether the machine is known to have run without that address before.
// If not, the address may only be an old setting of its service, which a new disk or an upgrade has met for the first time.
func (o WebhookOrder) Given() (at roster.Time, changed bool) {
	if _, err := fmt.Sscanf(string(o), webhookOrderFormat, new(string), &at, &changed); err != nil {
		return 0, false
	}
	return at, changed
}

// Webhook returns the sealed address of the last that stands, or nil.
func (s *State) Webhook() (sealed []byte) {
	ordered := false
	for _, e := range s.entries {
		if w := e.Change.Webhook; w != nil && s.standing[e.id] != nil && (w.Order != "" || !ordered) {
			sealed, ordered = w.Address, w.Order != ""
		}
	}
	return sealed
}

// Webhooks yields all that the network has had, even those that are void or have been overtaken.
func (s *State) Webhooks() iter.Seq[*Webhook] {
	return func(yield func(*Webhook) bool) {
		for _, e := range s.entries {
			if w := e.Change.Webhook; w != nil && !yield(w) {
				return
			}
		}
	}
}

// SeenWebhooks yields the sealed addresses of Webhooks, and those that have been ignored.
func (s *State) SeenWebhooks() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, e := range s.entries {
			sealed := e.Change.IgnoredWebhook
			if w := e.Change.Webhook; w != nil {
				sealed = w.Address
			}
			if sealed != nil && !yield(sealed) {
				return
			}
		}
	}
}
