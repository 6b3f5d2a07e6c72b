package usage

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Rates is what a machine did over some time. Its times are in cores, and SentMB is for a second.
type Rates struct {
	Machine Machine `json:"machine"`
	// The Processes and Megabytes of Roles are the most that were sampled.
	Roles map[string]Role `json:"roles"`
	// BusiestControl has the most cores of any control process, and the highest share of the time that one held its lock.
	BusiestControl Control `json:"busiest_control"`
}

// Over returns the Rates from the first of one machine's samples to the last. Fewer than two give none.
func Over(samples []Sample) Rates {
	if len(samples) < 2 {
		return Rates{}
	}
	first, last := samples[0], samples[len(samples)-1]
	rate := func(from, to float64) float64 { return (to - from) / last.At.Sub(first.At).Seconds() }
	a, b := first.Machine, last.Machine
	r := Rates{Roles: map[string]Role{}, Machine: Machine{
		Cores: b.Cores, Computing: rate(a.Computing, b.Computing), Kernel: rate(a.Kernel, b.Kernel), Disk: rate(a.Disk, b.Disk),
		Withheld: rate(a.Withheld, b.Withheld), Idle: rate(a.Idle, b.Idle), SentMB: rate(a.SentMB, b.SentMB),
	}}
	for name, b := range last.Roles {
		a := first.Roles[name]
		role := Role{Cores: rate(a.Cores, b.Cores), Computing: rate(a.Computing, b.Computing), Kernel: rate(a.Kernel, b.Kernel), Queued: rate(a.Queued, b.Queued)}
		for _, s := range samples {
			role.Processes, role.Megabytes = max(role.Processes, s.Roles[name].Processes), max(role.Megabytes, s.Roles[name].Megabytes)
		}
		r.Roles[name] = role
	}
	for index, b := range last.Controls {
		r.BusiestControl.Cores = max(r.BusiestControl.Cores, rate(first.Controls[index].Cores, b.Cores))
		if held, known := lockShare(samples, index); known && (r.BusiestControl.LockHeld == nil || held > *r.BusiestControl.LockHeld) {
			r.BusiestControl.LockHeld = &held
		}
	}
	return r
}

// lockShare leaves out the times in which a process gave no metrics, or began again.
func lockShare(samples []Sample, index int) (share float64, known bool) {
	var held, seconds float64
	for i := 1; i < len(samples); i++ {
		if from, to := samples[i-1].Controls[index].LockHeld, samples[i].Controls[index].LockHeld; from != nil && to != nil && *to >= *from {
			held, seconds = held+*to-*from, seconds+samples[i].At.Sub(samples[i-1].At).Seconds()
		}
	}
	return held / seconds, seconds > 0
}

// String is a table in cores, with a row for each role and one for the machine.
func (r Rates) String() string {
	if r.Machine.Cores == 0 {
		return ""
	}
	var b strings.Builder
	out := tabwriter.NewWriter(&b, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(out, "cores\tcomputing\tkernel\twaiting for a core\tdisk\twithheld\tidle\tsent MB/s\t\n")
	for _, name := range slices.Sorted(maps.Keys(r.Roles)) {
		role := r.Roles[name]
		fmt.Fprintf(out, "%d %s\t%.2f\t%.2f\t%.2f\t\t\t\t\t\n", role.Processes, name, role.Computing, role.Kernel, role.Queued)
	}
	m := r.Machine
	fmt.Fprintf(out, "all %d\t%.2f\t%.2f\t\t%.2f\t%.2f\t%.2f\t%.1f\t\n", m.Cores, m.Computing, m.Kernel, m.Disk, m.Withheld, m.Idle, m.SentMB)
	_ = out.Flush() // into memory
	return b.String()
}
