package revision

// Webhook says where alarms are posted, unless an amendment does. It is a stored format.
type Webhook struct {
	// Address is sealed, since storage nodes keep revisions too.
	Address []byte
	// Order names the start of a machine at which an operator gave it. One without
	// was only found in a scenario or a store, and counts only while no other does.
	Order string `cbor:",omitempty"`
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

// HasWebhook reports whether a revision has carried out an order, even if it is void or has been overtaken.
func (s *State) HasWebhook(order string) bool {
	for _, e := range s.entries {
		if w := e.Change.Webhook; w != nil && w.Order == order {
			return true
		}
	}
	return false
}
