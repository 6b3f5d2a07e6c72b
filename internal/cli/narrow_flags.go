package cli

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"
)

// narrowFlags narrow a question to some sensors or a length of the levee. One that is
// given twice must not just drop the first, or the answer would be complete for another question.
type narrowFlags struct {
	sensors, km []string
}

func (f *narrowFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.sensors, "sensors", nil, "only these sensors: `numbers` and inclusive ranges, such as 8101,8200-8210")
	cmd.Flags().StringArrayVar(&f.km, "km", nil, "only this `range` of distances along the levee, such as 20.1-20.4")
}

// with returns some parameters of a query, and these.
func (f *narrowFlags) with(params map[string]string) (map[string]string, error) {
	if len(f.km) > 1 {
		return nil, errors.New("--km is given more than once: give one range that covers them all, or ask for each in turn")
	}
	params["sensors"], params["km"] = strings.Join(f.sensors, ","), strings.Join(f.km, "")
	return params, nil
}
