package deploy

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/serve/keeper"
)

const (
	// maxRefusal is how much of a machine's error is read.
	maxRefusal = 4 << 10
	// reachTimeout is how long a machine has to take a call.
	reachTimeout = 5 * time.Second
	// cutTimeout is how long a call outlives a cut: as long as the keep-alive probes take.
	cutTimeout = 4 * reachTimeout
	// updateTimeout leaves a machine the time to start its processes.
	updateTimeout = StartTimeout + 10*time.Second
)

// remote is a machine's supervisor, as the holder of the CA's key calls it.
type remote struct {
	name string
	// addresses are tried in turn.
	addresses []string
	tls       *tls.Config
	// switchboards may put a call through, if the machine only dials.
	switchboards []remote
	// token takes the place of TLS for the supervisor of a single machine, which listens on loopback.
	token string
	// hungUp, if set, is called when a call's connection ends.
	hungUp func()
}

// machineName is the name in a machine's own certificate.
func machineName(host string) string { return host + ".machine.invalid" }

// remote returns a client of a machine's supervisor. It requires the machine's newest certificate, so a
// stolen copy that has since been rekeyed cannot answer.
func (w shareWriter) remote(h Host) (r remote, err error) {
	r = remote{name: h.Name, addresses: w.supervisorAddresses(h)}
	r.tls, err = w.caller.Calling(w.certificateOf(h.Name))
	return r, err
}

// remote adds the switchboards that the network had when the change began. A machine keeps its line there until it is told otherwise.
func (c *HostChange) remote(w shareWriter, h Host) (remote, error) {
	r, err := w.remote(h)
	for _, at := range c.switchboards {
		if h.onlyDials() && at.Name != h.Name {
			switchboard, failure := w.remote(at)
			r.switchboards, err = append(r.switchboards, switchboard), errors.Join(err, failure)
		}
	}
	return r, err
}

func (c *HostChange) remoteNamed(w shareWriter, host string) (remote, error) {
	h, err := w.Host(host)
	if err != nil {
		return remote{}, err
	}
	return c.remote(w, h)
}

// certificateOf returns the name and generation of the certificate that a machine must show: the newest
// that it is sure to hold. That is the machine's own, unless one of its processes has been rekeyed,
// since that process's keys may be all that it has been given since. A share of format 1 has no
// certificate of its own, and shows a process's.
func (w shareWriter) certificateOf(host string) (name string, generation int) {
	line, state := w.changes.get().Machines[host], w.issuer.book.State()
	name, generation = machineName(host), line.Generation
	for _, who := range w.processes[host] {
		seat, moved := w.changes.seat(who)
		rekeyed := state.Rekeys(who.Process()) > seat.Rekeys
		if rekeyed && (line.Generation == 0 || who.String() == line.Rekeyed) || !moved && generation == 0 {
			name, generation = transport.ServerName(who), state.Generation(who.Process())
		}
	}
	return name, generation
}

// errSilent means that a machine could not be called, or could not show that it is the one meant.
var errSilent = errors.New("does not answer")

// call returns the body of the reply, which the caller closes.
func (r remote) call(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error) {
	response, err := r.do(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

func (r remote) do(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+r.addresses[0]+path, body)
	if err != nil {
		return nil, err
	}
	if r.token != "" {
		request.URL.Scheme = "http"
		request.Header.Set("Authorization", "Bearer "+r.token)
	}
	response, err := (&http.Transport{DialContext: r.watched(new(net.Dialer).DialContext), DialTLSContext: r.watched(r.dial), DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%s %w: %w", r.name, errSilent, err)
	}
	if response.StatusCode != http.StatusOK {
		refusal, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusal))
		return nil, errors.Join(fmt.Errorf("%s: %s", r.name, strings.TrimSpace(string(refusal))), response.Body.Close())
	}
	return response, nil
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// watched has dial's connections call hungUp.
func (r remote) watched(dial dialFunc) dialFunc {
	if r.hungUp == nil {
		return dial
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn, r.hungUp}, nil
	}
}

type watchedConn struct {
	net.Conn
	closed func()
}

func (c watchedConn) Close() error {
	defer c.closed()
	return c.Conn.Close()
}

// send gives the machine its share, and returns the processes that have left data there.
func (r remote) send(ctx context.Context, u Update) ([]message.Addr, error) {
	body, err := json.Marshal(u)
	if err != nil {
		return nil, err
	}
	return askFor[[]message.Addr](ctx, r, http.MethodPut, "/share", bytes.NewReader(body))
}

// running returns the processes that the machine runs, whatever the revisions say.
func (r remote) running(ctx context.Context) ([]message.Addr, error) {
	return askFor[[]message.Addr](ctx, r, http.MethodGet, "/processes", nil)
}

func askFor[T any](ctx context.Context, r remote, method, path string, body io.Reader) (answer T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	reply, err := r.call(ctx, method, path, body)
	if err != nil {
		return answer, err
	}
	err = json.NewDecoder(reply).Decode(&answer)
	return answer, errors.Join(err, reply.Close())
}

// StoreSize names the header in which a machine says how large a store is, and the parameter in which the next is told.
const StoreSize = "Levee-Size"

func storePath(who message.Addr) string { return fmt.Sprintf("/stores/%s/%d", who.Role, who.Index) }

// readKept asks about the kept answers in the store that a control process has left on the machine.
func (r remote) readKept(ctx context.Context, who message.Addr, request keeper.Request) (keeper.Reply, error) {
	body, _ := json.Marshal(request) // strings cannot fail
	return askFor[keeper.Reply](ctx, r, http.MethodPost, storePath(who)+"/kept", bytes.NewReader(body))
}

// copyStore returns once a copy of a process's store, or of sensors' flash and faults, is on the other machine's disk.
func (r remote) copyStore(ctx context.Context, who message.Addr, to remote) error {
	store, err := r.do(ctx, http.MethodGet, storePath(who), nil)
	if err != nil {
		return err
	}
	defer func() { _ = store.Body.Close() }()
	size, _ := strconv.ParseInt(store.Header.Get(StoreSize), 10, 64) // without it, the other machine stops only once it is nearly full
	if err := to.giveStore(ctx, who, store.Body, size); err != nil || who.Role != message.Sensors {
		return err
	}
	return r.pass(ctx, storePath(who)+"/faults", to, http.MethodPut, storePath(who)+"/faults")
}

// pass gives another machine what this one has at a path.
func (r remote) pass(ctx context.Context, path string, to remote, method, toPath string) error {
	content, err := r.call(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer func() { _ = content.Close() }()
	reply, err := to.call(ctx, method, toPath, content)
	if err != nil {
		return err
	}
	return reply.Close()
}

// giveStore returns once a packed store is on the machine's disk. It closes the store.
func (r remote) giveStore(ctx context.Context, who message.Addr, store io.ReadCloser, size int64) error {
	defer func() { _ = store.Close() }()
	reply, err := r.call(ctx, http.MethodPut, fmt.Sprintf("%s?%s=%d", storePath(who), StoreSize, size), store)
	if err != nil {
		return err
	}
	return reply.Close()
}
