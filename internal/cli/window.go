package cli

import (
	"context"
	"errors"
	"maps"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

// windowFlags are --last, --from and --to, as typed.
type windowFlags struct {
	last     string
	from, to timeValue
}

func (f *windowFlags) add(cmd *cobra.Command, byDefault string) {
	cmd.Flags().StringVar(&f.last, "last", "", "a window of this `duration` that ends now (default "+byDefault+")")
	cmd.Flags().Var(&f.from, "from", "the window begins after this `time`: "+timeForms)
	cmd.Flags().Var(&f.to, "to", "the window ends at this `time` (default now)")
}

// params returns those that were given. They are the API's parameters, so its parser reads them.
func (f *windowFlags) params() url.Values {
	from, to := windowEnds(f.from, f.to, time.Now())
	return setGiven(url.Values{}, map[string]string{"last": f.last, "from": from, "to": to})
}

// narrow returns the parameters of a condition in the window, which is by default the last 10 minutes.
func (f *windowFlags) narrow(condition api.Query) url.Values {
	params := condition.Values()
	params.Del("from")
	window := *f
	window.lastByDefault("10m")
	maps.Copy(params, window.params())
	return params
}

// lastByDefault sets --last, unless any of the three was given.
func (f *windowFlags) lastByDefault(length string) {
	if *f == (windowFlags{}) {
		f.last = length
	}
}

func (f *windowFlags) window() (api.Window, error) {
	w, err := api.ParseWindow(f.params())
	if err != nil {
		return w, usageError(err)
	}
	return w, nil
}

// setGiven sets the parameters that are not empty.
func setGiven(params url.Values, flags map[string]string) url.Values {
	for name, value := range flags {
		if value != "" {
			params.Set(name, value)
		}
	}
	return params
}

// placesValue is a flag such as --subregions '3,40-55,Pump house'. Only the network can resolve a name.
type placesValue []string

func (v *placesValue) add(cmd *cobra.Command, usage string) {
	cmd.Flags().Var(v, "subregions", usage+": numbers, ranges, stretches and districts, such as '3,40-55,Pump house' (default all)")
	cmd.Flags().Var((*districtValue)(v), "district", usage+": those of the district with this `name`")
	cmd.MarkFlagsMutuallyExclusive("subregions", "district")
}

func (v *placesValue) Type() string   { return "list" }
func (v *placesValue) String() string { return strings.Join(*v, ",") }

func (v *placesValue) Set(text string) error {
	for item := range strings.SplitSeq(text, ",") {
		if _, err := api.ParseSubregions(item); err != nil && !api.IsStretchName(item) {
			return err
		}
	}
	*v = append(*v, text)
	return nil
}

// districtValue is the flag --district, which sets what --subregions would.
type districtValue placesValue

func (v *districtValue) Type() string   { return "name" }
func (v *districtValue) String() string { return (*placesValue)(v).String() }

func (v *districtValue) Set(name string) error {
	if !api.IsStretchName(name) {
		return errors.New("give a name that 'levee districts' lists")
	}
	return (*placesValue)(v).Set(name)
}

// resolve returns nil if the flag was not given.
func (v *placesValue) resolve(ctx context.Context, c *client.Client) (api.Subregions, error) {
	if len(*v) == 0 {
		return nil, nil
	}
	return c.Subregions(ctx, v.String())
}

// scopeFlags narrow a list or a report to a window and some subregions.
type scopeFlags struct {
	windowFlags
	subregions placesValue
}

func addScopeFlags(cmd *cobra.Command, byDefault, usage string) *scopeFlags {
	f := new(scopeFlags)
	f.add(cmd, byDefault)
	f.subregions.add(cmd, usage)
	return f
}

func (f *scopeFlags) resolve(ctx context.Context, c *client.Client) (api.Window, api.Subregions, error) {
	w, err := f.window()
	if err != nil {
		return w, nil, err
	}
	subregions, err := f.subregions.resolve(ctx, c)
	return w, subregions, err
}
