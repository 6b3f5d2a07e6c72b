package cluster

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/serve/keeper"
)

// Each machine's supervisor listens for `levee hosts apply`, and for nobody who
// lacks the CA's key or the master key. It takes a new share, and gives and takes stores. A machine
// that only dials takes the same calls on its line: see deploy.Switchboard.

const (
	maxUpdate      = 256 << 20
	maxRootCallers = 128
)

// listenForRoot opens the machine's port, in place of any that it had.
func (c *Cluster) listenForRoot() error {
	h, err := c.Directory().Host(c.options.Host)
	if err != nil {
		return err
	}
	address := bindAddress(c.Directory().SupervisorAddress(h))
	if c.rootServer != nil && c.rootServer.Addr == address {
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("'levee hosts apply' cannot reach this machine: %w", err)
	}
	server := c.serveRoot(listener, address)
	if old := c.rootServer; old != nil {
		go func() { _ = old.Shutdown(c.ctx) }() // it may be answering the call that led here
	}
	c.rootServer = server
	return nil
}

// serveRoot takes calls until the cluster stops.
func (c *Cluster) serveRoot(listener net.Listener, address string) *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /processes", c.answerRoot(c.listRunning))
	mux.HandleFunc("PUT /share", c.answerRoot(c.takeUpdate))
	mux.HandleFunc("GET /disturbed", c.answerRoot(c.giveDisturbed))
	mux.HandleFunc("PUT /disturbed", c.answerRoot(c.takeDisturbed))
	mux.HandleFunc("GET /stores/{role}/{index}", c.answerRoot(c.giveStore))
	mux.HandleFunc("PUT /stores/{role}/{index}", c.answerRoot(c.takeStore))
	mux.HandleFunc("POST /stores/{role}/{index}/kept", c.answerRoot(c.giveKept))
	mux.HandleFunc("POST /stores/{role}/{index}/flash", c.answerRoot(c.takeOldFlash))
	mux.HandleFunc("GET /stores/{role}/{index}/faults", c.answerRoot(c.giveFieldFaults))
	mux.HandleFunc("PUT /stores/{role}/{index}/faults", c.answerRoot(c.takeFieldFaults))
	c.serveUpgrades(mux)
	c.serveNewRoot(mux, func(r *http.Request) bool { return deploy.CalledByMaster(r.TLS) })
	server := &http.Server{
		Addr: address, Handler: mux, ReadHeaderTimeout: 5 * time.Second, ConnState: transport.NewSocketTable(maxRootCallers).Track,
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
	}
	c.switchboard.Attach(c.ctx, server)
	go func() {
		prove := func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return c.Directory().ProveMachine(hello) }
		_ = server.Serve(tls.NewListener(listener, &tls.Config{GetConfigForClient: prove}))
	}() // ends with the next line
	context.AfterFunc(c.ctx, func() { _ = server.Close() })
	return server
}

func (c *Cluster) answerRoot(handle func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := handle(w, r); err != nil {
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
		}
	}
}

func (c *Cluster) listRunning(w http.ResponseWriter, _ *http.Request) error {
	return json.NewEncoder(w).Encode(c.runningProcesses())
}

func (c *Cluster) giveDisturbed(w http.ResponseWriter, _ *http.Request) error {
	record, err := deploy.ReadDisturbed(c.Directory().Path)
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(record)
}

func (c *Cluster) takeDisturbed(w http.ResponseWriter, r *http.Request) error {
	var record deploy.Disturbed
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxUpdate)).Decode(&record); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.Directory().TakeDisturbed(record)
}

func (c *Cluster) processIn(r *http.Request) (message.Addr, error) {
	index, err := strconv.Atoi(r.PathValue("index"))
	who := message.Addr{Role: message.Role(r.PathValue("role")), Index: index}
	if err != nil || !deploy.HasStore(who) && who.Role != message.Sensors || index < 0 || index >= c.Directory().Count(who.Role) {
		return who, fmt.Errorf("%s has no store", who)
	}
	return who, nil
}

