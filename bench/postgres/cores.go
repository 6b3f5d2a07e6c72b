//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"example.com/levee/api"
)

type coreSets struct{ all, measured, rest unix.CPUSet }

func splitCores(list string) (c coreSets, err error) {
	numbers, err := api.ParseSubregions(list) // the same notation
	if err != nil {
		return c, fmt.Errorf("-cores %s: use the form 0-3", list)
	}
	if err := unix.SchedGetaffinity(0, &c.all); err != nil {
		return c, err
	}
	c.rest = c.all
	for _, n := range numbers {
		if !c.all.IsSet(n) {
			return c, fmt.Errorf("-cores %s: this machine has no core %d", list, n)
		}
		c.measured.Set(n)
		c.rest.Clear(n)
	}
	if c.rest.Count() == 0 {
		return c, fmt.Errorf("-cores %s leaves no core for the clients and sensors", list)
	}
	return c, nil
}

// pin confines every thread of the processes. New threads and children inherit it.
func pin(pids []int, cores unix.CPUSet) error {
	for _, pid := range pids {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // none, if it has ended
		for _, thread := range threads {
			tid, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(tid, &cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("pinning process %d: %w", pid, err)
			}
		}
	}
	return nil
}

// stats returns what the kernel says of each process that has not ended.
func stats(pids []int) (all []procfs.ProcStat) {
	for _, pid := range pids {
		if process, err := procfs.NewProc(pid); err == nil {
			stat, _ := process.Stat() // zero if it has just ended
			all = append(all, stat)
		}
	}
	return all
}

// cpuTime returns the user and system time that each process has used.
func cpuTime(pids []int) map[int]time.Duration {
	used := map[int]time.Duration{}
	for _, stat := range stats(pids) {
		used[stat.PID] = time.Duration(stat.CPUTime() * float64(time.Second))
	}
	return used
}

// watchMemory follows the processes until peak is called, which returns the most that one had resident.
func watchMemory(pids []int) (peak func() int) {
	stop, most := make(chan struct{}), make(chan int)
	go func() {
		for bytes := 0; ; {
			for _, stat := range stats(pids) {
				bytes = max(bytes, stat.ResidentMemory())
			}
			select {
			case <-time.After(250 * time.Millisecond):
			case <-stop:
				most <- bytes
				return
			}
		}
	}()
	return func() int {
		close(stop)
		return <-most
	}
}

// sleepUntil is exact to some microseconds. time.Sleep may be a millisecond late, which would count as waiting.
func sleepUntil(t time.Time) {
	for time.Until(t) > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(time.Until(t)))), nil) // a signal only ends it early
	}
}
