package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
)

// SharePath returns where a machine's share is put by default.
func (d *Directory) SharePath(host string) string { return filepath.Join(d.Path, sharesDir, host) }

func (d *Directory) checkHost(host string) error {
	switch {
	case len(d.Hosts()) == 0:
		return fmt.Errorf("%s was made for one machine, so it has no host %q", d.Path, host)
	case !slices.ContainsFunc(d.Hosts(), func(h Host) bool { return h.Name == host }):
		return fmt.Errorf("the network in %s has no host %q", d.Path, host)
	}
	return nil
}

// FindShare returns the path of a machine's share. dir may be that share, or the directory that holds
// all of them.
func FindShare(dir, host string) (string, error) {
	d, err := Open(dir)
	switch {
	case err != nil:
		return "", err
	case d.manifest.Share == host:
		return dir, nil
	case d.manifest.Share != "":
		return "", fmt.Errorf("%s is the share of %s, not of %s", dir, d.manifest.Share, host)
	}
	if err := d.checkHost(host); err != nil {
		return "", err
	}
	if _, err := os.Stat(d.SharePath(host)); err != nil {
		return "", fmt.Errorf("%s has no share for %s: make it with 'levee init --host %[2]s'", dir, host)
	}
	return d.SharePath(host), nil
}

// WriteShare makes a directory with all that one machine needs, and no other
// machine's secrets. It can be made again for a machine that was lost.
func (d *Directory) WriteShare(host, path string, field FieldReader) error {
	w, err := d.newShareWriter(field)
	if err = errors.Join(err, d.checkHost(host)); err != nil {
		return err
	}
	share, err := w.write(host, path)
	if err != nil {
		return err
	}
	for _, who := range w.processes[host] {
		if store := w.restoredStore(who); store != "" {
			if err := errors.Join(pebbledisk.Copy(store, share.DataDir(who)), files.CedeAll(share.File(ProcessDir(who)))); err != nil {
				return err
			}
		}
	}
	return share.commit()
}

// WriteShares makes every machine's share of a new network. If that fails or
// ctx ends, it removes the network, so that the same command can be given again.
func (d *Directory) WriteShares(ctx context.Context, field FieldReader) (err error) {
	var made []string
	defer func() {
		if err != nil {
			err = errors.Join(err, d.remove(made))
		}
	}()
	for _, h := range d.Hosts() {
		if _, err := os.Stat(d.SharePath(h.Name)); err != nil {
			made = append(made, d.SharePath(h.Name))
		}
	}
	return d.writeShares(ctx, field, func() error { return nil })
}

// writeShares gives no share its manifest until all else is durable, with whatever fill adds to them.
func (d *Directory) writeShares(ctx context.Context, field FieldReader, fill func() error) error {
	w, err := d.newShareWriter(field)
	if err != nil {
		return err
	}
	var shares []*Directory
	for _, h := range d.Hosts() {
		if err := ctx.Err(); err != nil {
			return err
		}
		share, err := w.write(h.Name, d.SharePath(h.Name))
		if err != nil {
			return err
		}
		shares = append(shares, share)
	}
	if err := errors.Join(fill(), files.SyncTree(d.Path)); err != nil {
		return err
	}
	for _, share := range shares {
		if err := errors.Join(files.WriteChecked(share.File(ManifestFile), share.manifest), files.Sync(share.Path)); err != nil {
			return err
		}
	}
	return nil
}

// remove undoes Create for several machines.
func (d *Directory) remove(shares []string) (err error) {
	for _, name := range []string{ManifestFile, ScenarioFile, InfoFile, publicFile, authorityFile, operatorFile} {
		err = errors.Join(err, os.RemoveAll(d.File(name)), os.RemoveAll(d.File(name+files.ChecksumSuffix)))
	}
	for _, share := range shares {
		err = errors.Join(err, os.RemoveAll(share))
	}
	return err
}

