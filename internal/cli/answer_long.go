package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/serve/export"
	"github.com/spf13/cobra"
)

// print asks and prints the answer, a long one as it comes. With a map, it has coordinates.
func (f *queryFlags) print(cmd *cobra.Command, c *client.Client, m *api.Map) error {
	rows, err := c.Rows(cmd.Context(), f.query)
	if err != nil {
		return err
	}
	defer rows.Close()
	var out rowPrinter
	if f.format == "text" {
		w := bufio.NewWriter(cmd.OutOrStdout())
		t := printHead(w, f.query.Kind, rows.Answer, rows.Count)
		out = textPrinter{w, t, rowAdder(t, f.query.Kind)}
	} else if out, err = export.BeginLocated(f.format, rows.Answer, m, export.FlushTo(cmd.OutOrStdout())); err != nil {
		return err
	}
	meter := newMeter(cmd.ErrOrStderr(), float64(rows.Count))
	for printed := 0; ; {
		some, err := rows.Next()
		if errors.Is(err, io.EOF) {
			return cmp.Or(out.End(), labelStatus(rows.Answer.Label))
		} else if err != nil {
			err = fmt.Errorf("the answer is not whole, with %d of its %d readings: %w", printed, rows.Count, err)
			out.CutOff(err)
			return err
		}
		if err := out.WriteRows(some); err != nil {
			return err
		}
		printed += len(some)
		meter.Add(float64(len(some)))
	}
}

type rowPrinter interface {
	WriteRows([]api.Reading) error
	End() error
	CutOff(why error)
}

type textPrinter struct {
	out   *bufio.Writer
	table *table
	add   func([]api.Reading)
}

func (p textPrinter) WriteRows(rows []api.Reading) error {
	p.add(rows)
	return p.table.flushSoFar()
}

func (p textPrinter) End() error { return p.out.Flush() }

func (p textPrinter) CutOff(why error) {
	fmt.Fprintf(p.out, "\nCUT OFF: %s\n", plain(why.Error()))
	_ = p.out.Flush() // the command fails anyway
}
