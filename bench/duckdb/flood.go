package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/serve/export"
)

// With many clients, the answers that some cores give follow from the CPU for each. So that is what a flood's are compared by.
// Levee's is all that its control process uses meanwhile, with the readings that it takes in and the probes, which no two
// queries share here. DuckDB gets its best case: one thread, a copy of just the window that needs no sorting, and no socket.

// floodAnswers are asked for in each round.
const floodAnswers = 200

const floodWindow = 10 * 60 * 1000

// contender is one system with one format.
type contender struct {
	system, format string
	pid            int
	// ask returns the answer's bytes, or nil if they were thrown away.
	ask func(q question) ([]byte, error)
	// cpu has the milliseconds for an answer, in each round.
	cpu []float64
}

// floodQuestions returns the example query at random places or, if varied, any of the same kind.
func floodQuestions(random *rand.Rand, e extent, varied bool) []question {
	all := make([]question, floodAnswers)
	for i := range all {
		above, width, length := 80.0, min(16, e.subregions), api.Time(floodWindow)
		if varied {
			above, width, length = float64(720+random.IntN(230))/10, 1+random.IntN(min(32, e.subregions)), 60_000+api.Time(random.IntN(floodWindow-60_000))
		}
		first := random.IntN(e.subregions - width + 1)
		all[i] = e.question("readings", length, api.Query{Above: &above, Subregions: api.Span(first, first+width-1)})
	}
	return all
}

// floodSQL asks the copy of the window, which is in the order of an answer.
func floodSQL(q question) string {
	return fmt.Sprintf("select * from recent where time > %d and time <= %d and subregion between %d and %d and %s",
		q.From, q.To, q.Subregions[0], q.Subregions[len(q.Subregions)-1], q.bounds())
}

func compareFloods(ctx context.Context, l *levee, d *duck, e extent, o options) error {
	if e.to-e.from < floodWindow {
		return errors.New("the network has run for under twelve minutes: give it a past")
	}
	control, err := firstControl(o.dir)
	if err := errors.Join(err, d.execute("set threads = 1"), d.execute(fmt.Sprintf("create temp table recent as from r where time > %d order by subregion, time", e.to-floodWindow))); err != nil {
		return err
	}
	fmt.Print("\n| Queries | Rows | System | Format | CPU for an answer, ms | worst | Over DuckDB's best |\n|---|--:|---|---|--:|--:|--:|\n")
	for _, name := range []string{"example", "varied"} {
		questions := floodQuestions(rand.New(rand.NewPCG(o.seed, 0)), e, name == "varied")
		wanted, rows := make([][]row, len(questions)), 0
		for i, q := range questions {
			if wanted[i], err = d.rows(q.sql()); err != nil {
				return err
			}
			rows += len(wanted[i])
		}
		ours, theirs := l.contenders(ctx, control), d.contenders()
		for range o.rounds {
			for _, c := range slices.Concat(ours, theirs) {
				if err := c.measure(questions, wanted); err != nil {
					return fmt.Errorf("%s, as %s: %w", c.system, c.format, err)
				}
			}
		}
		best := slices.MinFunc(theirs, func(a, b *contender) int { return cmp.Compare(a.median(), b.median()) })
		for _, c := range slices.Concat(ours, theirs) {
			fmt.Printf("| %s | %d | %s | %s | %.2f | %.2f | %.2f |\n", name, rows/len(questions), c.system, c.format, c.median(), slices.Max(c.cpu), best.median()/c.median())
		}
	}
	fmt.Println("\nNo answer of Levee's is wrong.")
	return nil
}

func firstControl(dir string) (pid int, _ error) {
	info, err := deploy.ReadInfo(dir)
	if err != nil {
		return 0, err
	}
	for _, p := range info.Processes {
		if p.Role == message.Control && p.Index == 0 && p.PID != 0 {
			return p.PID, nil
		}
	}
	return 0, fmt.Errorf("control 0 of %s does not run on this machine", dir)
}

func (l *levee) contenders(ctx context.Context, pid int) (all []*contender) {
	for _, format := range []string{"arrow", "json", "csv"} {
		all = append(all, &contender{system: "Levee", format: format, pid: pid, ask: func(q question) ([]byte, error) {
			params := q.Values()
			params.Set("format", format)
			_, err := l.get(ctx, q.path, params)
			return bytes.Clone(l.body.Bytes()), err
		}})
	}
	return all
}

// rowsOf decodes an answer. It uses the memory of a.
func rowsOf(body []byte, format string, a *api.Answer) ([]row, error) {
	var r result
	if format == "csv" {
		err := r.readCSV(bytes.NewReader(body))
		return r.rows, err
	}
	err := map[string]func([]byte, *api.Answer) error{"arrow": export.ReadArrow, "json": export.ReadJSON}[format](body, a)
	rows := make([]row, len(a.Readings))
	for i, r := range a.Readings {
		rows[i] = row{int64(r.Subregion), int64(r.Time), int64(r.Sensor), tenths(r.Value), metres(r.KM)}
	}
	return rows, err
}

func (d *duck) contenders() (all []*contender) {
	for _, format := range [][2]string{
		{"parquet", "format parquet, compression uncompressed, dictionary_size_limit 0, write_bloom_filter false"},
		{"csv", asCSV},
		{"json", "format json"},
	} {
		all = append(all, &contender{system: "DuckDB", format: format[0], pid: d.process.Process.Pid, ask: func(q question) ([]byte, error) {
			return nil, d.writeAs(format[1], floodSQL(q), os.DevNull)
		}})
	}
	return all
}

// measure adds a round. It checks the answers afterwards, since a control process goes on working meanwhile.
func (c *contender) measure(questions []question, wanted [][]row) error {
	bodies := make([][]byte, len(questions))
	before, err := cpuTime(c.pid)
	for i := 0; i < len(questions) && err == nil; i++ {
		bodies[i], err = c.ask(questions[i])
	}
	after, afterErr := cpuTime(c.pid)
	c.cpu = append(c.cpu, 1000*(after-before).Seconds()/float64(len(questions)))
	err = errors.Join(err, afterErr)
	for i, a := 0, new(api.Answer); i < len(bodies) && bodies[i] != nil && err == nil; i++ {
		var got []row
		if got, err = rowsOf(bodies[i], c.format, a); err == nil {
			err = same(got, wanted[i])
		}
	}
	return err
}

func (c *contender) median() float64 { return slices.Sorted(slices.Values(c.cpu))[len(c.cpu)/2] }

func cpuTime(pid int) (time.Duration, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return time.Duration(stat.CPUTime() * float64(time.Second)), err
}
