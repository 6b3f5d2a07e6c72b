package deploy

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// Update is a machine's share, for a directory that holds an earlier one.
type Update struct {
	// Era is the root's.
	Era      revision.Era
	Manifest manifest
	Scenario []byte
	Machine  transport.Identity
	Keys     []Keys
	// Discard names processes that have all their copies elsewhere.
	Discard []message.Addr
}

// Install writes what is new in an update, and returns the processes whose keys it
// has replaced. The manifest goes last, so a power cut leaves the old share or the new.
func (d *Directory) Install(u Update) (rekeyed []message.Addr, err error) {
	if u.Manifest.Share != d.manifest.Share {
		return nil, fmt.Errorf("this is the share of %s, not of %s", d.manifest.Share, u.Manifest.Share)
	}
	if err := d.checkEra(u); err != nil {
		return nil, err
	}
	for _, k := range u.Keys {
		who, err := k.Identity.Names()
		if err != nil {
			return nil, err
		}
		if !slices.Contains(Roles, who.Role) { // its name becomes a path
			return nil, fmt.Errorf("the share has keys for %q, which is no process", who)
		}
		if held, err := d.ReadKeys(who); err == nil && !k.replaces(held) {
			continue
		}
		if err := errors.Join(makeFolder(d.Path, ProcessDir(who)), files.RewriteChecked(d.FileOf(who, keysFile), k)); err != nil {
			return nil, err
		}
		rekeyed = append(rekeyed, who)
	}
	if own := new(transport.Identity); d.Spread() && (files.ReadChecked(d.File(machineFile), own) != nil || own.Generation() < u.Machine.Generation() || own.CA != u.Machine.CA) {
		err = files.RewriteChecked(d.File(machineFile), u.Machine)
	}
	// Only a control machine's scenario has the webhook's URL.
	losesControl := d.HasControlFolder() && !slices.ContainsFunc(u.Keys, Keys.ofControl)
	if text, _ := os.ReadFile(d.File(ScenarioFile)); (rekeyed != nil || losesControl) && !bytes.Equal(text, u.Scenario) {
		err = errors.Join(err, files.Write(d.File(ScenarioFile), u.Scenario))
	}
	var held manifest
	if u.Manifest.Era == d.manifest.Era { // or else those known here are the lost network's
		u.Manifest.Changes = d.changes.get().With(u.Manifest.Changes)
	}
	whole := files.ReadChecked(d.File(ManifestFile), &held) == nil
	if whole && held.follows(u.Manifest) { // its sender has been overtaken by another operator
		changes := u.Manifest.Changes
		u.Manifest = held
		u.Manifest.Changes = changes
	}
	// On one machine the manifest is the root's, which has written it, unless the update is from a copy of that.
	if err != nil || !d.Spread() && !u.Manifest.follows(held) || whole && sameJSON(held, u.Manifest) {
		return rekeyed, err
	}
	if err := d.syncFolders(rekeyed); err != nil {
		return nil, err
	}
	return rekeyed, d.writeManifest(u.Manifest)
}

// syncFolders makes durable the names in some processes' folders, and in those above them. Each file was synced as it was written.
func (d *Directory) syncFolders(processes []message.Addr) (err error) {
	folders := []string{"."}
	for _, who := range processes {
		folders = append(folders, string(who.Role), ProcessDir(who))
	}
	for _, folder := range slices.Compact(slices.Sorted(slices.Values(folders))) {
		err = errors.Join(err, files.Sync(d.File(folder)))
	}
	return err
}

// ofControl reports whether the keys are a control process's.
func (k Keys) ofControl() bool {
	who, err := k.Identity.Names()
	return err == nil && who.Role == message.Control
}

// replaces reports whether the keys are under another root, of a later generation, for another address, or for a roster that has grown.
func (k Keys) replaces(held Keys) bool {
	if k.Identity.CA != held.Identity.CA {
		return true
	}
	if k.Generation != held.Generation {
		return k.Generation > held.Generation
	}
	return k.API != nil && (held.API == nil || !slices.Equal(k.API.Servers(), held.API.Servers())) ||
		k.Storage != nil && len(k.Storage.Pairs) > len(held.Storage.Pairs) ||
		k.Growth != nil && len(k.Growth.Signed) > 0 && (held.Growth == nil || len(k.Growth.Signed) > len(held.Growth.Signed))
}

func sameJSON(a, b any) bool {
	textA, errA := json.Marshal(a)
	textB, errB := json.Marshal(b)
	return errA == nil && errB == nil && bytes.Equal(textA, textB)
}

