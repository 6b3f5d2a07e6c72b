//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"example.com/levee/api"
	"example.com/levee/client"
)

// The second is the roofline behind net/http.
const rooflineName, libraryName = "roofline", "net/http"

// roofline does the least that promise 4 allows. For each example query it has 18 of 200 processes echo a
// probe that was sent after the query came, and then returns ready bytes. It takes no readings and checks no token.
type roofline struct {
	called, url string
	client      *client.Client
	body        []byte
	// pids has the server last.
	pids  []int
	stops []func()
}

func (r *roofline) name() string { return r.called }

func (r *roofline) processes(storage string) []int {
	if storage == same {
		return r.pids
	}
	return r.pids[len(r.pids)-1:]
}

func (r *roofline) stop() {
	for _, stop := range r.stops {
		stop()
	}
}

func (r *roofline) ask(ctx context.Context, q api.Query, format string, _ *snapshot, _ *api.Answer) (finish func() error, err error) {
	reply, err := r.client.Export(ctx, q, format)
	return func() error {
		if !bytes.Equal(reply.Body, r.body) {
			return errors.New("the roofline's reply is not its body")
		}
		return nil
	}, err
}

// startRoofline takes an answer of Levee's, of the median length, as the body. It uses TLS if Levee does. Stopping the first stops both.
func startRoofline(ctx context.Context, ours *levee, w workload, data *snapshot) (_, behindLibrary *roofline, err error) {
	var bodies [][]byte
	for random := rand.New(rand.NewPCG(0, 0)); len(bodies) < 51; {
		reply, err := ours.client.Export(ctx, w.shape(random, data), "json")
		if err != nil {
			return nil, nil, err
		}
		bodies = append(bodies, reply.Body)
	}
	slices.SortFunc(bodies, func(a, b []byte) int { return len(a) - len(b) })
	r := &roofline{called: rooflineName, body: bodies[len(bodies)/2]}
	defer func() {
		if err != nil {
			r.stop()
		}
	}()
	args, scheme := []string{serverPart, ""}, "http://"
	if w.condition == encrypted {
		args[1], scheme = ours.network.dir, "https://"
	}
	for range data.subregions() {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: loopback})
		if err != nil {
			return nil, nil, err
		}
		args = append(args, strconv.Itoa(socket.LocalAddr().(*net.UDPAddr).Port))
		if err := r.spawn(ctx, socket, echoPart); err != nil {
			return nil, nil, err
		}
	}
	serve := func(r *roofline) error {
		listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: loopback})
		if err != nil {
			return err
		}
		r.url = scheme + listener.Addr().String()
		r.client, err = client.New(client.Config{Servers: []string{r.url}, CA: ours.info.CA, NoProxy: true})
		return errors.Join(err, r.spawn(ctx, listener, slices.Insert(slices.Clone(args), 1, r.called)...))
	}
	behindLibrary = &roofline{called: libraryName, body: r.body, pids: slices.Clone(r.pids)}
	err = errors.Join(serve(r), serve(behindLibrary))
	r.stops = append(r.stops, behindLibrary.stop)
	return r, behindLibrary, err
}

var loopback = net.IPv4(127, 0, 0, 1)

const serverPart, echoPart = "roofline-server", "roofline-echo"

type socket interface {
	io.Closer
	File() (*os.File, error)
}

// spawn runs this program again, and hands the socket over.
func (r *roofline) spawn(ctx context.Context, s socket, args ...string) error {
	defer s.Close()
	file, err := s.File()
	if err != nil {
		return err
	}
	defer file.Close()
	cmd := exec.CommandContext(context.WithoutCancel(ctx), "/proc/self/exe", args...)
	cmd.ExtraFiles, cmd.Stderr = []*os.File{file}, os.Stderr
	if args[0] == echoPart {
		cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	} else {
		cmd.Stdin = bytes.NewReader(r.body)
	}
	stop, _, err := background(cmd, syscall.SIGKILL)
	if err == nil {
		r.pids, r.stops = append(r.pids, cmd.Process.Pid), append(r.stops, stop)
	}
	return err
}

// playRooflinePart reports whether this program was started by spawn.
func playRooflinePart() bool {
	switch {
	case len(os.Args) == 1:
	case os.Args[1] == serverPart:
		log.Print(serveRoofline(os.NewFile(3, "listener"), os.Args[2], os.Args[3], os.Args[4:]))
		return true
	case os.Args[1] == echoPart:
		log.Print(echo(3))
		return true
	}
	return false
}

// echo is scheduled as storage nodes are, so that waking it does not preempt the sender.
func echo(fd int) error {
	err := errors.Join(unix.SetNonblock(fd, false), unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH}, 0))
	for probe := make([]byte, probeBytes); err == nil || errors.Is(err, unix.EINTR); {
		var from unix.Sockaddr
		if _, from, err = unix.Recvfrom(fd, probe, 0); err == nil {
			err = unix.Sendto(fd, probe, 0, from)
		}
	}
	return err
}

