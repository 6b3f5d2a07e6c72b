package cluster

import (
	"bytes"
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/world/scenario"
)

const (
	maxFaultRequest = 4 << 10
	maxFaultCallers = 128
)

// serveFaults takes faults on loopback, and on one machine a new plan, from whoever can read cluster.json.
func (c *Cluster) serveFaults() (url string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /faults", c.answerRoot(func(w http.ResponseWriter, r *http.Request) error {
		var f scenario.Fault
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxFaultRequest)).Decode(&f); err != nil {
			return err
		}
		return c.Apply(f)
	}))
	if c.options.Host == "" {
		mux.HandleFunc("POST /share", c.answerRoot(c.takeUpdate))
		c.serveUpgrades(mux)
		c.serveNewRoot(mux, func(*http.Request) bool { return true })
	}
	guarded := func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+c.info.SupervisorToken)) != 1 {
			http.Error(w, "the supervisor refused the token in cluster.json", http.StatusUnauthorized)
			return
		}
		mux.ServeHTTP(w, r)
	}
	server := &http.Server{Handler: http.HandlerFunc(guarded), ReadTimeout: 5 * time.Second, ConnState: transport.NewSocketTable(maxFaultCallers).Track}
	c.background.Go(func() { _ = server.Serve(listener) }) // ends with the next line
	context.AfterFunc(c.ctx, func() { _ = server.Close() })
	return "http://" + listener.Addr().String(), nil
}

// RestartIfHere restarts a process if it runs from dir, or from a share that is kept in dir.
func RestartIfHere(ctx context.Context, dir string, who message.Addr) (restarted bool, err error) {
	d, err := deploy.Open(dir)
	if err != nil {
		return false, err
	}
	info, err := deploy.ReadInfo(d.HomeOf(who))
	runs := func(p deploy.ProcessInfo) bool { return p.Role == who.Role && p.Index == who.Index && p.PID != 0 }
	if err != nil || !slices.ContainsFunc(info.Processes, runs) {
		return false, nil //nolint:nilerr // no supervisor runs here
	}
	err = Inject(ctx, d.HomeOf(who), scenario.Fault{What: scenario.Restart, Who: scenario.Target{Role: who.Role, Index: who.Index}})
	if errors.Is(err, syscall.ECONNREFUSED) {
		return false, nil // its cluster.json was left by a crash
	}
	return err == nil, err
}

// InjectEach is Inject for a fault that may strike a site or a run of nodes. Neighbours
// are placed on different machines, so there it strikes those that run on this
// one, and returns the others. It fails if none does.
func InjectEach(ctx context.Context, d *deploy.Directory, f scenario.Fault) (elsewhere []scenario.Target, _ error) {
	if f.Who.Role == scenario.Site && len(d.Hosts()) > 0 {
		there := struckBy(d.Layout, f)
		for _, who := range there {
			if d.HostOf(who) != cmp.Or(d.Share(), d.HostOf(there[0])) {
				elsewhere = append(elsewhere, scenario.Target{Role: who.Role, Index: who.Index})
			}
		}
	}
	if f.Who.More == 0 || len(d.Hosts()) == 0 {
		return elsewhere, Inject(ctx, d.Path, f)
	}
	var group errgroup.Group
	group.SetLimit(maxFaultCallers / 2)
	for _, one := range f.Each() {
		if runsHere(d, struckBy(d.Layout, one)[0]) {
			group.Go(func() error { return Inject(ctx, d.Path, one) })
		} else {
			elsewhere = append(elsewhere, one.Who)
		}
	}
	if len(elsewhere) > f.Who.More {
		return nil, fmt.Errorf("none of %s runs on this machine: give the command on theirs, such as %s", f.Who, d.HostOf(struckBy(d.Layout, f)[0]))
	}
	return elsewhere, group.Wait()
}

// runsHere reports whether the supervisor of this directory, or of a share that is kept in it, lists the process.
func runsHere(d *deploy.Directory, who message.Addr) bool {
	home := d.Path
	if d.Share() == "" {
		home = d.HomeOf(who)
	}
	info, err := deploy.ReadInfo(home)
	return err == nil && slices.ContainsFunc(info.Processes, func(p deploy.ProcessInfo) bool { return p.Role == who.Role && p.Index == who.Index })
}

// Inject has the supervisor of the cluster in dir apply a fault.
func Inject(ctx context.Context, dir string, f scenario.Fault) error {
	if d, err := deploy.Open(dir); err == nil && len(d.Hosts()) > 0 && d.Share() == "" {
		if f.Who.Role == scenario.Cluster {
			return fmt.Errorf("%s is no process: name one, or give the command in one machine's share", f.Who)
		}
		if err := CheckCommand(d.Layout, f); err != nil {
			return err
		}
		host := d.HostOf(struckBy(d.Layout, f)[0])
		if _, err := deploy.ReadInfo(d.SharePath(host)); err != nil {
			return fmt.Errorf("%s runs on %s: give the command there", f.Who, host)
		}
		dir = d.SharePath(host)
	}
	return postToSupervisor(ctx, dir, "/faults", f)
}

// SendShare gives a network on one machine its new plan and keys.
func SendShare(ctx context.Context, dir string, u deploy.Update) error {
	return postToSupervisor(ctx, dir, "/share", u)
}

func postToSupervisor(ctx context.Context, dir, path string, what any) error {
	info, err := deploy.ReadInfo(dir)
	if err != nil {
		return err
	}
	body, err := json.Marshal(what)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, info.Supervisor+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+info.SupervisorToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return fmt.Errorf("the 'levee up' of %s does not answer: %w", dir, err)
	}
	defer func() { _ = response.Body.Close() }()
	refusal, err := io.ReadAll(io.LimitReader(response.Body, maxFaultRequest))
	if err == nil && response.StatusCode != http.StatusOK {
		err = errors.New(strings.TrimSpace(string(refusal)))
	}
	return err
}
