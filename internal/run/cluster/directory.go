package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

// format numbers the layout of a cluster's directory. Format 1 differs only in
// having no checksums and no RootKeys, and in that each share lists every machine.
const format = 2

// manifest is network.json: what every process may know. It is written last,
// so a directory that has one is whole.
type manifest struct {
	Format           int           `json:"format"`
	Network          roster.Config `json:"network"`
	RadioSize        int           `json:"radio_size"`
	ProcessPerSensor bool          `json:"process_per_sensor,omitempty"`
	Hosts            []Host        `json:"hosts,omitempty"`
	// RootKeys says that storage nodes' first signing keys follow from the root, which no process has.
	RootKeys bool `json:"root_keys,omitempty"`
	// Record keeps a truth log on every machine.
	Record bool `json:"record,omitempty"`
	// Share names the machine whose keys the directory holds, if only one's.
	Share string `json:"share,omitempty"`
	// HostCounts is how many machines may take each role, if Hosts lists only some.
	HostCounts map[message.Role]int `json:"host_counts,omitempty"`
	// Changes is what the revisions have since made of Hosts.
	Changes revision.Placement `json:"changes,omitzero"`
}

// Directory is a cluster's directory, or one machine's share of it.
type Directory struct {
	Path string
	Placement
	manifest manifest
}

var errNoNetwork = errors.New("holds no network: start one with 'levee up', or name another with --dir")

// Open reads an existing directory.
func Open(path string) (*Directory, error) {
	var m manifest
	if err := readChecked(filepath.Join(path, manifestFile), &m); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w", path, errNoNetwork)
	} else if err != nil {
		return nil, err
	}
	if m.Format < 1 || m.Format > format || m.RadioSize < 1 {
		return nil, fmt.Errorf("%s is in format %d; this version of levee reads formats 1 to %d", path, m.Format, format)
	}
	return m.at(path)
}

func (m manifest) at(path string) (*Directory, error) {
	plan, err := roster.NewPlan(m.Network)
	if err != nil {
		return nil, err
	}
	d := &Directory{path, Placement{Layout{plan, m.RadioSize, m.ProcessPerSensor}, hostsByRole(m.Hosts), newChanges(m.Changes)}, m}
	switch {
	case m.HostCounts != nil:
		d.hosts, err = someHostsByRole(m.Hosts, m.HostCounts)
	case len(m.Hosts) > 0:
		err = d.checkRoles(d.hosts)
	}
	return d, err
}

// Deployment is how a new network is spread over processes and machines.
type Deployment struct {
	// Hosts is empty for one machine.
	Hosts []Host
	// Record keeps a truth log. For that, radio processes get the Authority's secret.
	Record bool
	// Start is when the first period begins. The default is soon.
	Start time.Time
}

// maxRadioSize keeps a radio process within a fraction of a core.
const maxRadioSize = 50

func (dep Deployment) manifest(sc *scenario.Scenario) manifest {
	m := manifest{Format: format, RootKeys: true, Network: sc.Config(0), RadioSize: maxRadioSize, ProcessPerSensor: sc.Deployment.SensorsPerProcess == 1, Hosts: dep.Hosts}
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

// startSoon leaves one machine the time to start every process, and its
// sensors the time to find routes.
func (d *Directory) startSoon() {
	each := 40 * time.Millisecond
	if d.ProcessPerSensor {
		each = 4 * time.Second
	}
	start := time.Now().Add(6*time.Second + time.Duration(d.Plan.Subregions())*each)
	d.Plan.Start = roster.TimeOf(start.Truncate(time.Millisecond))
	d.manifest.Network.Start = d.Plan.Start
}

// Scenario reads what the simulated field does.
func (d *Directory) Scenario() (*scenario.Scenario, error) {
	sc, err := scenario.Load(d.file(scenarioFile), scenario.Overrides{})
	if err == nil && !slices.Equal(sc.Config(0).Sensors, d.Plan.Sensors) {
		err = fmt.Errorf("%s has other sensors than %s: restore it from a backup", d.file(scenarioFile), manifestFile)
	}
	return sc, err
}

// TruthDir returns where the truth log is kept.
func (d *Directory) TruthDir() string { return d.file(truthDir) }

// DataDir returns where a process keeps its store.
func (d *Directory) DataDir(who message.Addr) string { return d.fileOf(who, dataDir) }

// Authority reads the Authority's secret, which no machine's share holds.
func (d *Directory) Authority() (a keys.Authority, err error) {
	err = readChecked(d.file(authorityFile), &a)
	return a, err
}

func (d *Directory) file(name string) string { return filepath.Join(d.Path, name) }

func (d *Directory) fileOf(who message.Addr, name string) string {
	return filepath.Join(d.Path, processDir(who), name)
}

// Resolve finds a process's port. On one machine each takes any free port,
// and leaves a note of it.
func (d *Directory) Resolve(who message.Addr) (string, error) {
	if d.spread() {
		return d.address(who), nil
	}
	address, err := os.ReadFile(d.fileOf(who, addressFile))
	return string(address), err
}

// controlURLs lists the API's addresses among several machines.
func (d *Directory) controlURLs() []string {
	urls := make([]string, d.Plan.Controls())
	for i := range urls {
		urls[i] = "https://" + d.address(message.Addr{Role: message.Control, Index: i})
	}
	return urls
}
