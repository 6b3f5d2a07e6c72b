package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// manifest is network.json: what every process may know. It is written last,
// so a directory that has one is whole.
type manifest struct {
	Format           int           `json:"format"`
	Network          roster.Config `json:"network"`
	RadioSize        int           `json:"radio_size"`
	ProcessPerSensor bool          `json:"process_per_sensor,omitempty"`
	Hosts            []Host        `json:"hosts,omitempty"`
	// First is how the processes were first placed on those.
	First firstPlacement `json:"first_placement,omitzero"`
	// RootKeys says that storage nodes' first signing keys follow from the root, which no process has.
	RootKeys bool `json:"root_keys,omitempty"`
	// StampKeys says that sensors have keys for stamps. All have them or none, since a relay drops what has a wrong stamp.
	StampKeys bool `json:"stamp_keys,omitempty"`
	// Record keeps a truth log on every machine.
	Record bool `json:"record,omitempty"`
	// Share names the machine whose keys the directory holds, if only one's.
	Share string `json:"share,omitempty"`
	// HostCounts is how many machines may take each role, if Hosts lists only some.
	HostCounts map[message.Role]int `json:"host_counts,omitempty"`
	// Changes is what the revisions have since made of Hosts.
	Changes revision.Placement `json:"changes,omitzero"`
	// Amendments is what they have since made of Network.
	Amendments []roster.Amendment `json:"amendments,omitempty"`
	// Keyed counts the steps of growth whose sensors may be given keys: see PlanChange.
	Keyed int `json:"keyed,omitempty"`
	// Era is that of the restore which made the directory. Earlier releases left it out.
	Era revision.Era `json:"era,omitempty"`
	// Stamped says that the restore stamped its stores, so that one with no stamp is another network's.
	Stamped bool `json:"stamped,omitempty"`
	// Practice says that the network is a copy, or descends from one. It posts no alarms, and its readings are imported nowhere.
	Practice bool `json:"practice,omitempty"`
}

// Directory is a cluster's directory, or one machine's share of it.
type Directory struct {
	Path string
	Placement
	manifest manifest
	// keptEra is that of the revisions, unless the manifest is Stamped.
	keptEra revision.Era
	// unsealed are the secret files of a backup's directory, which are not on its disk.
	unsealed PlanFiles
}

// ErrNoNetwork is why Open fails on a directory in which none was made.
var ErrNoNetwork = errors.New("holds no network: start one with 'levee up', or name another with --dir")

// Open reads an existing directory.
func Open(path string) (*Directory, error) {
	if err := checkRestored(path); err != nil {
		return nil, err
	}
	var m manifest
	if err := files.ReadChecked(filepath.Join(path, ManifestFile), &m); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w", path, ErrNoNetwork)
	} else if err != nil {
		return nil, err
	}
	if m.Format < 1 || m.Format > format || m.RadioSize < 1 {
		return nil, fmt.Errorf("%s is in format %d; this version of levee reads formats 1 to %d", path, m.Format, format)
	}
	d, err := m.at(path)
	if err == nil && !m.Stamped {
		d.keptEra = d.readKeptEra()
	}
	return d, err
}

func (m manifest) at(path string) (*Directory, error) {
	plan, err := roster.NewPlan(m.Network)
	if err != nil {
		return nil, err
	}
	d := &Directory{Path: path, manifest: m,
		Placement: Placement{Layout{plan.Under(m.Amendments), m.RadioSize, m.ProcessPerSensor}, hostsByRole(m.Hosts), m.First.among(m.Hosts), newChanges(m.Changes)}}
	switch {
	case m.HostCounts != nil:
		d.hosts, err = someHostsByRole(m.Hosts, m.HostCounts)
	case len(m.Hosts) > 0:
		err = d.origin().checkRoles(d.hosts)
	}
	return d, err
}

// Under returns the directory with the plan that the revisions give, unless it knows a later one.
func (d *Directory) Under(s *revision.State) *Directory {
	d = d.entering(s.MarkedEra)
	return d.with(s.Placement, s.Plan(d.Plan))
}

// After is Under for an Update that has been installed.
func (d *Directory) After(u Update) *Directory {
	if u.Manifest.Era > d.manifest.Era {
		d.changes.known.Store(new(u.Manifest.Changes))
	}
	d = d.entering(u.Manifest.Era)
	d = d.with(u.Manifest.Changes, d.Plan.Under(u.Manifest.Amendments))
	d.keptEra = max(d.keptEra, u.Era)
	return d
}

func (d *Directory) with(changes revision.Placement, plan *roster.Plan) *Directory {
	d.changes.learn(changes)
	amended := *d
	if amended.Plan = plan; plan != d.Plan {
		amended.manifest.Format, amended.manifest.Amendments = max(d.manifest.Format, amendedFormat), amended.Plan.Amendments()
	}
	return &amended
}

