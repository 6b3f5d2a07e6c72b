// Package knob switches trials on and off in a running process, and counts what an answer costs under each.
package knob

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// The trials.
const (
	NoShare = 1 << iota
	NoRecent
	NoWarm
	AllCores
	FewReleased
	ManyReleased
	LazyWatch
	KeepCore
	InlineFlush
	LazyDeadline
	WideWindow
)

var names = strings.Fields("noshare norecent nowarm allcores few many lazy keep inline deadline wide")

var on, answers atomic.Int64

// On reports whether a trial is.
func On(k int64) bool { return on.Load()&k != 0 }

// Answered counts one.
func Answered() { answers.Add(1) }

func cpu() float64 {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return float64(u.Utime.Nano()+u.Stime.Nano()) / 1e3
}

func set(text string) {
	var bits int64
	for name := range strings.SplitSeq(text, ".") {
		if i := slices.Index(names, name); i >= 0 {
			bits |= 1 << i
		}
	}
	on.Store(bits)
}

// Try takes ?sets=base,lazy,lazy.keep&rounds=50. It gives each set's rate and CPU over the first's: the median of the rounds, with its 95% interval.
func Try(w http.ResponseWriter, r *http.Request) {
	sets := strings.Split(r.FormValue("sets"), ",")
	rounds, _ := strconv.Atoi(r.FormValue("rounds"))
	defer set(sets[0])
	rates, costs := make([][]float64, len(sets)), make([][]float64, len(sets))
	for range rounds {
		for _, i := range rand.Perm(len(sets)) {
			set(sets[i])
			time.Sleep(12 * time.Millisecond)
			began, n, used := time.Now(), answers.Load(), cpu()
			time.Sleep(38 * time.Millisecond)
			count := float64(max(1, answers.Load()-n))
			rates[i], costs[i] = append(rates[i], count/time.Since(began).Seconds()), append(costs[i], (cpu()-used)/count)
		}
	}
	for i := 0; i < len(sets) && rounds > 0; i++ {
		fmt.Fprintln(w, sets[i], ratio(rates[i], rates[0], i == 0), ratio(costs[i], costs[0], i == 0))
	}
}

func ratio(of, over []float64, first bool) string {
	all := slices.Clone(of)
	if first {
		slices.Sort(all)
		return fmt.Sprintf("%.0f", all[len(all)/2])
	}
	for i := range all {
		all[i] /= over[i]
	}
	slices.Sort(all)
	half := 0
	for (half+1)*(half+1) <= len(all) {
		half++
	}
	return fmt.Sprintf("%.3f (%.3f-%.3f)", all[len(all)/2], all[max(0, len(all)/2-half)], all[min(len(all)-1, len(all)/2+half)])
}
