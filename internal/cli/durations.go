package cli

import (
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/levee/internal/world/scenario"
)

// inDays is a flag's duration, which may also be given in days.
type inDays struct{ pflag.Value }

func (v inDays) Set(text string) error {
	d, err := scenario.ParseDuration(text)
	if err != nil {
		return err
	}
	return v.Value.Set(d.String())
}

// acceptDays has every duration flag of a command, and of those under it, read 3d too.
func acceptDays(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if f.Value.Type() == "duration" {
			f.Value = inDays{f.Value}
			if f.DefValue == "0s" {
				f.DefValue = "" // so that the help gives none
			}
		}
	})
	for _, sub := range cmd.Commands() {
		acceptDays(sub)
	}
}

// durationsValue is a list of such durations, with commas between them.
type durationsValue []time.Duration

func (v *durationsValue) Type() string   { return "durations" }
func (v *durationsValue) String() string { return "" }

func (v *durationsValue) Set(list string) error {
	for text := range strings.SplitSeq(list, ",") {
		d, err := scenario.ParseDuration(text)
		if err != nil {
			return err
		}
		*v = append(*v, d)
	}
	return nil
}