// Network describes a new network.
type Network struct {
	Config roster.Config
	// ProcessPerSensor is as in Layout.
	ProcessPerSensor bool
	// Scenario is kept as the directory's scenario file.
	Scenario []byte
	// Check may refuse the layout, before anything is written.
	Check func(Layout) error
}

// Options say how a new network is spread over machines, and when it starts.
type Options struct {
	// Hosts is empty for one machine.
	Hosts []Host
	// Record keeps a truth log, against which every answer can be checked. That gain has no figure,
	// and its cost was not measured. It is off because radio processes then get the Authority's
	// secret. Turn it on for a drill or a trial, never for a network in service. See journal/checker.md.
	Record bool
	// Start is when the first period begins. The default is soon.
	Start time.Time
	// Fill, if set, writes the first contents of the stores. Unless it succeeds, the directory holds no network.
	Fill func(*Directory) error
}

// maxRadioSize keeps a radio process within a fraction of a core.
const maxRadioSize = 50

func (dep Options) manifest(n Network) manifest {
	m := manifest{Format: format, RootKeys: true, StampKeys: true, Network: n.Config, RadioSize: maxRadioSize, ProcessPerSensor: n.ProcessPerSensor, Hosts: dep.Hosts}
	m.Record = dep.Record && len(dep.Hosts) > 0
	subregions := len(m.Network.Sensors)
	if m.ProcessPerSensor {
		m.RadioSize = 10 // a socket for each sensor costs a radio more
	}
	if radios := len(hostsByRole(dep.Hosts)[message.Radio]); radios > 0 {
		m.RadioSize = min(m.RadioSize, divideUp(subregions, radios))
	}
	if !dep.Start.IsZero() {
		m.Network.Start = roster.TimeOf(dep.Start.Truncate(time.Millisecond))
	}
	return m
}

// Lead returns the time that one machine needs to start every process, and its sensors to find routes.
func (d *Directory) Lead() time.Duration {
	each := 40 * time.Millisecond
	if d.ProcessPerSensor {
		each = 4 * time.Second
	}
	return 6*time.Second + time.Duration(d.Plan.Subregions())*each
}

func (d *Directory) startSoon() {
	d.Plan.Start = roster.TimeOf(time.Now().Add(d.Lead()).Truncate(time.Millisecond))
	d.manifest.Network.Start = d.Plan.Start
}

// TruthDir returns where the truth log is kept.
func (d *Directory) TruthDir() string { return d.File(truthDir) }

// DataDir returns where a process keeps its store.
func (d *Directory) DataDir(who message.Addr) string { return d.FileOf(who, StoreDir) }

// Authority reads the Authority's secret, which no machine's share holds.
func (d *Directory) Authority() (a keys.Authority, err error) {
	err = files.ReadChecked(d.File(authorityFile), &a)
	return a, err
}

// File returns the path of a name in the directory.
func (d *Directory) File(name string) string { return filepath.Join(d.Path, name) }

// FileOf returns the path of a name in a process's folder.
func (d *Directory) FileOf(who message.Addr, name string) string {
	return filepath.Join(d.Path, ProcessDir(who), name)
}

// Resolve finds a process's port. On one machine each takes any free port,
// and leaves a note of it.
func (d *Directory) Resolve(who message.Addr) (string, error) {
	if d.Spread() {
		return d.Address(who), nil
	}
	address, err := os.ReadFile(d.FileOf(who, AddressFile))
	return string(address), err
}

// ControlURLs lists the API's addresses among several machines, by number. Those of removed processes are there too.
func (d *Directory) ControlURLs() []string {
	urls := make([]string, d.Plan.Controls())
	for i := range urls {
		urls[i] = "https://" + d.Address(message.Addr{Role: message.Control, Index: i})
	}
	return urls
}

// GatewayURLs is ControlURLs for the gateways.
func (d *Directory) GatewayURLs() (urls []string) {
	for i := range d.Plan.Gateways {
		urls = append(urls, "https://"+d.Address(message.GatewayAddr(i)))
	}
	return urls
}

// AddChecksums covers the plan, and the keys of the given processes, where they have none, as in format 1.
func (d *Directory) AddChecksums(processes []message.Addr) {
	for _, name := range []string{ManifestFile, authorityFile, operatorFile} {
		files.AddChecksum(d.File(name))
	}
	for _, who := range processes {
		files.AddChecksum(d.FileOf(who, keysFile))
	}
}

// Share names the machine whose share the directory is. It is empty if the directory holds the whole network.
func (d *Directory) Share() string { return d.manifest.Share }

// Records reports whether every machine keeps a truth log.
func (d *Directory) Records() bool { return d.manifest.Record }
