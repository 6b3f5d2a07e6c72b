package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"example.com/levee/internal/node/transport"
	"example.com/levee/internal/proto/message"
)

// update is a machine's share, for a directory that holds an earlier one.
type update struct {
	Manifest manifest
	Scenario []byte
	Machine  transport.Identity
	Keys     []Keys
	// Discard names processes that have all their copies elsewhere.
	Discard []message.Addr
}

// install writes what is new in an update, and returns the processes whose keys it
// has replaced. The manifest goes last, so a power cut leaves the old share or the new.
func (d *Directory) install(u update) (rekeyed []message.Addr, err error) {
	if u.Manifest.Share != d.manifest.Share {
		return nil, fmt.Errorf("this is the share of %s, not of %s", d.manifest.Share, u.Manifest.Share)
	}
	for _, k := range u.Keys {
		who, err := k.Identity.Names()
		if err != nil {
			return nil, err
		}
		if held, err := d.readKeys(who); err == nil && !k.replaces(held) {
			continue
		}
		if err := rewriteChecked(d.fileOf(who, keysFile), k); err != nil {
			return nil, err
		}
		rekeyed = append(rekeyed, who)
	}
	if own := new(transport.Identity); readChecked(d.file(machineFile), own) != nil || own.Generation() < u.Machine.Generation() {
		err = rewriteChecked(d.file(machineFile), u.Machine)
	}
	if text, _ := os.ReadFile(d.file(scenarioFile)); rekeyed != nil && !bytes.Equal(text, u.Scenario) {
		err = errors.Join(err, writeDurably(d.file(scenarioFile), u.Scenario))
	}
	var held manifest
	u.Manifest.Changes = d.changes.get().With(u.Manifest.Changes)
	if err != nil || readChecked(d.file(manifestFile), &held) == nil && sameJSON(held, u.Manifest) {
		return rekeyed, err
	}
	if err := syncFilesystem(d.Path); err != nil {
		return nil, err
	}
	return rekeyed, rewriteChecked(d.file(manifestFile), u.Manifest)
}

// replaces reports whether the keys are of a later generation, or for another address.
func (k Keys) replaces(held Keys) bool {
	return k.Generation > held.Generation ||
		k.Generation == held.Generation && k.API != nil && (held.API == nil || !slices.Equal(k.API.Servers(), held.API.Servers()))
}

func sameJSON(a, b any) bool {
	textA, errA := json.Marshal(a)
	textB, errB := json.Marshal(b)
	return errA == nil && errB == nil && bytes.Equal(textA, textB)
}

// leftBehind returns the processes that have a folder in this share, and run elsewhere.
func (d *Directory) leftBehind() (left []message.Addr) {
	for _, role := range Roles {
		folders, _ := os.ReadDir(filepath.Join(d.Path, string(role)))
		for _, folder := range folders {
			index, err := strconv.Atoi(folder.Name())
			if who := (message.Addr{Role: role, Index: index}); err == nil && index >= 0 && index < d.Count(role) && d.HostOf(who) != d.manifest.Share {
				left = append(left, who)
			}
		}
	}
	return left
}

// discardFolders removes the keys and stores of those of the processes that run elsewhere.
func (d *Directory) discardFolders(processes []message.Addr) (err error) {
	for _, who := range d.leftBehind() {
		if slices.Contains(processes, who) {
			err = errors.Join(err, os.RemoveAll(d.file(processDir(who))))
		}
	}
	return err
}

// refreshShare keeps the copy of a machine's share in this directory up to date,
// unless a supervisor runs from it. It deletes no store: one may have run from it.
func (w shareWriter) refreshShare(host string) error {
	share, err := Open(w.SharePath(host))
	if err != nil {
		return nil //nolint:nilerr // no copy is kept here
	}
	held, err := lock(share.Path)
	if err != nil {
		return nil //nolint:nilerr // its supervisor is told instead
	}
	defer func() { _ = held.Close() }()
	u, err := w.update(host)
	if err != nil {
		return err
	}
	if _, err := share.install(u); err != nil {
		return err
	}
	share.changes.learn(u.Manifest.Changes)
	return share.discardFolders(slices.DeleteFunc(share.leftBehind(), func(who message.Addr) bool {
		_, err := os.Stat(share.DataDir(who))
		return err == nil
	}))
}
