//go:build linux

package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"math"
	mathrand "math/rand/v2"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"example.com/levee/api"
)

// PostgreSQL gets its best case: a prepared statement, binary results, and an
// index-only scan of a frozen table that fits in its buffers. Each index has a
// table to itself, so the planner has no worse choice. Its rows lack Levee's km.
const (
	createTable = `drop table if exists %[1]s;
		create table %[1]s (time timestamptz, value float8, sensor int, subregion int, kind smallint, packed bytea)`
	createIndex = `create index on %s %s with (fillfactor = 100) where %s`
	selectRows  = `select %s from %s
		where kind = $1 and subregion = any($2) and time > $3 and time <= $4 and value > $5 and %s`
)

type index struct {
	// name is also its table's.
	name, columns string
	// It holds only the values above floor. A prepared query must repeat that, for the planner to use it.
	floor float64
	// selected is what a query asks for. Both forms give the same bytes.
	selected string
}

const (
	eachRow = "sensor, subregion, time, value"
	// A large answer is quicker as one value, which is joined from bytes that each row has ready.
	oneValue = "string_agg(packed, '')"
)

var indexes = []index{
	{"by_time", "(kind, subregion, time, value) include (sensor)", math.Inf(-1), eachRow},
	{"by_value", "(kind, subregion, value, time) include (sensor)", math.Inf(-1), eachRow},
	{"over_70", "(kind, subregion, time, value) include (sensor)", 70, eachRow},
	// One of Levee's bands begins at the example's threshold, so PostgreSQL may be built for that too.
	{"over_80", "(kind, subregion, time, value) include (sensor)", 80, eachRow},
	{"packed_over_70", "(kind, subregion, time, value) include (packed)", 70, oneValue},
	{"packed_over_80", "(kind, subregion, time, value) include (packed)", 80, oneValue},
}

func (i index) condition() string {
	if math.IsInf(i.floor, -1) {
		return "true"
	}
	return fmt.Sprint("value > ", i.floor)
}

// indexed is PostgreSQL with one of the indexes.
type indexed struct {
	*postgres
	index index
	sql   string
	// via is the pool to ask through.
	via *pgxpool.Pool
}

func (p indexed) name() string { return p.index.name }

// systems returns those that can answer the queries of a workload.
func (p *postgres) systems(w workload, s *snapshot) (all []system) {
	via := p.pool
	if w.condition == encrypted {
		via = p.encrypted
	}
	lowest := math.Inf(1)
	for r, i := mathrand.New(mathrand.NewPCG(0, 0)), 0; i < 1000; i++ {
		lowest = min(lowest, *w.shape(r, s).Above)
	}
	for _, index := range indexes {
		if lowest >= index.floor {
			all = append(all, indexed{p, index, fmt.Sprintf(selectRows, index.selected, index.name, index.condition()), via})
		}
	}
	return all
}

var (
	kindNumbers = map[string]int16{"pressure": 0, "moisture": 1}
	settings    = []string{"listen_addresses=127.0.0.1", "unix_socket_directories=", "shared_buffers=1GB", "max_connections=100",
		"ssl=on", "ssl_cert_file=../" + certificateFile, "ssl_key_file=../" + keyFile,
		"jit=off", "enable_seqscan=off", "enable_bitmapscan=off", "track_activities=off", "track_counts=off", "update_process_title=off",
		"max_parallel_workers_per_gather=0", "plan_cache_mode=force_generic_plan", "autovacuum=off", "log_min_messages=panic"}
)

// connections is the size of the pool, as a pooler would have it. More processes than this only take turns at the cores.
const connections = 32

type postgres struct {
	// encrypted is pool with TLS.
	pool, encrypted *pgxpool.Pool
	pid             int
	stop            func()
}

func (p *postgres) processes(string) []int {
	pids := []int{p.pid}
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%[1]d/task/%[1]d/children", p.pid))
	for child := range strings.FieldsSeq(string(children)) {
		pid, _ := strconv.Atoi(child)
		pids = append(pids, pid)
	}
	return pids
}

