package attack

import (
	"crypto/ed25519"
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/signedlog"
)

// Thief has made off with a storage node's keys and disk, and goes on using them after the node is rekeyed.
type Thief struct {
	signer ed25519.PrivateKey
	// taken is a real batch from the disk. forged is the end of what the thief has added to it.
	taken, forged *signedlog.Batch
}

// NewThief takes the node's signing key and the last batch of its log.
func NewThief(signer ed25519.PrivateKey, last *signedlog.Batch) *Thief {
	return &Thief{signer, last, last}
}

// Next returns what the thief sends each of the node's peers in one turn. It says
// that there are no revisions to learn, and then back-dates the reports that it has:
// in a rival of a batch that is on record, at the end of the old chain, and in a new chain.
func (t *Thief) Next() []*message.Message {
	log, entries := t.taken.Log, t.taken.Entries
	rival := signedlog.Sign(t.signer, signedlog.Contents{Log: log, Parent: t.taken.Parent, Entries: slices.Concat(entries, entries[:1])})
	t.forged = signedlog.Sign(t.signer, signedlog.Contents{Log: log, Parent: t.forged.Head, Entries: entries})
	fresh := signedlog.Sign(t.signer, signedlog.Contents{Log: log, Parent: signedlog.Head{Incarnation: t.taken.Head.Incarnation + 1}, Entries: entries})
	return []*message.Message{{Revisions: &revision.Note{All: true}}, {Push: rival}, {Push: t.forged}, {Push: fresh}}
}
