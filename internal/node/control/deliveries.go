package control

import (
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

const (
	// deliveredPrefix, followed by a notice's id, marks it as delivered.
	deliveredPrefix = "Webhook/delivered/"
	// firstLookBack is how far back a disk with no deliveries looks for closed alarms.
	firstLookBack = time.Hour
)

var (
	deliverSinceKey = []byte("Webhook/since")
	deliverToKey    = []byte("Webhook/address")
)

// Deliveries is this process's record of what it has told the webhook. It is
// on the process's own disk alone: losing it only repeats events.
type Deliveries struct{ node *Node }

// Deliveries returns that record.
func (n *Node) Deliveries() Deliveries { return Deliveries{n} }

// Address records where to deliver, unless given is empty, and returns what is on record.
// A backup has the store, so a webhook that only a lost machine was given is restored too.
func (d Deliveries) Address(given string) string {
	n := d.node
	n.mu.Lock()
	defer n.mu.Unlock()
	if given != "" {
		n.Disk.Write(disk.Change{Key: deliverToKey, Value: []byte(given)})
		n.office.sync()
	}
	return string(n.Disk.Get(deliverToKey))
}

// Since returns the time before which closed alarms are not told. The first call fixes it.
func (d Deliveries) Since() (since roster.Time) {
	n := d.node
	n.mu.Lock()
	defer n.mu.Unlock()
	if codec.DecodeOwn(n.Disk.Get(deliverSinceKey), &since) != nil {
		since = n.clock.Now().Add(-firstLookBack)
		n.Disk.Write(disk.Change{Key: deliverSinceKey, Value: codec.Encode(since)})
		n.office.sync()
	}
	return since
}

// Delivered reports whether SetDelivered has been called with the id.
func (d Deliveries) Delivered(id string) bool {
	return d.node.Disk.Get([]byte(deliveredPrefix+id)) != nil
}

// SetDelivered records that the receiver has taken a notice.
func (d Deliveries) SetDelivered(id string) {
	n := d.node
	n.mu.Lock()
	defer n.mu.Unlock()
	n.Disk.Write(disk.Change{Key: []byte(deliveredPrefix + id), Value: []byte{1}})
	n.office.sync()
}
