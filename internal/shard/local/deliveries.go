package local

import (
	"fmt"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

const (
	// deliveredPrefix, followed by a name, marks a list of open alarms as delivered. Earlier releases marked each event so.
	deliveredPrefix = "Webhook/delivered/"
	// wordPrefix, followed by an alarm's id, has a note of the last that the network's webhook was told of it.
	wordPrefix = "Webhook/word/"
)

var (
	// deliverSinceKey is on the disks from which an earlier release has posted.
	deliverSinceKey = []byte("Webhook/since")
	beganKey        = []byte("Webhook/began")
	deliverToKey    = []byte("Webhook/sealed address")
	// clearAddressKey is where earlier releases kept the address, unsealed.
	clearAddressKey = []byte("Webhook/address")
)

// Deliveries is this process's record of what it has told the webhook. It is
// on the process's own disk alone. See Began for when that is lost.
type Deliveries struct{ notes *Notes }

// Address returns the last that SetAddress was given, or nil.
func (d Deliveries) Address() (sealed []byte) { return d.notes.disk.Get(deliverToKey) }

// SetAddress records the webhook that this process was given. It is sealed, since any operator can fetch the store.
func (d Deliveries) SetAddress(sealed []byte) { d.set(deliverToKey, sealed) }

// SealOldAddress migrates a store that has the address in the clear. Purge takes a key's former values
// out of the store's files. The key stays, blotted, until that is done, so that a crash only has it done again.
func SealOldAddress(store disk.Disk, seal func(address string) []byte, purge func(key []byte)) {
	const blot = "-"
	address := string(store.Get(clearAddressKey))
	if address == "" {
		return
	}
	if address != blot {
		store.Write(disk.Change{Key: deliverToKey, Value: seal(address)}, disk.Change{Key: clearAddressKey, Value: []byte(blot)})
	}
	purge(clearAddressKey)
	store.Write(disk.Delete(clearAddressKey))
}

// began is a stored format.
type began struct {
	Origin uint64
	Era    revision.Era
	At     roster.Time
}

// Began returns when the process first started on this disk, which it tells from a copy. Before then it may have said
// what the record lacks. The first call on a disk fixes that, given the time since the start.
// It is 0 for a disk that an earlier release used, and for a backup's, since a restore tells the receiver again anyway.
func (d Deliveries) Began(running time.Duration) roster.Time {
	n := d.notes
	n.mu.Lock()
	defer n.mu.Unlock()
	var was began
	kept := codec.DecodeOwn(n.disk.Get(beganKey), &was) == nil
	now := began{Origin: n.origin, Era: n.revisions.State().Era}
	if kept && was.Origin == now.Origin && was.Era == now.Era {
		return was.At
	}
	if kept && was.Era == now.Era || !kept && n.disk.Get(deliverSinceKey) == nil {
		now.At = n.clock.Now().Add(-running)
	}
	n.disk.Write(disk.Change{Key: beganKey, Value: codec.Encode(now)})
	n.sync()
	return now.At
}

// Delivered reports whether SetDelivered has been called with the id.
func (d Deliveries) Delivered(id string) bool {
	return d.notes.disk.Get([]byte(deliveredPrefix+id)) != nil
}

// SetDelivered records that a receiver has taken a list.
func (d Deliveries) SetDelivered(id string) { d.set([]byte(deliveredPrefix+id), []byte{1}) }

// Words is the notes of what one receiver has been told.
type Words struct {
	record Deliveries
	prefix string
}

// Words returns those of a district's receiver, or of the network's for no district.
func (d Deliveries) Words(of roster.DistrictID) Words {
	if of.None() {
		return Words{d, wordPrefix}
	}
	return Words{d, fmt.Sprintf("Webhook/district %q %d/", of.Name, of.Since)}
}

// SetWord replaces the note about an alarm. Nil removes it.
func (w Words) SetWord(alarm string, note []byte) {
	if key := []byte(w.prefix + alarm); note == nil {
		w.record.write(disk.Delete(key))
	} else {
		w.record.set(key, note)
	}
}

// EachWord visits the notes. A note is valid only during the call.
func (w Words) EachWord(visit func(note []byte)) {
	w.record.notes.disk.Scan([]byte(w.prefix), []byte(w.prefix+"\xff"), func(_, note []byte) bool {
		visit(note)
		return true
	})
}

func (d Deliveries) set(key, value []byte) { d.write(disk.Change{Key: key, Value: value}) }

func (d Deliveries) write(c disk.Change) {
	n := d.notes
	n.mu.Lock()
	defer n.mu.Unlock()
	n.disk.Write(c)
	n.sync()
}
