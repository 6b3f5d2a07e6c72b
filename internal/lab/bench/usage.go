package bench

import (
	"context"
	"maps"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"example.com/levee/internal/ops/deploy"
)

const (
	cpuEvery = 2 * time.Second
	// Reading a process's PSS walks its page tables, so it is done seldom.
	memoryEvery = time.Minute

	loadRole = "load"
)

// Usage is what the processes of one role took together.
type Usage struct {
	Processes int `json:"processes"`
	// Cores is CPU time over wall time.
	Cores float64 `json:"cores"`
	// Busiest is the cores of the one process that took most.
	Busiest float64 `json:"busiest_cores"`
	// Megabytes is the highest proportional set size (PSS) that was sampled.
	Megabytes float64 `json:"pss_mb"`
}

// meter samples processes by role. They come and go, so it adds up each one's
// CPU time as it goes. Without /proc it finds nothing.
type meter struct {
	dir   string
	began time.Time
	// cpu is each process's CPU time at the last sample, and used how much of that fell in the measured time.
	cpu, used map[int]float64
	usage     map[string]Usage
}

// measure returns the usage of the cluster in dir, and of this process as its
// load, from a time until ctx ends.
func measure(ctx context.Context, dir string, from time.Time) map[string]Usage {
	m := &meter{dir: dir, cpu: map[int]float64{}, used: map[int]float64{}, usage: map[string]Usage{}}
	select {
	case <-ctx.Done():
		return m.usage
	case <-time.After(time.Until(from)):
	}
	m.sample(false)
	m.began = time.Now()
	for n := 1; ctx.Err() == nil; n++ {
		select {
		case <-ctx.Done():
		case <-time.After(cpuEvery):
		}
		m.sample(ctx.Err() != nil || n%int(memoryEvery/cpuEvery) == 0)
	}
	elapsed := time.Since(m.began).Seconds()
	for role, u := range maps.Clone(m.usage) {
		u.Cores, u.Busiest = u.Cores/elapsed, u.Busiest/elapsed
		m.usage[role] = u
	}
	return m.usage
}

// megabytesOf returns a process's PSS, or 0 if it has ended.
func megabytesOf(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	rollup, _ := process.ProcSMapsRollup()
	return float64(rollup.Pss) / 1e6
}

func (m *meter) sample(memory bool) {
	pids := map[string][]int{loadRole: {os.Getpid()}}
	if info, err := deploy.ReadInfo(m.dir); err == nil {
		for _, p := range info.Processes {
			if p.PID != 0 {
				pids[string(p.Role)] = append(pids[string(p.Role)], p.PID)
			}
		}
	}
	for role, list := range pids {
		u, megabytes := m.usage[role], 0.0
		for _, pid := range list {
			process, err := procfs.NewProc(pid)
			if err != nil {
				continue
			}
			if stat, err := process.Stat(); err == nil {
				if !m.began.IsZero() {
					m.used[pid] += stat.CPUTime() - m.cpu[pid]
					u.Cores, u.Busiest = u.Cores+stat.CPUTime()-m.cpu[pid], max(u.Busiest, m.used[pid])
				}
				m.cpu[pid] = stat.CPUTime()
			}
			if memory {
				megabytes += megabytesOf(pid)
			}
		}
		u.Processes, u.Megabytes = max(u.Processes, len(list)), max(u.Megabytes, megabytes)
		m.usage[role] = u
	}
}