// Two lanes of twelve probes were the best of the tunings that were tried.
const probeBytes, lanes, burst = 40, 2, 12

type probedQuery struct {
	left  atomic.Int32
	ready chan struct{}
}

// sweep probes the nodes that queries wait for, in order along the levee.
type sweep struct {
	more    sync.Cond
	nodes   []*net.UDPAddr
	waiting [][]*probedQuery
	next    int
}

func serveRoofline(socket *os.File, name, certificateDir string, ports []string) error {
	body, err := io.ReadAll(os.Stdin)
	if err != nil {
		return err
	}
	reply := fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	s := &sweep{more: sync.Cond{L: new(sync.Mutex)}, waiting: make([][]*probedQuery, len(ports))}
	for _, text := range ports {
		port, _ := strconv.Atoi(text)
		s.nodes = append(s.nodes, &net.UDPAddr{IP: loopback, Port: port})
	}
	for range lanes {
		go func() { log.Fatal(s.lane()) }()
	}
	listener, err := net.FileListener(socket)
	if err == nil && certificateDir != "" {
		var own tls.Certificate
		own, err = tls.LoadX509KeyPair(filepath.Join(certificateDir, certificateFile), filepath.Join(certificateDir, keyFile))
		listener = tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{own}})
	}
	if err == nil && name == libraryName {
		return http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == profilePath {
				pprof.Profile(w, r)
			} else if s.await(&probedQuery{ready: make(chan struct{}, 1)}, r.URL.Query().Get("subregions")) {
				w.Header().Set("Content-Type", "application/json")
				w.Header().Set("Content-Length", strconv.Itoa(len(body)))
				_, _ = w.Write(body) // the client counts a failure
			}
		}))
	}
	for err == nil {
		var conn net.Conn
		if conn, err = listener.Accept(); err == nil {
			go s.serve(conn, reply)
		}
	}
	return err
}

// serve takes each read for one request, and looks only at its subregions.
func (s *sweep) serve(conn net.Conn, reply []byte) {
	defer conn.Close()
	request, q := make([]byte, 4096), &probedQuery{ready: make(chan struct{}, 1)}
	for {
		n, err := conn.Read(request)
		if err != nil {
			return
		}
		_, text, _ := bytes.Cut(request[:n], []byte("subregions="))
		if !s.await(q, string(text[:max(0, bytes.IndexAny(text, "& "))])) {
			return
		}
		if _, err := conn.Write(reply); err != nil {
			return
		}
	}
}

// await returns once some subregions' nodes have been probed, or at once with false if the text names none.
func (s *sweep) await(q *probedQuery, text string) bool {
	subregions, err := api.ParseSubregions(text)
	if err != nil || len(subregions) == 0 {
		return false
	}
	first, last := max(0, subregions[0]-1), min(len(s.nodes)-1, subregions[len(subregions)-1]+1)
	q.left.Store(int32(last - first + 1))
	s.more.L.Lock()
	for node := first; node <= last; node++ {
		s.waiting[node] = append(s.waiting[node], q)
	}
	s.more.L.Unlock()
	s.more.Signal()
	<-q.ready
	return true
}

func (s *sweep) lane() error {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: loopback})
	if err != nil {
		return err
	}
	conn, messages := ipv4.NewPacketConn(socket), make([]ipv4.Message, burst)
	for i := range messages {
		messages[i].Buffers = [][]byte{make([]byte, probeBytes)}
	}
	for served := []*probedQuery(nil); ; served = served[:0] {
		probes := s.take(messages, &served)
		for _, pass := range []func([]ipv4.Message, int) (int, error){conn.WriteBatch, conn.ReadBatch} {
			for left := probes; len(left) > 0; {
				n, err := pass(left, 0)
				if err != nil {
					return err
				}
				left = left[n:]
			}
		}
		for _, q := range served {
			if q.left.Add(-1) == 0 {
				q.ready <- struct{}{}
			}
		}
	}
}

// take addresses some messages to the next nodes that are waited for, and adds the queries that those will serve.
func (s *sweep) take(messages []ipv4.Message, served *[]*probedQuery) []ipv4.Message {
	s.more.L.Lock()
	defer s.more.L.Unlock()
	for count := 0; ; s.more.Wait() {
		for i, from := 0, s.next; i < len(s.nodes) && count < len(messages); i++ {
			if node := (from + i) % len(s.nodes); len(s.waiting[node]) > 0 {
				*served, s.waiting[node], s.next = append(*served, s.waiting[node]...), s.waiting[node][:0], node+1
				messages[count].Addr = s.nodes[node]
				count++
			}
		}
		if count == len(messages) {
			s.more.Signal()
		}
		if count > 0 {
			return messages[:count]
		}
	}
}