// shareWriter holds what is read or worked out once for all shares.
type shareWriter struct {
	*Directory
	issuer issuer
	// caller is what the holder of the CA's key shows to machines.
	caller    transport.Identity
	field     Field
	processes map[string][]message.Addr
	// places has each of the first machines with its place among those of each of its roles.
	places map[string]Host
}

func (d *Directory) newShareWriter(field FieldReader) (w shareWriter, err error) {
	w = shareWriter{Directory: d, places: map[string]Host{}}
	for _, h := range d.manifest.Hosts {
		h.Places = map[message.Role]int{}
		w.places[h.Name] = h
	}
	for role, hosts := range d.hosts {
		for place, h := range hosts {
			w.places[h.Name].Places[role] = place
		}
	}
	if w.issuer, err = d.issuer(); err != nil {
		return w, err
	}
	w.Directory = d.Under(w.issuer.book.State()) // a crash may have left the manifest behind
	w.issuer.public, w.processes = w.issuer.public.Under(w.Plan), w.ByHost()
	if w.caller, err = w.issuer.operator.CA.Issue(message.Addr{Role: message.Operator}); err != nil {
		return w, err
	}
	w.field, err = field(w.Directory)
	return w, err
}

// write makes all of a share but its manifest.
func (w shareWriter) write(host, path string) (*Directory, error) {
	if err := requireUnused(path); err != nil {
		return nil, err
	}
	u, err := w.withoutKeys(host)
	if err != nil {
		return nil, err
	}
	share := &Directory{Path: path, Placement: w.Placement, manifest: u.Manifest}
	return share, errors.Join(
		share.writeKeys(w.issuer, w.processes[host]),
		files.WriteChecked(share.File(machineFile), u.Machine),
		files.Write(share.File(ScenarioFile), u.Scenario),
	)
}

// update makes a share to be sent.
func (w shareWriter) update(host string) (Update, error) {
	u, err := w.withoutKeys(host)
	for _, who := range w.processes[host] {
		k, failure := w.keysOf(who, w.issuer)
		u.Keys, err = append(u.Keys, k), cmp.Or(err, failure)
	}
	return u, err
}

func (w shareWriter) withoutKeys(host string) (u Update, err error) {
	u.Era = w.issuer.book.State().Era
	if u.Manifest, u.Scenario = w.manifest, w.field.Scenario; !w.Spread() {
		return u, nil
	}
	u.Manifest.Share, u.Manifest.Changes = host, w.changes.get()
	u.Manifest.Hosts, u.Manifest.HostCounts = w.knownTo(host), map[message.Role]int{}
	for role, hosts := range w.hosts {
		u.Manifest.HostCounts[role] = len(hosts)
	}
	if !slices.ContainsFunc(w.processes[host], func(who message.Addr) bool { return who.Role == message.Control }) {
		u.Scenario = w.field.WithoutSecrets
	}
	u.Machine, err = w.issuer.operator.CA.ReissueServer(w.changes.get().Machines[host].Generation, machineName(host))
	return u, err
}

// knownTo returns a machine and those that it calls. Were all listed in every
// share, the shares would grow with the square of their number.
func (w shareWriter) knownTo(host string) (known []Host) {
	names := []string{host}
	for _, who := range w.Center() { // for cluster.json, and for links
		names = append(names, w.HostOf(who))
	}
	for _, who := range w.processes[host] {
		for _, called := range w.calledBy(who) {
			names = append(names, w.HostOf(called))
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if h, first := w.places[name]; first { // one that was added is among the changes
			known = append(known, h)
		}
	}
	return known
}

// calledBy returns every radio that a process may dial.
func (w shareWriter) calledBy(who message.Addr) (called []message.Addr) {
	add := func(role message.Role, index int) { called = append(called, message.Addr{Role: role, Index: index}) }
	switch who.Role {
	case message.Control, message.Gateway:
		for i := range w.Count(message.Radio) { // for the console's map
			add(message.Radio, i)
		}
	case message.Radio:
		for _, i := range w.field.Neighbours(who.Index) {
			add(message.Radio, i)
		}
	default:
		add(message.Radio, w.RadioOf(w.Served(who).First))
	}
	return called
}
