package deploy

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// Keys is a process's keys.json. Only its own role's fields are set.
type Keys struct {
	Identity transport.Identity `json:"identity"`
	// Generation counts its rekeys and moves. Revisions are those known when the keys were made.
	Generation int               `json:"generation,omitempty"`
	Revisions  []revision.Signed `json:"revisions,omitempty"`

	Storage *keys.Storage `json:"storage,omitempty"`
	// Public has the first keys of a storage node's neighbours or, for a control process, of all.
	Public *keys.Public `json:"public,omitempty"`

	Sensors map[roster.SensorID]keys.Sensor `json:"sensors,omitempty"`
	Growth  *keys.Notices                   `json:"growth,omitempty"`
	// Observer lets a radio tell real readings from forged ones in the truth log.
	Observer *keys.Authority `json:"observer,omitempty"`

	Authority *keys.Authority `json:"authority,omitempty"`
	Access    *Access         `json:"access,omitempty"`
	// API is a control process's or gateway's certificate among several machines.
	API *transport.Identity `json:"api,omitempty"`
}

// emptyBook is for a storage or control process.
func (k Keys) emptyBook() *revision.Book {
	signers, _ := k.signers() // without the CA's key, no revision of the root's is genuine
	return revision.NewBook(signers)
}

// signers is for a storage node, a control process or a gateway.
func (k Keys) signers() (revision.Signers, error) {
	if k.Authority != nil {
		return signersOf(k.Identity, k.Authority.Key(), k.Authority.Former)
	}
	return signersOf(k.Identity, k.Public.Authority, k.Public.Former)
}

// Operator is operator.json: the secrets that no process is given.
type Operator struct {
	CA     transport.CA `json:"ca"`
	Access Access       `json:"access"`
	// First has the storage nodes' first keys once the root has been replaced, since those followed from an earlier one.
	First map[int]ed25519.PublicKey `json:"first,omitempty"`
}

func (o Operator) root() keys.Root { return keys.RootOf([]byte(o.CA.Key)) }

// public is for a root that has replaced another.
func (o Operator) public(a keys.Authority) *keys.Public {
	return &keys.Public{Authority: a.Key(), Former: a.Former, Storage: o.First}
}

// Operator reads the secrets, which no machine's share holds.
func (d *Directory) Operator() (o Operator, err error) {
	err = files.ReadChecked(d.File(operatorFile), &o)
	if d.manifest.Share != "" && errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s is one machine's share; this needs the directory that 'levee init' made", d.Path)
	}
	return o, err
}

// Create plans a new network in a directory that holds none, and makes the
// Authority's keys. WriteShares then makes each machine's.
func Create(path string, n Network, dep Options) (*Directory, error) {
	d, err := dep.place(path, n)
	if err != nil {
		return nil, err
	}
	if err := n.Check(d.Layout); err != nil {
		return nil, err
	}
	if err := cmp.Or(d.dropUnfilled(), requireUnused(path)); err != nil {
		return nil, err
	}
	var authority keys.Authority
	_, _ = rand.Read(authority.Secret[:]) // never fails
	o := Operator{Access: Access{Token: rand.Text(), ViewerToken: rand.Text()}}
	o.CA, err = transport.NewCA()
	if err != nil {
		return nil, err
	}
	if len(dep.Hosts) > 0 {
		o.Access.CA = o.CA.Certificate
	}
	from, err := d.newIssuer(authority, o, func(error) {})
	if err != nil {
		return nil, err
	}
	err = errors.Join(
		files.WriteChecked(d.File(authorityFile), authority),
		files.WriteChecked(d.File(operatorFile), o),
		files.WriteJSON(d.File(publicFile), from.public),
		files.Write(d.File(ScenarioFile), n.Scenario),
	)
	if err != nil {
		return nil, err
	}
	if len(dep.Hosts) > 0 {
		info := d.BlankInfo().Under(d.Plan, d.ControlURLs(), d.GatewayURLs())
		info.Access = o.Access
		err = files.WriteJSON(d.File(InfoFile), info)
	} else {
		err = d.writeKeys(from, d.On(""))
	}
	if err == nil && dep.Fill != nil {
		err = d.fill(dep.Fill)
	}
	if err != nil {
		return nil, err
	}
	return d, d.commit()
}

// requireUnused refuses to write over a network, or over what is left of one:
// new keys would make its stored data unreadable.
func requireUnused(path string) error {
	if err := checkRestored(path); err != nil {
		return err
	}
	stores, _ := filepath.Glob(filepath.Join(path, "*", "*", StoreDir+"*", "*[0-9]*"))
	if _, err := os.Stat(filepath.Join(path, ManifestFile)); err == nil {
		return fmt.Errorf("%s already holds a network: use another directory", path)
	}
	if len(stores) > 0 {
		return fmt.Errorf("%s holds a network's data but not its %s: restore that from a backup, or use another directory", path, ManifestFile)
	}
	// An attempt that was given up leaves its keys beside the scenario.
	keyFiles, _ := filepath.Glob(filepath.Join(path, "*", "*", keysFile))
	for _, name := range []string{ScenarioFile, InfoFile, publicFile, authorityFile, operatorFile, revisionsFile, truthDir} {
		if _, err := os.Stat(filepath.Join(path, name)); err == nil && len(keyFiles) == 0 {
			return fmt.Errorf("%s already has a %s, which a new network would replace: use another directory", path, name)
		}
	}
	return nil
}

// commit makes the keys durable, and then the manifest that says they exist.
// The first can take seconds on a busy disk, so the start is set after it.
func (d *Directory) commit() error {
	if err := files.SyncTree(d.Path); err != nil {
		return err
	}
	if d.Plan.Start == 0 {
		d.startSoon()
	}
	return errors.Join(files.RewriteChecked(d.File(ManifestFile), d.manifest), files.Sync(d.Path))
}

// Discard forgets a new network that never became ready, so that the next
// attempt does not resume it and owe readings for the time between. Logs stay.
func (d *Directory) Discard() error {
	err := errors.Join(os.Remove(d.File(ManifestFile)), os.RemoveAll(d.TruthDir()), os.RemoveAll(d.File(WebhookFile)))
	for _, who := range d.On("") {
		err = errors.Join(err, pebbledisk.Remove(d.DataDir(who)), os.RemoveAll(d.FileOf(who, revisionsFile)))
	}
	return err
}

// ReadKeys reads a process's keys, and refuses a file that was made for another process.
func (d *Directory) ReadKeys(who message.Addr) (k Keys, err error) {
	path := d.FileOf(who, keysFile)
	if err := files.ReadChecked(path, &k); err != nil {
		return k, err
	}
	switch named, err := k.Identity.Names(); {
	case err != nil:
		return k, fmt.Errorf("%s is damaged: %w", path, err)
	case named != who:
		return k, fmt.Errorf("%s holds the keys of %s", path, named)
	case who.Role == message.Storage && (k.Storage == nil || k.Public == nil),
		InCenter(who.Role) && (k.Authority == nil || k.Access == nil):
		return k, fmt.Errorf("%s is damaged: a key is missing", path)
	}
	return k, nil
}

func (d *Directory) writeKeys(from issuer, processes []message.Addr) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, who := range processes {
		group.Go(func() error {
			k, err := d.keysOf(who, from)
			if err != nil {
				return err
			}
			return files.WriteChecked(d.FileOf(who, keysFile), k)
		})
	}
	return group.Wait()
}
