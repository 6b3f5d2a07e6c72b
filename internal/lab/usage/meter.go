// Package usage measures where a machine's time goes while it runs part of a network, and the floor
// that no request can beat there. It reads /proc, and finds nothing without it.
package usage

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
)

// Load is the role of the process that sends the queries.
const Load = "load"

// Sample is a machine's counters at one moment. Times are in seconds, and mean something only beside another Sample.
type Sample struct {
	At      time.Time `json:"at"`
	Machine Machine   `json:"machine"`
	// Roles has the network's processes, and Controls each control process again.
	Roles    map[string]Role `json:"roles"`
	Controls map[int]Control `json:"controls,omitempty"`
}

// Machine is of the cores that the Meter's process may use.
type Machine struct {
	Cores     int     `json:"cores"`
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"`
	// Disk is idle time in which something waited for the disk. Withheld is what the host gave to others.
	Disk     float64 `json:"disk"`
	Withheld float64 `json:"withheld"`
	Idle     float64 `json:"idle"`
	// SentMB is over every interface, the loopback too.
	SentMB float64 `json:"sent_mb"`
}

// Role is the processes of one role together.
type Role struct {
	Processes int `json:"processes"`
	// Cores is the sum of Computing and Kernel. Queued is the time that threads waited for a core.
	Cores     float64 `json:"cores"`
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"`
	Queued    float64 `json:"queued"`
	// Megabytes is the proportional set size (PSS).
	Megabytes float64 `json:"pss_mb"`
}

// Control is one control process. LockHeld is nil if it gave no metrics.
type Control struct {
	Cores    float64  `json:"cores"`
	LockHeld *float64 `json:"lock_held,omitempty"`
}

// Meter follows the processes that run from a directory. They come and go, so it adds up their times as it goes.
type Meter struct {
	dir string
	// loadPID is 0 unless the load is measured too.
	loadPID int
	// last has each process's own counters when it was last seen.
	last     map[int]Role
	roles    map[string]Role
	controls map[int]Control
}

// NewMeter returns a Meter of the network in dir, and of the load's process unless that is 0.
func NewMeter(dir string, loadPID int) *Meter {
	return &Meter{dir: dir, loadPID: loadPID, last: map[int]Role{}, roles: map[string]Role{}, controls: map[int]Control{}}
}

// Tick notes the CPU times alone, which is cheap. What a process uses between its last Tick and its end is not counted.
func (m *Meter) Tick() { m.visit(false) }

// Sample reads every thread and walks every page table, so it should be called seldom.
func (m *Meter) Sample(ctx context.Context) Sample {
	info := m.visit(true)
	s := Sample{At: time.Now(), Machine: machine(), Roles: maps.Clone(m.roles), Controls: maps.Clone(m.controls)}
	var asking sync.WaitGroup
	var noting sync.Mutex
	for index, control := range m.controls {
		asking.Go(func() {
			control.LockHeld = lockHeld(ctx, m.dir, info, index)
			noting.Lock()
			defer noting.Unlock()
			s.Controls[index] = control
		})
	}
	asking.Wait()
	return s
}

func (m *Meter) visit(thorough bool) *deploy.Info {
	info, err := deploy.ReadInfo(m.dir)
	if err != nil {
		info = new(deploy.Info)
	}
	for name, role := range m.roles {
		if role.Processes = 0; thorough {
			role.Megabytes = 0
		}
		m.roles[name] = role
	}
	for _, p := range append(info.Processes, deploy.ProcessInfo{Role: Load, PID: m.loadPID}) {
		last := m.last[p.PID]
		now, running := read(p.PID, last, thorough)
		if !running {
			continue
		}
		m.last[p.PID] = now
		role := m.roles[string(p.Role)]
		role.Processes++
		role.Cores += now.Cores - last.Cores
		role.Computing += now.Computing - last.Computing
		role.Kernel += now.Kernel - last.Kernel
		role.Queued += max(0, now.Queued-last.Queued) // a thread that ends takes its count with it
		role.Megabytes += now.Megabytes
		if m.roles[string(p.Role)] = role; p.Role == message.Control {
			m.controls[p.Index] = Control{Cores: m.controls[p.Index].Cores + now.Cores - last.Cores}
		}
	}
	return info
}

// read returns a process's counters. Unless it is thorough, Queued stays as it last was, and Megabytes is 0.
func read(pid int, last Role, thorough bool) (now Role, running bool) {
	const ticksPerSecond = 100
	process, err := procfs.NewProc(pid)
	if err != nil {
		return now, false
	}
	stat, err := process.Stat()
	if err != nil {
		return now, false
	}
	now = Role{Cores: stat.CPUTime(), Computing: float64(stat.UTime) / ticksPerSecond, Kernel: float64(stat.STime) / ticksPerSecond, Queued: last.Queued}
	if thorough {
		now.Queued, now.Megabytes = 0, MegabytesOf(pid)
		threads, _ := procfs.AllThreads(pid) // none if it has just ended
		for _, thread := range threads {
			waits, _ := thread.Schedstat()
			now.Queued += time.Duration(waits.WaitingNanoseconds).Seconds()
		}
	}
	return now, true
}

// MegabytesOf returns a process's PSS, or 0 if it has ended.
func MegabytesOf(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	rollup, _ := process.ProcSMapsRollup()
	return float64(rollup.Pss) / 1e6
}

func machine() (m Machine) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return m
	}
	self, err := proc.Self()
	if err != nil {
		return m
	}
	// What cannot be read stays 0.
	status, _ := self.NewStatus()
	stat, _ := proc.Stat()
	links, _ := proc.NetDev()
	for _, core := range status.CpusAllowedList {
		if t, online := stat.CPU[int64(core)]; online {
			m.Cores++
			m.Computing, m.Kernel = m.Computing+t.User+t.Nice, m.Kernel+t.System+t.IRQ+t.SoftIRQ
			m.Disk, m.Withheld, m.Idle = m.Disk+t.Iowait, m.Withheld+t.Steal, m.Idle+t.Idle
		}
	}
	m.SentMB = float64(links.Total().TxBytes) / 1e6
	return m
}

// lockHeld returns the seconds for which a control process has held its lock since it began, or nil if it does not say.
func lockHeld(ctx context.Context, dir string, info *deploy.Info, index int) *float64 {
	place := index
	if info.Numbers != nil {
		place = slices.Index(info.Numbers, index)
	}
	config, err := client.ReadConfig(dir)
	if err != nil || place < 0 || place >= len(config.Servers) {
		return nil
	}
	config.Servers = config.Servers[place : place+1]
	c, err := client.New(config)
	if err != nil {
		return nil
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	reply, err := c.Do(ctx, http.MethodGet, "/metrics", nil)
	if err != nil {
		return nil
	}
	var held float64
	for line := range bytes.Lines(reply.Body) {
		if words := bytes.Fields(line); bytes.HasPrefix(line, []byte("levee_lock_held_seconds_sum")) {
			seconds, _ := strconv.ParseFloat(string(words[len(words)-1]), 64)
			held += seconds
		}
	}
	return &held
}
