package deploy

import (
	"cmp"
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// The manifest can be behind the revisions that are kept beside it. The command that made
// them may have been killed, the machine may have been away, or the file may be from a backup.

// AsKnownTo returns the directory under the revisions that it and some of its processes have kept. It changes
// nothing, so they may be running. Like them, it passes over a damaged file.
func (d *Directory) AsKnownTo(processes ...message.Addr) *Directory {
	kept, signers := KeptRevisions(d.Path), revision.Signers{}
	for _, who := range processes {
		if !HasStore(who) {
			continue
		}
		kept = append(kept, KeptRevisions(d.File(ProcessDir(who)))...)
		if signers.Root == nil {
			if k, err := d.ReadKeys(who); err == nil { // or else another's will do
				signers = k.emptyBook().Signers
			}
		}
	}
	own := *d
	own.changes = newChanges(d.changes.get())
	return own.Under(signers.StateOf(kept))
}

// CatchUp brings the manifest up to the revisions, if it would otherwise run
// another plan or leave out a process that has moved here. The caller has the directory's lock.
func (d *Directory) CatchUp() (*Directory, error) {
	left := d.LeftBehind()
	latest := d.AsKnownTo(append(d.On(d.Share()), left...)...)
	belongs := func(who message.Addr) bool { return latest.Has(who) && latest.HostOf(who) == d.Share() }
	behind := latest.Plan != d.Plan || slices.ContainsFunc(left, belongs)
	if latest.Era() != d.Era() { // the manifest may be the backup's. A share's may have other moves, so only a new share will do
		behind, latest.manifest.Keyed = !d.Spread() && latest.Era() == eraOf(d.Path), min(latest.manifest.Keyed, len(latest.Plan.Growth))
	}
	if !behind {
		return d, nil
	}
	latest.manifest.Changes = latest.changes.get()
	return latest, d.writeManifest(latest.manifest)
}

// follows reports whether a manifest has a later plan than another of its era, or the same with more sensors keyed.
func (m manifest) follows(other manifest) bool {
	return m.Era == other.Era && cmp.Or(cmp.Compare(len(m.Amendments), len(other.Amendments)), cmp.Compare(m.Keyed, other.Keyed)) > 0
}

// AwaitsKeys reports whether a process has been added or moved here by a command that has yet to bring its keys.
func (d *Directory) AwaitsKeys(who message.Addr) bool {
	_, moved := d.changes.seat(who)
	return (moved || !d.origin().Has(who)) && !exists(d.FileOf(who, keysFile)) && !exists(d.FileOf(who, LogFile))
}
