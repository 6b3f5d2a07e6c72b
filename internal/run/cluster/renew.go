package cluster

import (
	"time"

	"example.com/levee/internal/node/transport"
	"example.com/levee/internal/proto/message"
)

// trustLead is how long cluster.json names a certificate before it is shown. Clients read the file four times a second.
const trustLead = 500 * time.Millisecond

// Renewal is the API's certificate, and what its clients are to trust.
type Renewal struct {
	API transport.Identity
	CA  string
}

// RenewCertificate replaces Options.Certificate. No process stops, and open connections stay.
func (c *Cluster) RenewCertificate(id transport.Identity) {
	c.updating.Lock()
	defer c.updating.Unlock()
	renewal := Renewal{API: id, CA: c.Info().CA}
	// On one machine the certificate is its own CA, so both are trusted while either may be shown.
	if c.options.Host == "" {
		renewal.CA = c.certificate().Certificate + "\n" + id.Certificate
	}
	c.renewal.Store(&renewal)
	_ = c.publish() // or keepPublished does, once the disk has room
	time.Sleep(trustLead)
	for _, m := range c.members() {
		m.mu.Lock()
		if m.who.Role == message.Control && m.child.running() {
			m.child.tell(order{Troubles: m.faults.Troubles(), Renewal: &renewal})
		}
		m.mu.Unlock()
	}
}

// certificate returns what control processes are to show instead of their own, or nil.
func (c *Cluster) certificate() *transport.Identity {
	if r := c.renewal.Load(); r != nil {
		return &r.API
	}
	return c.api.identity
}
