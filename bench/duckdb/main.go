// Command duckdb compares Levee's queries about the past with DuckDB's, on the same
// pressure readings, and checks every answer of Levee's against DuckDB's.
//
//	taskset -c 0-3 levee up calm --subregions 16 --past 30d --dir old &
//	taskset -c 0-3 go run ./bench/duckdb -dir old -duckdb /path/to/duckdb
//
// It asks nine fixed queries, and then random ones. Levee's time is that of one HTTP request, until its last byte,
// while the network goes on reporting. DuckDB has a still copy, in a process that stays open, and writes CSV to /dev/null.
//
// With -flood it compares instead the CPU that each needs for the answers of a flood, in each of its formats:
//
//	levee up calm --past 20m --set past.originals=20m --set values.pressure.mean=101.3 --dir wet &
//	go run ./bench/duckdb -dir wet -duckdb /path/to/duckdb -flood
//
// With -export it compares peaks, and series by the calendar, with what DuckDB makes of an export of the same network:
//
//	levee export --dir old --last 30d --out month
//	go run ./bench/duckdb -dir old -duckdb /path/to/duckdb -export month
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

type options struct {
	dir, duckdb, copy, export string
	random, rounds            int
	seed                      uint64
	flood                     bool
}

func main() {
	var o options
	flag.StringVar(&o.dir, "dir", ".levee", "the `directory` of a running network with a past")
	flag.StringVar(&o.duckdb, "duckdb", "duckdb", "DuckDB's command-line `program`")
	flag.StringVar(&o.copy, "copy", "", "keep DuckDB's copy of the readings in this `file`, and use it if it exists")
	flag.IntVar(&o.random, "random", 40, "how many random queries to ask")
	flag.IntVar(&o.rounds, "rounds", 3, "how many times to time each system, in turn, after one run that is not timed")
	flag.Uint64Var(&o.seed, "seed", rand.Uint64N(100_000), "of the random queries")
	flag.BoolVar(&o.flood, "flood", false, "compare the CPU for large answers about ten minutes")
	flag.StringVar(&o.export, "export", "", "compare peaks and series by the calendar, over the export in this `directory`")
	flag.Parse()
	log.SetFlags(log.Ltime)
	if err := run(context.Background(), o); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, o options) error {
	scratch, err := os.MkdirTemp("", "duckdb")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if o.copy == "" {
		o.copy = filepath.Join(scratch, "copy.db")
	}
	l, err := openLevee(o.dir)
	if err != nil {
		return err
	}
	if o.export != "" {
		return compareStorms(ctx, l, o)
	}
	if _, err := os.Stat(o.copy); err != nil {
		if err := copyReadings(ctx, l, o); err != nil {
			return err
		}
	}
	d, err := startDuck(ctx, o, scratch)
	if err != nil {
		return err
	}
	defer d.stop()
	all, err := d.extent()
	if err != nil {
		return err
	}
	fmt.Printf("%d rows of %d subregions over %.1f days, seed %d\n", all.rows, all.subregions, float64(all.to-all.from)/float64(day), o.seed)
	if o.flood {
		return compareFloods(ctx, l, d, all, o)
	}
	if err := compare(ctx, l, d, fixedQuestions(all), o.rounds); err != nil {
		return err
	}
	drawn, random := make([]question, o.random), rand.New(rand.NewPCG(o.seed, 0))
	for i := range drawn {
		if drawn[i], err = d.shorten(draw(random, all)); err != nil {
			return err
		}
	}
	return compare(ctx, l, d, drawn, o.rounds)
}

// compare prints a table of the median and the worst time of each system. A failed request counts as infinitely slow.
func compare(ctx context.Context, l *levee, d *duck, questions []question, rounds int) error {
	if len(questions) == 0 {
		return nil
	}
	fmt.Print("\n| Query | Rows | Gaps | Levee, ms | worst | DuckDB, ms | worst | Speed over DuckDB's |\n|---|--:|--:|--:|--:|--:|--:|--:|\n")
	logs, worst := 0.0, math.Inf(1)
questions:
	for _, q := range questions {
		want, err := d.rows(q.sql())
		if err != nil {
			return err
		}
		var ours, theirs []float64
		var got result
		for round := range rounds + 1 {
			if got, err = l.ask(ctx, q); err != nil {
				fmt.Printf("| %v | %d | | %v | | | | 0 |\n", q, len(want), err)
				logs, worst = math.Inf(-1), 0
				continue questions
			}
			if err := same(got.rows, want); err != nil {
				return fmt.Errorf("%v: %w", q, err)
			}
			began := time.Now()
			if err := d.write(q.sql(), os.DevNull); err != nil {
				return err
			}
			if round > 0 {
				ours, theirs = append(ours, 1000*got.took.Seconds()), append(theirs, 1000*time.Since(began).Seconds())
			}
		}
		slices.Sort(ours)
		slices.Sort(theirs)
		ratio := theirs[rounds/2] / ours[rounds/2]
		logs, worst = logs+math.Log(ratio), min(worst, ratio)
		fmt.Printf("| %v | %d | %d | %.1f | %.1f | %.1f | %.1f | %.2f |\n", q, len(want), got.gaps, ours[rounds/2], ours[rounds-1], theirs[rounds/2], theirs[rounds-1], ratio)
	}
	fmt.Printf("\nNo answer is wrong. Geometric mean %.2f, worst %.2f.\n", math.Exp(logs/float64(len(questions))), worst)
	return nil
}

// row is whole numbers: milliseconds, tenths of a kPa and metres. Columns that a question lacks are 0.
type row [7]int64

func same(got, want []row) error {
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			return fmt.Errorf("row %d is %v, and DuckDB's is %v", i, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		return fmt.Errorf("%d rows, and DuckDB has %d", len(got), len(want))
	}
	return nil
}
