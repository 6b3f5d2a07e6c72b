package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"example.com/levee/api"
)

// duck is a DuckDB process that takes statements on its standard input.
type duck struct {
	process *exec.Cmd
	in      io.WriteCloser
	out     *bufio.Reader
	result  string
}

func startDuck(ctx context.Context, o options, scratch string) (*duck, error) {
	d := &duck{process: exec.CommandContext(ctx, o.duckdb, "-readonly", "-bail", "-list", "-noheader", o.copy), result: filepath.Join(scratch, "result.csv")}
	in, err1 := d.process.StdinPipe()
	out, err2 := d.process.StdoutPipe()
	d.in, d.out, d.process.Stderr = in, bufio.NewReader(out), os.Stderr
	if err := errors.Join(err1, err2, d.process.Start()); err != nil {
		return nil, err
	}
	return d, d.execute(fmt.Sprint("set threads = ", runtime.NumCPU()))
}

func (d *duck) stop() { _, _ = d.in.Close(), d.process.Wait() }

func (d *duck) execute(statement string) error {
	fmt.Fprintf(d.in, "%s;\n.print done\n", statement)
	if _, err := d.out.ReadString('\n'); err != nil {
		return fmt.Errorf("%s: %w", statement, err)
	}
	return nil
}

const asCSV = "format csv, header false"

func (d *duck) write(query, path string) error { return d.writeAs(asCSV, query, path) }

func (d *duck) writeAs(format, query, path string) error {
	return d.execute(fmt.Sprintf("copy (%s) to '%s' (%s, use_tmp_file false)", query, path, format))
}

// rows returns a query's result, sorted.
func (d *duck) rows(query string) (all []row, err error) {
	if err := d.write(query, d.result); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(d.result)
	for line := range bytes.Lines(text) {
		var r row
		for i, cell := range bytes.Split(bytes.TrimSpace(line), []byte(",")) {
			if r[i], err = strconv.ParseInt(string(cell), 10, 64); err != nil {
				return nil, err
			}
		}
		all = append(all, r)
	}
	slices.SortFunc(all, func(a, b row) int { return slices.Compare(a[:], b[:]) })
	return all, err
}

func (d *duck) extent() (extent, error) {
	all, err := d.rows("from copied, (select count(*), max(subregion) + 1, max(sensor) + 1, max(metre) from r)")
	if err != nil {
		return extent{}, err
	}
	r := all[0]
	return extent{api.Time(r[0]), api.Time(r[1]), api.Time(r[2]), int(r[3]), int(r[4]), int(r[5]), int(r[6])}, nil
}

// mostRows keeps an answer and its check within a few gigabytes.
const mostRows = 3_000_000

// shorten halves a question's window until its answer has no more than mostRows.
func (d *duck) shorten(q question) (question, error) {
	for ; q.path == "readings"; q.From += (q.To - q.From) / 2 {
		if count, err := d.rows(fmt.Sprintf("select count(*) %s and %s", q.source(), q.bounds())); err != nil || count[0][0] <= mostRows {
			return q, err
		}
	}
	return q, nil
}

// copyReadings gives DuckDB every pressure reading up to two minutes ago, in order of subregion and time, which suits its statistics best.
func copyReadings(ctx context.Context, l *levee, o options) error {
	present, err := l.Query(ctx, api.Query{Kind: "pressure", Last: time.Second})
	if err != nil {
		return err
	}
	from, to := present.Started-1, present.To-120_000
	load := exec.CommandContext(ctx, o.duckdb, o.copy, "-c", fmt.Sprintf(`create table r as from read_csv('/dev/stdin', auto_detect = false,
		columns = {subregion: 'smallint', time: 'bigint', sensor: 'integer', value: 'smallint', metre: 'integer'});
		create table copied as select %d, %d, %d`, present.Started, from, to))
	load.Stderr = os.Stderr
	in, err := load.StdinPipe()
	if err := errors.Join(err, load.Start()); err != nil {
		return err
	}
	for s := 0; s < len(present.Subregions) && err == nil; s++ {
		log.Println("copying subregion", s)
		for start := from; start < to && err == nil; start += day {
			err = l.export(ctx, in, api.Query{Kind: "pressure", Subregions: []int{s}, From: start, To: min(to, start+day)})
		}
	}
	if err := errors.Join(err, in.Close(), load.Wait()); err != nil {
		return errors.Join(err, os.Remove(o.copy))
	}
	return nil
}