func startPostgres(ctx context.Context, bin, scratch string) (*postgres, error) {
	home, password := filepath.Join(scratch, "postgres"), rand.Text()
	passwordFile, data := filepath.Join(home, "password"), filepath.Join(home, "data")
	err := errors.Join(os.Mkdir(home, 0o700), os.WriteFile(passwordFile, []byte(password), 0o600), writeCertificate(home))
	var user *syscall.Credential
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root
		const nobody = 65534
		user = &syscall.Credential{Uid: nobody, Gid: nobody}
		err = errors.Join(err, os.Chmod(scratch, 0o711))
		for _, name := range []string{".", "password", certificateFile, keyFile} {
			err = errors.Join(err, os.Chown(filepath.Join(home, name), nobody, nobody))
		}
	}
	if err != nil {
		return nil, err
	}
	command := func(name string, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(context.WithoutCancel(ctx), filepath.Join(bin, name), args...)
		cmd.Dir, cmd.Stderr, cmd.SysProcAttr = home, os.Stderr, &syscall.SysProcAttr{Credential: user}
		return cmd
	}
	if err := command("initdb", "-D", data, "-U", "bench", "--auth=scram-sha-256", "--pwfile", passwordFile, "--no-locale", "--no-sync").Run(); err != nil {
		return nil, fmt.Errorf("initdb: %w", err)
	}
	port, err := freePort(ctx)
	if err != nil {
		return nil, err
	}
	server := command("postgres", "-D", data, "-p", strconv.Itoa(port))
	for _, setting := range settings {
		server.Args = append(server.Args, "-c", setting)
	}
	address := fmt.Sprintf("postgres://bench:%s@127.0.0.1:%d/postgres?pool_max_conns=%d", password, port, connections)
	pool, err := pgxpool.New(ctx, address+"&sslmode=disable")
	if err != nil {
		return nil, err
	}
	encrypted, err := pgxpool.New(ctx, address+"&sslmode=verify-full&sslrootcert="+url.QueryEscape(filepath.Join(home, authorityFile)))
	if err != nil {
		return nil, err
	}
	stop, ended, err := background(server, syscall.SIGINT)
	if err != nil {
		return nil, err
	}
	p := &postgres{pool: pool, encrypted: encrypted, pid: server.Process.Pid, stop: func() { pool.Close(); encrypted.Close(); stop() }}
	var version string
	if err := await(ctx, "postgres", ended, func() error { return pool.QueryRow(ctx, "show server_version").Scan(&version) }); err != nil {
		p.stop()
		return nil, err
	}
	log.Print("PostgreSQL ", version)
	return p, nil
}

func freePort(ctx context.Context) (int, error) {
	l, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	return l.Addr().(*net.TCPAddr).Port, l.Close()
}

func (p *postgres) load(ctx context.Context, s *snapshot) error {
	var rows [][]any
	for kind, subregions := range s.rows {
		for _, readings := range subregions {
			for _, r := range readings {
				rows = append(rows, []any{kindNumbers[kind], r.Subregion, r.Time.UTC(), r.Value, r.Sensor, packRow(r)})
			}
		}
	}
	for _, index := range indexes {
		if _, err := p.pool.Exec(ctx, fmt.Sprintf(createTable, index.name)); err != nil {
			return err
		}
		if _, err := p.pool.CopyFrom(ctx, pgx.Identifier{index.name}, []string{"kind", "subregion", "time", "value", "sensor", "packed"}, pgx.CopyFromRows(rows)); err != nil {
			return err
		}
		for _, statement := range []string{fmt.Sprintf(createIndex, index.name, index.columns, index.condition()), "vacuum (freeze, analyze) " + index.name, "checkpoint"} {
			if _, err := p.pool.Exec(ctx, statement); err != nil {
				return err
			}
		}
	}
	return nil
}

// ask ends the window where the copy ends.
func (p indexed) ask(ctx context.Context, q api.Query, _ string, s *snapshot, a *api.Answer) (finish func() error, err error) {
	a.From, a.To = s.end-millis(q.Last), s.end
	rows, err := p.via.Query(ctx, p.sql, kindNumbers[q.Kind], []int(q.Subregions), a.From.UTC(), a.To.UTC(), *q.Above)
	if err != nil {
		return nil, err
	}
	// As with Levee, the rows are only received here. Decoding them is no part of the wait.
	received := receivedRows.Get().(*[]byte)
	*received = (*received)[:0]
	for rows.Next() {
		for _, cell := range rows.RawValues() {
			*received = append(*received, cell...)
		}
	}
	return func() error {
		defer receivedRows.Put(received)
		return cmp.Or(decodeRows(*received, a), s.checkRows(q, a))
	}, rows.Err()
}

var receivedRows = sync.Pool{New: func() any { return new([]byte) }}

const rowBytes, year2000 = 4 + 4 + 8 + 8, 946684800000

// packRow returns the cells of eachRow, in PostgreSQL's binary format.
func packRow(r api.Reading) []byte {
	cells := binary.BigEndian.AppendUint32(make([]byte, 0, rowBytes), uint32(r.Sensor))
	cells = binary.BigEndian.AppendUint32(cells, uint32(r.Subregion))
	cells = binary.BigEndian.AppendUint64(cells, uint64(r.Time-year2000)*1000)
	return binary.BigEndian.AppendUint64(cells, math.Float64bits(r.Value))
}

// decodeRows is the inverse of packRow, for any number of rows.
func decodeRows(cells []byte, a *api.Answer) error {
	if len(cells)%rowBytes != 0 {
		return errors.New("the rows are not in binary")
	}
	for row := range slices.Chunk(cells, rowBytes) {
		a.Readings = append(a.Readings, api.Reading{Sensor: int(binary.BigEndian.Uint32(row)), Subregion: int(binary.BigEndian.Uint32(row[4:])),
			Time: year2000 + api.Time(binary.BigEndian.Uint64(row[8:])/1000), Value: math.Float64frombits(binary.BigEndian.Uint64(row[16:]))})
	}
	return nil
}
