package radiosim

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/levee/internal/world/chance"
)

// maxTraceBytes bounds a trace, unpacked.
const maxTraceBytes = 256 << 20

// roundGap is the longest pause within one round of a sender's measurements.
const roundGap = time.Minute

// Trace is link quality measured on a real network. It has no positions, so
// each simulated link replays one measured pair of nodes on one channel, from
// a random point in the trace and in a loop. It is immutable.
type Trace struct {
	pairs  [][2]series
	length time.Duration
}

// series is one direction of a pair. Each sample holds until the next, and an
// empty series delivers nothing.
type series []sample

type sample struct {
	at       time.Duration
	delivery float64
}

// delivery returns the share of attempts that a link delivers at a time.
func (t *Trace) delivery(link chance.Draw, back bool, since time.Duration) float64 {
	d := link.With(1 << 63)
	pair := &t.pairs[uint64(d>>1)%uint64(len(t.pairs))]
	s := pair[0]
	if back != (d&1 == 0) {
		s = pair[1]
	}
	if len(s) == 0 {
		return 0
	}
	at := (max(0, since) + time.Duration(d.With(0).Unit()*float64(t.length))) % t.length
	i, found := slices.BinarySearchFunc(s, at, func(s sample, at time.Duration) int { return cmp.Compare(s.at, at) })
	if !found {
		i = max(0, i-1)
	}
	return s[i].delivery
}

// LoadTrace reads a k7 file, which is gzipped if its name ends in .gz. It
// returns nil for the empty path.
func LoadTrace(path string) (*Trace, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("link trace: %w", err)
	}
	defer file.Close()
	var r io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if r, err = gzip.NewReader(file); err != nil {
			return nil, fmt.Errorf("link trace %s: %w", path, err)
		}
	}
	t, err := ParseTrace(r)
	if err != nil {
		return nil, fmt.Errorf("link trace %s: %w", path, err)
	}
	return t, nil
}

// ParseTrace reads the k7 format: a line of JSON, then CSV with at least the
// columns datetime, src, dst, channel and pdr, in any order of rows. An empty
// src, dst or channel means all of them.
func ParseTrace(r io.Reader) (*Trace, error) {
	limited := &io.LimitedReader{R: r, N: maxTraceBytes + 1}
	rows, err := readMeasurements(bufio.NewReader(limited))
	switch {
	case limited.N == 0:
		return nil, fmt.Errorf("longer than %d MiB", maxTraceBytes>>20)
	case err != nil:
		return nil, err
	case len(rows) == 0:
		return nil, errors.New("no measurements")
	}
	return assemble(rows)
}

type measurement struct {
	at                time.Time
	src, dst, channel string
	delivery          float64
	// general is set for a link that a row named only as one of all the nodes.
	general bool
}

func readMeasurements(in *bufio.Reader) ([]measurement, error) {
	first, err := in.ReadBytes('\n')
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	var testbed testbed
	if json.Unmarshal(first, &testbed) != nil {
		return nil, errors.New("line 1 is not the JSON header of a k7 file (a gzipped file's name must end in .gz)")
	}
	table := csv.NewReader(io.MultiReader(strings.NewReader("\n"), in)) // keeps the line numbers in its errors right
	header, err := table.Read()
	if err != nil {
		return nil, fmt.Errorf("reading the column names: %w", err)
	}
	var column [5]int
	for i, name := range [...]string{"datetime", "src", "dst", "channel", "pdr"} {
		column[i] = slices.Index(header, name)
		if column[i] < 0 {
			return nil, fmt.Errorf("line 2 has no column %q", name)
		}
	}
	var rows []measurement
	for {
		cells, err := table.Read()
		if errors.Is(err, io.EOF) {
			return testbed.expand(rows)
		} else if err != nil {
			return nil, err
		}
		row, err := parseMeasurement(cells[column[0]], cells[column[1]], cells[column[2]], cells[column[3]], cells[column[4]])
		if err != nil {
			line, _ := table.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		rows = append(rows, row)
	}
}

func parseMeasurement(datetime, src, dst, channel, pdr string) (measurement, error) {
	at, err := time.Parse("2006-01-02T15:04:05", strings.Replace(datetime, " ", "T", 1))
	if err != nil {
		return measurement{}, fmt.Errorf("datetime %q is not like 2018-01-11T16:32:22.0", datetime)
	}
	if src == dst && src != "" {
		return measurement{}, errors.New("src and dst must be two different nodes")
	}
	delivery, err := strconv.ParseFloat(pdr, 64)
	if err != nil || checkShare("pdr", delivery) != nil {
		return measurement{}, fmt.Errorf("pdr %q is not a number from 0 to 1", pdr)
	}
	return measurement{at: at, src: src, dst: dst, channel: channel, delivery: delivery}, nil
}

// assemble turns rows into series. A testbed writes no row when a node heard
// nothing, so a node that is absent from one of its sender's rounds gets a
// sample of zero there. Leaving those out would flatter the links. A general
// row is no such measurement, and stands until another replaces it.
func assemble(rows []measurement) (*Trace, error) {
	slices.SortStableFunc(rows, func(a, b measurement) int { return a.at.Compare(b.at) })
	begins := rows[0].at
	if rows[len(rows)-1].at.After(begins.AddDate(10, 0, 0)) {
		return nil, errors.New("the rows span more than ten years")
	}
	type sender struct{ src, channel string }
	type link struct{ src, dst, channel string }
	type progress struct {
		samples series
		// round counts the sender's rounds that samples covers.
		round   int
		general bool
	}
	rounds, links := map[sender][]time.Time{}, map[link]*progress{}
	var order []link
	// skip records that a link heard nothing from its last round until round n.
	skip := func(p *progress, times []time.Time, n int) {
		if p.round < n && !p.general {
			p.samples = append(p.samples, sample{at: times[p.round].Sub(begins)})
		}
	}
	for _, r := range rows {
		l, s := link{r.src, r.dst, r.channel}, sender{r.src, r.channel}
		if links[l] == nil {
			links[l], order = &progress{}, append(order, l)
		}
		p, times := links[l], rounds[s]
		p.general = p.general || r.general
		if last := len(p.samples) - 1; last >= 0 && p.samples[last].at == r.at.Sub(begins) {
			p.samples[last].delivery = r.delivery
			continue
		}
		if p.round == len(times) || r.at.Sub(times[len(times)-1]) > roundGap {
			times = append(times, r.at)
			rounds[s] = times
		}
		skip(p, times, len(times)-1)
		p.samples, p.round = append(p.samples, sample{r.at.Sub(begins), r.delivery}), len(times)
	}
	for _, l := range order {
		times := rounds[sender{l.src, l.channel}]
		skip(links[l], times, len(times))
	}
	t := &Trace{length: rows[len(rows)-1].at.Sub(begins) + roundGap}
	for _, l := range order {
		switch reverse := links[link{l.dst, l.src, l.channel}]; {
		case reverse == nil:
			t.pairs = append(t.pairs, [2]series{links[l].samples})
		case l.src < l.dst:
			t.pairs = append(t.pairs, [2]series{links[l].samples, reverse.samples})
		}
	}
	return t, nil
}
