// Package knob switches trial changes on and off in a running process, 25 times a second, and counts the CPU for an answer under each setting.
package knob

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

var state struct {
	_       [64]byte
	mask    atomic.Int64
	_       [64]byte
	answers atomic.Int64
	_       [64]byte
}

// On reports whether a change is on.
func On(bit int64) bool { return state.mask.Load()&bit != 0 }

// Answered counts an answer.
func Answered() { state.answers.Add(1) }

func read() (cpu, answers float64, at time.Time) {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t)
	return float64(t.Nano()) / 1e3, float64(state.answers.Load()), time.Now()
}

// Run waits for a file that has a number of rounds and some masks, and writes the results beside it.
func Run() {
	for path := fmt.Sprint(os.TempDir(), "/knobs-", os.Getpid()); ; time.Sleep(200 * time.Millisecond) {
		text, err := os.ReadFile(path)
		if err != nil || len(text) == 0 {
			continue
		}
		_ = os.Remove(path)
		words := strings.Fields(string(text))
		rounds, _ := strconv.Atoi(words[0])
		masks := words[1:]
		sums, each := make([][3]float64, len(masks)), make([][]float64, len(masks))
		for range rounds {
			for _, i := range rand.Perm(len(masks)) {
				m, _ := strconv.ParseInt(masks[i], 0, 64)
				state.mask.Store(m)
				time.Sleep(4 * time.Millisecond)
				c0, a0, t0 := read()
				time.Sleep(20 * time.Millisecond)
				c1, a1, t1 := read()
				sums[i] = [3]float64{sums[i][0] + c1 - c0, sums[i][1] + a1 - a0, sums[i][2] + t1.Sub(t0).Seconds()}
				each[i] = append(each[i], (c1-c0)/(a1-a0+1))
			}
		}
		var out []byte
		for i, s := range sums {
			var ratios []float64
			for r := range rounds {
				ratios = append(ratios, each[i][r]/each[0][r])
			}
			slices.Sort(ratios)
			spread := int(math.Sqrt(float64(rounds)))
			out = fmt.Appendf(out, "%5s %6.0f/s mean %.1f ratio %.3f (%.3f-%.3f)\n", masks[i], s[1]/s[2], s[0]/s[1], ratios[rounds/2], ratios[rounds/2-spread], ratios[rounds/2+spread])
		}
		m, _ := strconv.ParseInt(masks[len(masks)-1], 0, 64)
		state.mask.Store(m)
		_ = os.WriteFile(path+".out", out, 0o600)
	}
}