// giveStore sends a copy of a process's store, while that goes on running.
func (c *Cluster) giveStore(w http.ResponseWriter, r *http.Request) error {
	who, err := c.processIn(r)
	if err != nil {
		return err
	}
	m := c.member(who)
	if m == nil && who.Role != message.Sensors { // a flash is sent again once its sensors have left
		return fmt.Errorf("%s does not run here", who)
	}
	w.Header().Set(deploy.StoreSize, strconv.FormatInt(pebbledisk.SizeOf(c.Directory().DataDir(who)), 10))
	if who.Role == message.Sensors {
		return giveFlash(w, filepath.Join(c.Directory().DataDir(who), deploy.FlashFile))
	}
	copied := c.transit(who)
	m.mu.Lock()
	err = machine{c, m}.copyStore(r.Context(), copied)
	m.mu.Unlock()
	defer func() { _ = os.RemoveAll(copied) }()
	if err == nil && pebbledisk.Pack(w, copied) != nil {
		panic(http.ErrAbortHandler) // so that the part that was sent cannot pass for the whole
	}
	return err
}

// giveKept answers for the store of a control process that has left.
func (c *Cluster) giveKept(w http.ResponseWriter, r *http.Request) error {
	var request keeper.Request
	who, err := c.processIn(r)
	if err := errors.Join(err, json.NewDecoder(http.MaxBytesReader(w, r.Body, maxUpdate)).Decode(&request)); err != nil {
		return err
	}
	reply, err := c.Directory().ReadKept(who, request)
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(reply)
}

// giveFlash sends the file as it is, since that needs no snapshot.
func giveFlash(w io.Writer, path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if _, err := io.Copy(w, file); err != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

// unpack writes what giveStore has sent into a new folder.
func unpack(who message.Addr, sent io.Reader, dir string) error {
	if who.Role == message.Sensors {
		return errors.Join(os.Mkdir(dir, 0o700), pebbledisk.CreateFile(filepath.Join(dir, deploy.FlashFile), sent))
	}
	return pebbledisk.Unpack(sent, dir)
}

// takeStore keeps a store for a process that is about to move here. It is whole and on disk, or absent.
func (c *Cluster) takeStore(_ http.ResponseWriter, r *http.Request) error {
	who, err := c.processIn(r)
	if err != nil {
		return err
	}
	if c.member(who) != nil {
		return fmt.Errorf("%s already runs here", who)
	}
	if err := c.Directory().CheckSpent(who); err != nil {
		return err
	}
	arriving, store := c.transit(who), c.Directory().DataDir(who)
	defer func() { _ = os.RemoveAll(arriving) }()
	size, _ := strconv.ParseInt(r.URL.Query().Get(deploy.StoreSize), 10, 64) // it may be unknown
	sent := &fitting{Reader: r.Body, left: size, space: func() (vfs.DiskUsage, error) { return vfs.Default.GetDiskUsage(filepath.Dir(arriving)) }}
	if err := errors.Join(os.RemoveAll(arriving), os.MkdirAll(filepath.Dir(arriving), 0o700), unpack(who, sent, arriving)); err != nil {
		return err
	}
	if files, _ := os.ReadDir(arriving); len(files) == 0 {
		return nil // it had none
	}
	if deploy.HasStore(who) {
		err = pebbledisk.Verify(arriving)
	}
	if err := errors.Join(err, files.SyncTree(arriving)); err != nil {
		return err
	}
	return pebbledisk.Install(arriving, store)
}

// takeUpdate installs a share, runs what that says, and replies with the processes that have left data here.
func (c *Cluster) takeUpdate(w http.ResponseWriter, r *http.Request) error {
	var u deploy.Update
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxUpdate)).Decode(&u); err != nil {
		return err
	}
	c.updating.Lock()
	defer c.updating.Unlock()
	if err := c.ctx.Err(); err != nil {
		return err
	}
	rekeyed, err := c.Directory().Install(u)
	if err != nil {
		return err
	}
	err = c.obeyPlacement(u, rekeyed)
	if c.options.Host != "" {
		for _, line := range c.lines {
			line.Review()
		}
		// One that has never had its port was called on its line, and can be again.
		if unheard := c.listenForRoot(); c.rootServer != nil {
			err = errors.Join(err, unheard)
		}
	}
	if err = errors.Join(err, c.Directory().DiscardFolders(u.Discard), c.forgetWebhook(), c.publish()); err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(c.Directory().LeftBehind())
}
