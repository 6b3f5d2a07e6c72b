package cli

import (
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryDurationFlagReadsDays(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			if kind := f.Value.Type(); kind == "duration" || kind == "durationSlice" {
				if err := f.Value.Set("3d"); err != nil {
					t.Errorf("%s --%s: %v", cmd.CommandPath(), f.Name, err)
				}
			}
		})
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(rootCommand())

	sim, _, _ := rootCommand().Find([]string{"sim"})
	if err := sim.ParseFlags([]string{"--for", "1.5d"}); err != nil {
		t.Fatal(err)
	}
	if got, _ := sim.Flags().GetDuration("for"); got != 36*time.Hour {
		t.Errorf("1.5d is read as %v", got)
	}
}