// LeftBehind returns the processes that have a folder in this share, and run elsewhere or have been removed.
func (d *Directory) LeftBehind() (left []message.Addr) {
	for _, role := range Roles {
		folders, _ := os.ReadDir(filepath.Join(d.Path, string(role)))
		for _, folder := range folders {
			index, err := strconv.Atoi(folder.Name())
			if who := (message.Addr{Role: role, Index: index}); err == nil && index >= 0 && index < d.Count(role) && (!d.Has(who) || d.HostOf(who) != d.manifest.Share) {
				left = append(left, who)
			}
		}
	}
	return left
}

// HasControlFolder reports whether a control process has its keys here, though it may have left.
func (d *Directory) HasControlFolder() bool {
	found, _ := fs.Glob(os.DirFS(d.Path), string(message.Control)+"/*/"+keysFile) // the pattern is valid
	return found != nil
}

// DiscardFolders removes the keys and stores of those of the processes that run elsewhere.
func (d *Directory) DiscardFolders(processes []message.Addr) (err error) {
	for _, who := range d.LeftBehind() {
		if slices.Contains(processes, who) {
			refusal := cmp.Or(d.CheckSpent(who), d.checkNoneSetAside(who))
			if err = errors.Join(err, refusal); refusal == nil {
				err = errors.Join(err, d.removeFolder(who))
			}
		}
	}
	return err
}

// checkNoneSetAside keeps a folder that has a damaged store. That cannot be compared with other copies, so only a person deletes it.
func (d *Directory) checkNoneSetAside(who message.Addr) error {
	aside := pebbledisk.SetAsideNear(d.DataDir(who))
	if len(aside) == 0 {
		return nil
	}
	return fmt.Errorf("the folder of %s is left as it is, since a store that was set aside as damaged may have what no other has: "+
		"read %s with 'levee salvage', and then delete it", who, listNames(aside))
}

// removeFolder leaves nothing of a process, but for a mount point, and an upgrade's copy on a disk of its own.
func (d *Directory) removeFolder(who message.Addr) error {
	entries, err := os.ReadDir(d.File(ProcessDir(who)))
	if err = cmp.Or(err, pebbledisk.Remove(d.DataDir(who))); err != nil {
		return err
	}
	hasCopy := false
	for _, entry := range entries {
		if isFarFallback(entry.Name()) {
			hasCopy = true
		} else if entry.Name() != StoreDir {
			err = errors.Join(err, os.RemoveAll(d.FileOf(who, entry.Name())))
		}
	}
	if mounted := errors.Is(os.Remove(d.DataDir(who)), syscall.EBUSY); err != nil || mounted || hasCopy {
		return err
	}
	return os.RemoveAll(d.File(ProcessDir(who)))
}

// refreshShare keeps the copy of a machine's share in this directory up to date,
// unless a supervisor runs from it. It deletes no store: one may have run from it.
func (w shareWriter) refreshShare(host string) error {
	share, err := Open(w.SharePath(host))
	if err != nil {
		return nil //nolint:nilerr // no copy is kept here
	}
	held, err := Lock(share.Path)
	if err != nil {
		return nil //nolint:nilerr // its supervisor is told instead
	}
	defer func() { _ = held.Close() }()
	u, err := w.update(host)
	if err != nil {
		return err
	}
	if _, err := share.Install(u); err != nil {
		return err
	}
	share = share.After(u)
	return share.DiscardFolders(slices.DeleteFunc(share.LeftBehind(), func(who message.Addr) bool {
		_, err := os.Stat(share.DataDir(who))
		return err == nil
	}))
}

// ProveMachine shows the certificate that the caller asks for: its pin, a process's, or else the machine's own.
func (d *Directory) ProveMachine(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
	if isPinName(hello.ServerName) {
		return d.provePin(hello)
	}
	if slices.Contains(hello.SupportedProtos, lineProtocol) {
		return d.proveSwitchboard(hello)
	}
	var k Keys
	if who, ok := transport.Addressee(hello.ServerName); ok && slices.Contains(Roles, who.Role) {
		k, err = d.ReadKeys(who)
	} else {
		err = files.ReadChecked(d.File(machineFile), &k.Identity)
	}
	if err != nil {
		return nil, err
	}
	return k.Identity.Admitting(message.Addr{Role: message.Operator}, callProtocol)
}

// StartTimeout is how long a machine may take to start the processes of an Update.
const StartTimeout = time.Minute
