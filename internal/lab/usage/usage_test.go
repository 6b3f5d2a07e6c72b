package usage

import (
	"context"
	"errors"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/judge/check"
)

func TestRatesSpanARestartAndAMissedScrape(t *testing.T) {
	var samples []Sample
	for i, held := range []*float64{new(100.0), new(105.0), nil, new(1.0), new(2.0)} {
		n := float64(i)
		samples = append(samples, Sample{
			At: time.Unix(int64(10*i), 0), Machine: Machine{Cores: 4, Idle: 50 + 30*n},
			Roles:    map[string]Role{"control": {Processes: 2 - i%2, Cores: 7 + 5*n, Megabytes: 100 - (n-2)*(n-2)}},
			Controls: map[int]Control{0: {Cores: n}, 1: {Cores: 7 + 4*n, LockHeld: held}},
		})
	}
	r := Over(samples)
	if r.Machine.Idle != 3 || r.Roles["control"] != (Role{Processes: 2, Cores: 0.5, Megabytes: 100}) || r.BusiestControl.Cores != 0.4 || *r.BusiestControl.LockHeld != 0.3 {
		t.Errorf("%+v, with the lock held %v", r, *r.BusiestControl.LockHeld)
	}
}

func TestTheMeterSeesItsOwnProcess(t *testing.T) {
	s := NewMeter(t.TempDir(), os.Getpid()).Sample(t.Context())
	if found := s.Roles[Load].Megabytes > 0 && s.Machine.Cores == runtime.NumCPU() && len(s.Roles) == 1; found != (runtime.GOOS == "linux") {
		t.Errorf("%+v", s)
	}
}

func TestAPeerThatFailsIsLastInItsRound(t *testing.T) {
	well, dead := func(context.Context) error { return nil }, func(context.Context) error { return errors.New("refused") }
	f := Floor{Slowest: make([]int, 10)}
	f.add(round(t.Context(), slices.Insert(slices.Repeat([]Probe{well}, 9), 3, dead)))
	if f.Slowest[3] != 1 || f.Last.Quantile(1) != check.Infinite || f.Most.Quantile(1) == check.Infinite || f.One.Count() != 10 {
		t.Errorf("%v", &f)
	}
}
