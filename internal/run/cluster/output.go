package cluster

import "time"

func (c *Cluster) outputFails() bool { return c.options.OutputFails != nil && c.options.OutputFails() }

// watchOutput has the processes show in the status that the supervisor's output fails, since it cannot say so itself.
func (c *Cluster) watchOutput() {
	for failed := false; ; {
		select {
		case <-c.ctx.Done():
			return
		case <-time.After(time.Second):
		}
		if fails := c.outputFails(); fails != failed {
			failed = fails
			for _, m := range c.members() {
				m.inform(order{OutputFails: &fails})
			}
		}
	}
}

// inform sends an order to a member that runs, and does not wait. One that starts later has the news in its Launch.
func (m *member) inform(o order) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.child.running() {
		o.Troubles = m.faults.Troubles()
		m.child.tell(o)
	}
}
