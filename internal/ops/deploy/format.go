package deploy

import (
	"errors"
	"syscall"

	"example.com/levee/internal/platform/files"
)

// The format in network.json keeps an earlier release from a directory that it would misread. It never falls.
// See journal/one-format.md.
//
// Format 1 differs from 2 only in having no checksums and no RootKeys, and in that each share lists every machine.
const (
	// amendedFormat keeps a release that knows no amendments from running the network under its first plan.
	amendedFormat = 3
	// format is that of a directory which this release has made, or has served from.
	format = 4
)

// RaiseFormat makes earlier releases refuse the directory. Until then, a start that fails can go back to one.
// It waits for any command that has the root open, since that may be writing the manifest.
func (d *Directory) RaiseFormat() (err error) {
	if d.manifest.Format == format {
		return nil
	}
	lock, err := openLock(d.File(rootLockFile))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	var held manifest
	if err := files.ReadChecked(d.File(ManifestFile), &held); err != nil || held.Format == format {
		return err
	}
	held.Format = format
	return d.writeManifest(held)
}

// OnTrial reports whether the network can still go back to an earlier release. It must then store nothing that this would misread.
func (d *Directory) OnTrial() bool { return d.manifest.Format < format }

// writeManifest replaces the directory's manifest, but keeps its format if that has been raised since m was read.
func (d *Directory) writeManifest(m manifest) error {
	var held manifest
	if files.ReadChecked(d.File(ManifestFile), &held) == nil {
		m.Format = max(m.Format, held.Format)
	}
	return files.RewriteChecked(d.File(ManifestFile), m)
}
