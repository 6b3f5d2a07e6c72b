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

// coreSets keeps the clients and their checks apart from what is measured, and from the rest of the network, whose replies it waits for.
type coreSets struct{ all, measured, clients, network unix.CPUSet }

func splitCores(measured, clients string) (c coreSets, err error) {
	if err := unix.SchedGetaffinity(0, &c.all); err != nil {
		return c, err
	}
	c.network = c.all
	err = c.take(&c.measured, measured)
	if clients != "" {
		err = errors.Join(err, c.take(&c.clients, clients))
	}
	for n := len(c.all) * 64; clients == "" && c.clients.Count()+1 < c.network.Count(); n-- {
		if c.network.IsSet(n) {
			c.clients.Set(n)
			c.network.Clear(n)
		}
	}
	if err == nil && (c.network.Count() == 0 || c.clients.Count() == 0) {
		err = errors.New("the clients and the network each need a core besides those of -cores")
	}
	return c, err
}

// take moves some cores from the network to another set.
func (c *coreSets) take(to *unix.CPUSet, list string) error {
	numbers, err := api.ParseSubregions(list) // the same notation
	if err != nil {
		return fmt.Errorf("cores %s: use the form 0-3", list)
	}
	for _, n := range numbers {
		if !c.network.IsSet(n) {
			return fmt.Errorf("cores %s: core %d is not free for this program", list, n)
		}
		to.Set(n)
		c.network.Clear(n)
	}
	return nil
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

// datagramsSent counts the machine's. Under load nearly all are probes and their replies.
func datagramsSent() float64 {
	self, _ := procfs.Self() // the cores have been set through the same files
	if snmp, err := self.Snmp(); err == nil && snmp.Udp.OutDatagrams != nil {
		return *snmp.Udp.OutDatagrams
	}
	return 0
}
