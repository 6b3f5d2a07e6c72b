package cluster

import (
	"time"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/ops/deploy"
)

// trustLead is how long cluster.json names a certificate before it is shown, for clients that follow that file.
const trustLead = 500 * time.Millisecond

// renewal is the API's certificate, and the one before it, which may be nil.
type renewal struct{ next, last *transport.Identity }

// RenewCertificate replaces Options.Certificate. No process stops, and open connections stay.
func (c *Cluster) RenewCertificate(id transport.Identity) {
	c.updating.Lock()
	defer c.updating.Unlock()
	c.renewal.Store(&renewal{&id, c.certificate()})
	_ = c.publish() // or keepPublished does, once the disk has room
	time.Sleep(trustLead)
	for _, m := range c.members() {
		if deploy.InCenter(m.who.Role) {
			m.inform(order{Certificate: &id})
		}
	}
}

// certificate returns what control processes are to show instead of their own, or nil.
func (c *Cluster) certificate() *transport.Identity {
	if r := c.renewal.Load(); r != nil {
		return r.next
	}
	return c.options.Certificate
}

// ownersCertificates returns, in PEM, those that may be shown instead of the network's.
func (c *Cluster) ownersCertificates() (all string) {
	if r := c.renewal.Load(); r != nil && r.last != nil {
		all = r.last.Certificate + "\n"
	}
	if id := c.certificate(); id != nil {
		all += id.Certificate + "\n"
	}
	return all
}
