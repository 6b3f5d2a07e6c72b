package cli

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/world/logfile"
)

const (
	// feedPace is how often a file is looked at.
	feedPace = time.Second
	// rowsInPost keeps a post short enough for a narrow link, and within api.MaxPostBytes with the longest names.
	rowsInPost = 10_000
)

func feedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "feed FILE INSTRUMENT=COLUMN...",
		Short: "Post the readings in a logger's file, and follow it as it grows",
		Long: `Post the readings in a logger's file, and follow it as it grows. The file is Campbell
TOA5, USGS RDB, CSV or TSV. Name a declared instrument for each column to post.

It begins at the top each time, since what the control center has already is not stored again.
While that cannot be reached, it keeps trying. A damaged row is reported and left out.
A reading cannot be taken back, so try --dry-run first.

Exit status with --once: 0 all confirmed, 3 damaged rows left out, 1 error, 2 usage.`,
		Example: `  levee feed 03287500.rdb river=07_00065 --once
  levee feed CR1000_Table1.dat well-1=Pressure600 'probe-1=TerosB(1,1)' --zone -05:00`,
		Args: cobra.MinimumNArgs(2),
	}
	var spec logfile.Spec
	flags := cmd.Flags()
	once := flags.Bool("once", false, "stop at the end of the file")
	dryRun := flags.Bool("dry-run", false, "print the readings as CSV, post nothing, and stop at the end of the file")
	flags.StringVar(&spec.Zone, "zone", "", "the `zone` of times that state none: UTC, an offset such as -05:00, or a name such as Europe/Amsterdam")
	flags.StringVar(&spec.Unit, "unit", "", "the `unit` of the columns, if it is to be turned into the instruments' own")
	flags.Float64Var(&spec.Scale, "scale", 0, "multiply each cell by this `number`, and ignore the unit that the file gives")
	flags.Float64Var(&spec.Offset, "offset", 0, "then add this `number`")
	flags.StringVar(&spec.TimeColumn, "time-column", "", "the `column` of times, if its name is not a usual one")
	flags.StringVar(&spec.DateColumn, "date-column", "", "the `column` of dates, if they are apart from the times")
	flags.StringVar(&spec.DateOrder, "date-order", "", "day-first, month-first or year-first, if the dates do not show it")
	flags.StringVar(&spec.Decimal, "decimal", "", "point or comma, if the numbers do not show it")
	flags.StringArrayVar(&spec.Missing, "missing", nil, "a further `word` or code that stands for no measurement")
	cmd.RunE = withClient(clusterFlags(cmd), func(cmd *cobra.Command, args []string, c *client.Client) error {
		f := &feeder{cmd: cmd, client: c, path: args[0], once: *once || *dryRun, dryRun: *dryRun}
		columns, err := f.lookUp(args[1:], spec)
		if err != nil {
			return err
		}
		file, err := logfile.Follow(args[0], columns)
		if err != nil {
			return usageError(err)
		}
		defer file.Close()
		return f.run(file)
	})
	return cmd
}

// feeder posts some columns of one file.
type feeder struct {
	cmd          *cobra.Command
	client       *client.Client
	path         string
	once, dryRun bool
	// instruments has one for each column.
	instruments []api.Instrument

	// posted counts the rows that have been confirmed, valueless those of them without a measurement, and skipped the damaged ones.
	posted, valueless, skipped int
	// outOfService counts each instrument's rows from before its first slot or after its last.
	outOfService map[string]int
}

// fedRow is one reading of a column.
type fedRow struct {
	logfile.Sample
	of *api.Instrument
}

// patience is how long a request is repeated. A feed that is to stop at the end of its file must not wait for ever.
func (f *feeder) patience() time.Duration {
	if f.once {
		return 30 * time.Second
	}
	return forever
}

// lookUp reads the arguments INSTRUMENT=COLUMN, and asks what those instruments owe.
func (f *feeder) lookUp(args []string, spec logfile.Spec) (columns []logfile.Column, _ error) {
	if math.IsNaN(spec.Scale+spec.Offset) || math.IsInf(spec.Scale+spec.Offset, 0) || f.cmd.Flags().Changed("scale") && spec.Scale == 0 {
		return nil, usagef("--scale and --offset must be numbers, and the scale not 0")
	}
	var names []string
	for _, arg := range args {
		name, column, found := strings.Cut(arg, "=")
		if !found || name == "" || column == "" || strings.Contains(name, ",") || slices.Contains(names, name) {
			return nil, usagef("%q: name each instrument once, with the column that has its readings, such as river=07_00065", arg)
		}
		spec.Column = column
		names, columns = append(names, name), append(columns, logfile.Column{Spec: spec})
	}
	declared, err := persist(f.cmd, f.patience(), func() (*api.InstrumentSchedules, error) {
		return f.client.InstrumentSchedules(f.cmd.Context(), names...)
	})
	if err != nil {
		return nil, err
	}
	for i, name := range names {
		in := declared.Instruments[slices.IndexFunc(declared.Instruments, func(in api.Instrument) bool { return in.Name == name })]
		f.instruments, columns[i].As, columns[i].Unit = append(f.instruments, in), in.Unit, cmp.Or(spec.Unit, in.Unit)
	}
	return columns, nil
}

