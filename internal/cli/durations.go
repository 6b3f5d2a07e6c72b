package cli

import (
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/levee/internal/world/scenario"
)

// inDays is a flag's duration, or list of them, which may also be given in days.
type inDays struct{ pflag.Value }

func (v inDays) Set(list string) error {
	texts := strings.Split(list, ",")
	for i, text := range texts {
		d, err := scenario.ParseDuration(text)
		if err != nil {
			return err
		}
		texts[i] = d.String()
	}
	return v.Value.Set(strings.Join(texts, ","))
}

// acceptDays has every duration flag of a command, and of those under it, read 3d too.
func acceptDays(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if strings.HasPrefix(f.Value.Type(), "duration") {
			f.Value = inDays{f.Value}
			if f.DefValue == "0s" || f.DefValue == "[]" {
				f.DefValue = "" // so that the help gives none
			}
		}
	})
	for _, sub := range cmd.Commands() {
		acceptDays(sub)
	}
}
