package deploy

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// Info is cluster.json: how to reach a running cluster.
type Info struct {
	// Control has each replica's URL, shard by shard. That is by index, unless Numbers gives the indexes.
	Control []string `json:"control"`
	Numbers []int    `json:"control_numbers,omitempty"`
	// Standbys has their URLs by shard, and Gateways theirs by number.
	Standbys []string `json:"standbys,omitempty"`
	Gateways []string `json:"gateways,omitempty"`
	Access
	Subregions int `json:"subregions"`
	// The control process at place c answers for ShardSize subregions, from c/Replicas*ShardSize.
	ShardSize int `json:"shard_size"`
	Replicas  int `json:"replicas"`
	// Processes are this machine's.
	Processes []ProcessInfo `json:"processes"`
	// Supervisor is the loopback URL that takes faults for those processes.
	Supervisor      string `json:"supervisor,omitempty"`
	SupervisorToken string `json:"supervisor_token,omitempty"`
}

// Access is what a client of the API needs. A machine with no control
// process has none.
type Access struct {
	Token string `json:"token"`
	// ViewerToken may read but not act.
	ViewerToken string `json:"viewer_token"`
	// CA is the PEM certificate that signed the API's, if that uses TLS.
	CA string `json:"ca,omitempty"`
	// Generations says how often each process has been rekeyed, among several machines, in the order of Info.Control, Standbys and Gateways.
	Generations []int `json:"generations,omitempty"`
	// Era is that of the last restore.
	Era int `json:"era,omitempty"`
}

func (a Access) equal(b Access) bool { return reflect.DeepEqual(a, b) }

// ProcessInfo is one process. PID is 0 while it is not running, and Dir is
// relative to the cluster's directory.
type ProcessInfo struct {
	Role  message.Role `json:"role"`
	Index int          `json:"index"`
	PID   int          `json:"pid"`
	Dir   string       `json:"dir"`
}

// MarshalJSON writes a PID of 0 as null, since a script that passed 0 to kill
// would end its own process group.
func (p ProcessInfo) MarshalJSON() ([]byte, error) {
	type plain ProcessInfo
	if p.PID != 0 {
		return json.Marshal(plain(p))
	}
	return json.Marshal(struct {
		plain
		PID *int `json:"pid"`
	}{plain: plain(p)})
}

// BlankInfo returns the part of Info that follows from the plan.
func (d *Directory) BlankInfo() Info {
	return Info{Processes: []ProcessInfo{}}.Under(d.Plan, nil, nil)
}

// Under returns the Info with a plan's size, and the URLs of its control processes and gateways, which are given by number.
func (info Info) Under(plan *roster.Plan, urls, gateways []string) Info {
	info.Subregions, info.ShardSize, info.Replicas = plan.Subregions(), plan.ShardSize, plan.Replicas
	active := plan.ActiveControls()
	info.Control, info.Numbers = nil, nil
	for place, c := range active {
		if c < len(urls) {
			info.Control = append(info.Control, urls[c])
		}
		if c != place {
			info.Numbers = active
		}
	}
	info.Standbys, info.Gateways = nil, gateways
	for _, c := range plan.Standbys() {
		if c < len(urls) {
			info.Standbys = append(info.Standbys, urls[c])
		}
	}
	return info
}

// ReadInfo reads the cluster.json in dir.
func ReadInfo(dir string) (*Info, error) {
	info := new(Info)
	err := files.ReadJSON(filepath.Join(dir, InfoFile), info)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no cluster is ready in %s: start one with 'levee up', or name its directory with --dir", dir)
	}
	return info, err
}