func (f *feeder) run(file *logfile.Follower) error {
	ctx := f.cmd.Context()
	f.outOfService = map[string]int{}
	for caughtUp := false; ctx.Err() == nil; {
		piece, err := file.Next(f.once)
		if err != nil {
			return usageError(err)
		}
		for _, why := range piece.Skipped {
			f.skip(why)
		}
		rows, err := f.rowsOf(piece)
		if err != nil {
			return err
		}
		for some := range slices.Chunk(rows, rowsInPost) {
			if err := f.post(some); err != nil {
				return err
			}
		}
		if piece.More {
			continue
		}
		if !caughtUp {
			caughtUp = true
			f.sumUp()
		}
		if f.once {
			return f.status()
		}
		pause(ctx, feedPace)
	}
	if f.once {
		return ctx.Err()
	}
	return nil
}

func (f *feeder) skip(why error) {
	f.skipped++
	f.cmd.PrintErrf("levee: left out: %s\n", plain(why.Error()))
}

// rowsOf returns the readings to post. A file whose last row lies in the future is being read in the wrong zone, or has a wrong clock.
func (f *feeder) rowsOf(piece logfile.Piece) (rows []fedRow, _ error) {
	latest := time.Now().Add(api.MaxPostLead)
	for i, samples := range piece.Columns {
		in := &f.instruments[i]
		for _, s := range samples {
			isLast := func() bool {
				return !slices.ContainsFunc(samples, func(o logfile.Sample) bool { return o.Line() > s.Line() })
			}
			switch taken := api.TimeOf(s.Time); {
			case s.Time.After(latest) && isLast():
				return nil, usagef("%s: line %d: %v is in the future: check --zone, and the logger's clock", f.path, s.Line(), taken)
			case s.Time.After(latest):
				f.skip(fmt.Errorf("%s: line %d: %v is in the future", f.path, s.Line(), taken))
			case !instrument.InService(in, taken):
				if f.outOfService[in.Name]++; f.outOfService[in.Name] == 1 {
					f.cmd.PrintErrf("levee: left out: %s: line %d, and any other row outside the time for which %s is declared: %v is not from %v %s\n",
						f.path, s.Line(), in.Name, taken, in.From, endOf(in))
				}
			default:
				rows = append(rows, fedRow{s, in})
			}
		}
	}
	return rows, nil
}

func endOf(in *api.Instrument) string {
	if in.Until == 0 {
		return "on"
	}
	return "until " + in.Until.String()
}

func (f *feeder) post(rows []fedRow) error {
	const header = "instrument,time,value\n"
	body, valueless := []byte(header), 0
	for _, r := range rows {
		body = api.TimeOf(r.Time).Append(append(append(body, r.of.Name...), ','))
		body = append(strconv.AppendFloat(append(body, ','), r.Value, 'g', -1, 64), '\n')
		if math.IsNaN(r.Value) {
			valueless++
		}
	}
	var err error
	if !f.dryRun {
		_, err = persist(f.cmd, f.patience(), func() (*api.Posted, error) { return f.client.Post(f.cmd.Context(), body, rows[0].of.Subregion) })
	} else if f.posted == 0 {
		_, err = f.cmd.OutOrStdout().Write(body)
	} else {
		_, err = f.cmd.OutOrStdout().Write(body[len(header):])
	}
	if err == nil {
		f.posted, f.valueless = f.posted+len(rows), f.valueless+valueless
	}
	return err
}

// sumUp says what has been done by the first time that the end of the file is reached.
func (f *feeder) sumUp() {
	out, done, outside := f.cmd.OutOrStdout(), "confirmed", 0
	if f.dryRun {
		out, done = f.cmd.ErrOrStderr(), "read"
	}
	for _, rows := range f.outOfService {
		outside += rows
	}
	fmt.Fprintf(out, "%s %s, %d of them without a value. Left out: %d damaged, %d outside the declared time.\n", count(f.posted, "reading"), done, f.valueless, f.skipped, outside)
	if !f.once {
		fmt.Fprintf(out, "Following %s.\n", plain(f.path))
	}
}

func (f *feeder) status() error {
	switch {
	case f.posted == 0 && len(f.outOfService) > 0:
		return usagef("no row lies in the time for which its instrument is declared: declare it with an earlier from")
	case f.skipped > 0:
		return exitError{status: statusSkipped}
	}
	return nil
}
