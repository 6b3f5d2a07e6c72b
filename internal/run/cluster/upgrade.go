package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/release"
	"example.com/levee/internal/proto/message"
)

const (
	// TrialFlag has `levee up` print what Trial returns, and start nothing. Every later release must take it.
	TrialFlag    = "trial"
	trialTimeout = 30 * time.Second
	// lastCalls is how long a machine goes on after its order, since others get theirs through its switchboard.
	lastCalls = time.Second
	// rivalPatience is how long a prepared order holds up another. Two commands may each have machines that the other waits for.
	rivalPatience = 3 * time.Second
)

var ownProgram = sync.OnceValues(func() (release.Program, error) {
	path, err := os.Executable()
	if runningProgram != "" {
		path = runningProgram
	} else if err != nil {
		return release.Program{}, err
	}
	return release.Running(path)
})

// OwnProgram describes the program that is running, whatever has become of its file.
func OwnProgram() (release.Program, error) { return ownProgram() }

// Trial is OwnProgram, if this program can take over a directory whose stores are in the given format. It changes nothing.
func Trial(o Options, format string) (_ release.Program, err error) {
	if !disk.Opens(format) {
		return release.Program{}, fmt.Errorf("it cannot read stores in %s", format)
	}
	if o.Host != "" {
		if o.Dir, err = deploy.FindShare(o.Dir, o.Host); err != nil {
			return release.Program{}, err
		}
	}
	d, err := deploy.Open(o.Dir)
	if err == nil {
		_, err = ReadScenario(d)
	}
	if err == nil {
		err = mayListen(o, d)
	}
	if err != nil {
		return release.Program{}, err
	}
	return OwnProgram()
}

// mayListen fails if this program is not allowed one of a machine's ports. The kernel checks that before whether the port is free.
func mayListen(o Options, d *deploy.Directory) error {
	addresses := []string{o.Listen}
	if d.Spread() {
		for _, who := range d.On(o.Host) {
			if deploy.HasPort(who.Role) {
				addresses = append(addresses, bindAddress(d.Address(who)))
			}
		}
	}
	for _, address := range addresses {
		if address == "" {
			continue
		}
		if listener, err := net.Listen("tcp", address); err == nil {
			_ = listener.Close()
		} else if errors.Is(err, os.ErrPermission) {
			return fmt.Errorf("%w: give it the old program's capability, with 'setcap cap_net_bind_service=ep'", err)
		}
	}
	return nil
}

// serveUpgrades adds the calls of `levee upgrade`.
func (c *Cluster) serveUpgrades(mux *http.ServeMux) {
	if c.options.Succession != nil {
		mux.HandleFunc("GET /upgrade", c.answerRoot(c.giveState))
		mux.HandleFunc("POST /upgrade", c.answerRoot(c.takeOrder))
		mux.HandleFunc("PUT /upgrade", c.answerRoot(c.takeOrder))
		mux.HandleFunc("DELETE /upgrade", c.answerRoot(c.takeOrder))
	}
}

func (c *Cluster) giveState(w http.ResponseWriter, _ *http.Request) error {
	s := c.options.Succession
	program, err := OwnProgram()
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(deploy.MachineState{
		Run: s.run, Program: program, Ready: c.isPublished(), Running: c.runningProcesses(), Leaving: s.ordered.Load() != nil, Failure: s.inherited.Failure,
		NewShare: c.Directory().HasNewShare(),
	})
}

func (c *Cluster) takeOrder(w http.ResponseWriter, r *http.Request) error {
	s, d, call := c.options.Succession, c.Directory(), http.NewResponseController(w)
	words := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxFaultRequest))
	var order deploy.UpgradeOrder
	if err := errors.Join(call.EnableFullDuplex(), call.SetReadDeadline(time.Now().Add(2*deploy.StartTimeout)), words.Decode(&order)); err != nil {
		return err
	}
	if err := d.CheckOrder(order); err != nil {
		return err
	}
	for ; !s.taking.TryLock(); time.Sleep(50 * time.Millisecond) {
		if since := s.prepared.Load(); since != nil && time.Since(*since) > rivalPatience {
			return errors.New("another 'levee upgrade' is under way")
		}
	}
	defer s.taking.Unlock()
	if s.ordered.Load() != nil {
		return errors.New("it is restarting already")
	}
	switch r.Method {
	case http.MethodDelete:
		return d.DiscardFallback()
	case http.MethodPut:
		c.updating.Lock()
		defer c.updating.Unlock()
		return d.RaiseFormat()
	}
	next, err := c.prepare(order)
	if err != nil || call.Flush() != nil || !s.awaitWord(words) {
		_ = d.TidyFallback() // or else the next order does
		return err
	}
	s.ordered.Store(next)
	c.notify("restarting with %s", order.Program)
	time.AfterFunc(lastCalls, s.stop)
	return nil
}

// awaitWord reports whether the root confirms its order.
func (s *Succession) awaitWord(words *json.Decoder) (confirmed bool) {
	now := time.Now()
	s.prepared.Store(&now)
	defer s.prepared.Store(nil)
	return words.Decode(&confirmed) == nil && confirmed
}

// prepare does all of an order that can be done while the processes run.
func (c *Cluster) prepare(order deploy.UpgradeOrder) (*successor, error) {
	if runningProgram == "" {
		return nil, errors.New("only Linux can upgrade a running network")
	}
	d := c.Directory()
	name := os.Args[0] // not the executable's path, since a link may now lead to another
	if order.Back {
		name = d.FallbackProgram()
		if last := c.options.Succession.last; last != nil {
			name = last.Name()
		}
	}
	path, err := exec.LookPath(name)
	if err != nil {
		return nil, err
	}
	found, err := c.try(path)
	if err != nil {
		return nil, fmt.Errorf("%s cannot take over: %w", path, err)
	}
	if !found.Is(order.Program) {
		return nil, fmt.Errorf("%s is %s", path, found)
	}
	if kept, _ := release.Sum(d.FallbackProgram()); kept == found.SHA256 {
		return &successor{path: path}, nil // going back leaves the fallback as it is
	}
	var caughtUp []int
	for _, m := range c.members() {
		if m.who.Role != message.Control {
			continue
		}
		if ready, _ := m.state(); ready {
			caughtUp = append(caughtUp, m.who.Index)
		}
	}
	return &successor{path, handover{Fallback: d.FallbackProgram()}}, d.PrepareFallback(runningProgram, caughtUp)
}

// try gives a program this one's command line, as a trial.
func (c *Cluster) try(path string) (found release.Program, _ error) {
	ctx, cancel := context.WithTimeout(c.ctx, trialTimeout)
	defer cancel()
	trial := exec.CommandContext(ctx, path, slices.Concat([]string{"--" + TrialFlag + "=" + disk.Format}, os.Args[1:])...)
	if last := c.options.Succession.last; last != nil && path == last.Name() {
		trial.Path, trial.ExtraFiles = heldPath(3), []*os.File{last}
	}
	var said strings.Builder
	trial.Stderr, trial.WaitDelay = &said, time.Second
	out, err := trial.Output()
	if err != nil {
		line, _, _ := strings.Cut(said.String(), "\n")
		return found, fmt.Errorf("%w %s", err, line)
	}
	err = json.Unmarshal(out, &found)
	return found, err
}
