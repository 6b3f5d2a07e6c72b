package deploy

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// masterFile is in the master key's folder, beside each machine's pin.
const masterFile = "master.key"

// Master is the key that may replace a network's root. It is a stored format.
type Master struct {
	// Network and Era keep it from being used with another network's directory, or with a copy for practice.
	Network string       `json:"network"`
	Era     revision.Era `json:"era,omitempty"`
	CA      transport.CA `json:"ca"`

	// machines is what the directory knew as the key was read. A machine that has been rekeyed may be in other hands, so its
	// pin must be of its line's generation. No rekey that is learnt afterwards counts, or a thief could outdate each new pin.
	machines map[string]revision.Machine
}

// ReadMaster reads the network's master key from its folder, or from its file.
func (d *Directory) ReadMaster(path string) (*Master, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, masterFile)
	}
	m := &Master{machines: d.Changes().Machines}
	if err := files.ReadJSON(path, m); err != nil {
		return nil, err
	}
	switch _, err := transport.Identity(m.CA).KeyPair(); {
	case err != nil:
		return nil, fmt.Errorf("%s is damaged, or is no master key: give the folder that 'levee master-key' made", path)
	case m.Network != d.Plan.ID():
		return nil, fmt.Errorf("%s is the master key of network %s, and %s holds network %s", path, m.Network, d.Path, d.Plan.ID())
	case m.Era != d.KnownEra():
		return nil, fmt.Errorf("a restore lies between %s and %s: a restored network needs a master key of its own, in another folder", path, d.Path)
	}
	return m, nil
}

// PinPath returns where a machine's pin is, in the master key's folder.
func PinPath(folder, host string) string { return filepath.Join(folder, host+"."+PinFile) }

// EnsureMaster gives a folder the network's master key and a pin for each machine, where it lacks them.
func (d *Directory) EnsureMaster(folder string) (m *Master, made bool, err error) {
	if err := d.checkMasterFolder(folder); err != nil {
		return nil, false, err
	}
	if m, err = d.ReadMaster(folder); errors.Is(err, fs.ErrNotExist) {
		m, made = &Master{Network: d.Plan.ID(), Era: d.KnownEra(), machines: d.Changes().Machines}, true
		if m.CA, err = transport.NewCA(); err == nil {
			err = files.WriteJSON(filepath.Join(folder, masterFile), m)
		}
	}
	if err != nil {
		return nil, false, err
	}
	for _, h := range d.Hosts() {
		if err := m.ensurePin(PinPath(folder, h.Name), h.Name); err != nil {
			return nil, false, err
		}
	}
	return m, made, files.SyncTree(folder)
}

func (m *Master) ensurePin(path, host string) (err error) {
	var pin transport.Identity
	generation := m.machines[host].Generation
	if files.ReadJSON(path, &pin) == nil && pin.CA == m.CA.Certificate && pin.Generation() >= generation {
		return nil
	}
	if pin, err = m.CA.ReissueServer(generation, pinName(host)); err != nil {
		return err
	}
	return files.WriteJSON(path, pin)
}

// checkMasterFolder makes the folder, unless whoever steals the directory would get that too.
func (d *Directory) checkMasterFolder(folder string) error {
	if !d.Spread() {
		return errors.New("a network on one machine needs no master key: 'levee replace-root' in its own directory will do")
	}
	if err := d.CheckRoot(); err != nil {
		return err
	}
	if info, err := os.Stat(folder); err == nil && !info.IsDir() {
		return fmt.Errorf("%s is a file: name a folder, for the key and the pins", folder)
	}
	if err := files.MakeDir(folder); err != nil {
		return err
	}
	top, errTop := realPath(d.Path)
	own, errOwn := realPath(folder)
	if err := errors.Join(errTop, errOwn); err != nil || !strings.HasPrefix(own+"/", top+"/") {
		return err
	}
	_ = os.Remove(folder) // only if it is empty
	return fmt.Errorf("%s is within %s, and would be stolen with it: name a folder that is kept apart, such as on a stick", folder, d.Path)
}

// remote returns a client of a machine's supervisor, to which only that machine's pin can answer.
func (m *Master) remote(d *Directory, h Host) (r remote, err error) {
	caller, err := m.CA.Issue(message.Addr{Role: message.Operator})
	if err != nil {
		return r, err
	}
	settings, err := caller.Calling("", 0)
	if err != nil {
		return r, err
	}
	direct := func(h Host) remote {
		config := settings.Clone()
		config.ServerName = pinName(h.Name)
		return remote{name: h.Name, addresses: d.supervisorAddresses(h), tls: config}
	}
	if r = direct(h); h.onlyDials() {
		for _, at := range d.dialled() { // a call proves itself, whoever puts it through
			r.switchboards = append(r.switchboards, direct(at))
		}
	}
	r.tls.VerifyConnection = func(s tls.ConnectionState) error {
		if _, generation := transport.ServerShown(s); generation < m.machines[h.Name].Generation {
			return errors.New("its pin is from before it was rekeyed: if it is in your hands, give it the one that 'levee master-key' now makes")
		}
		return nil
	}
	return r, nil
}

// each calls so many machines at a time, and returns the replies of those that have answered, by name.
func each[Reply any](hosts []Host, atOnce int, reach func(Host) (remote, error), call func(remote) (Reply, error)) (map[string]Reply, error) {
	replies, failures := map[string]Reply{}, make([]error, len(hosts))
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i, h := range hosts {
		group.Go(func() error {
			var reply Reply
			machine, err := reach(h)
			if err == nil {
				reply, err = call(machine)
			}
			mu.Lock()
			defer mu.Unlock()
			if failures[i] = err; err == nil {
				replies[h.Name] = reply
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
	return replies, errors.Join(failures...)
}

// Unpinned returns the machines that do not answer to the master key, and why.
func (m *Master) Unpinned(ctx context.Context, d *Directory) (names []string, why error) {
	reach := func(h Host) (remote, error) { return m.remote(d, h) }
	pinned, why := each(d.Hosts(), machinesAtOnce, reach, func(machine remote) ([]message.Addr, error) {
		return machine.running(ctx)
	})
	for _, h := range d.Hosts() {
		if _, found := pinned[h.Name]; !found {
			names = append(names, h.Name)
		}
	}
	return names, why
}
