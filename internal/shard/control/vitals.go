package control

import (
	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// TakeVitals notes what this process says of itself. No answer depends on it.
func (n *Node) TakeVitals(now roster.Time, from message.Addr, v api.Vitals) {
	n.lock(now)
	defer n.mu.Unlock()
	n.watcher.TakeVitals(from, v)
}

// Vitals returns the last that was noted of a process.
func (n *Node) Vitals(who message.Addr) api.Vitals {
	n.mu.Lock()
	defer n.mu.Unlock()
	v, _ := n.watcher.Vitals(who)
	return v
}

// DiskStalled reports whether records wait for this process's own disk, and so are neither listed nor confirmed.
func (n *Node) DiskStalled() bool { return n.watcher.DiskStalled() }

// shareVitals tells a peer that has just connected what the nodes tell only now and then.
func (n *Node) shareVitals(p *peer) {
	for _, node := range n.layout.nodes {
		if v, known := n.watcher.Vitals(node.addr); known && node.led() {
			n.Out.Send(p.addr, node.relay(&message.Message{Vitals: &v}))
		}
	}
}

// SawCertificate takes the level and reason of the alarm about a certificate that this process has one use for. Level 0 ends it.
func (n *Node) SawCertificate(now roster.Time, use string, f alarm.Finding) {
	n.lock(now)
	defer n.mu.Unlock()
	n.watcher.WatchCertificate(use, f)
}
