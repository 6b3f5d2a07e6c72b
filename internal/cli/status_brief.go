package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"example.com/levee/api"
)

// A status of more than mostListedWhole subregions is given by district, with at most mostNamed control processes.
const mostListedWhole, mostNamed = 400, 10

// printBriefStatus takes the short form. It opens on the districts that are not well.
func printBriefStatus(out io.Writer, status *api.Status) error {
	fmt.Fprintf(out, "control    %s\n", counted(status.ControlStates, api.ControlUp))
	for _, c := range status.Controls[:min(len(status.Controls), mostNamed)] {
		troubles := []string{plain(c.Reason)}
		for trouble := range c.Troubles.Each {
			troubles = append(troubles, trouble.Advice())
		}
		fmt.Fprintf(out, "           control %d, of shard %d, is %s: %s\n", c.Control, c.Shard, c.State, strings.TrimPrefix(strings.Join(troubles, "; "), "; "))
	}
	if more := len(status.Controls) - mostNamed; more > 0 {
		fmt.Fprintf(out, "           and %d more that need attention\n", more)
	}
	if len(status.OnStandby) > 0 {
		fmt.Fprintf(out, "standby    in use for shard %v\n", api.Subregions(status.OnStandby))
	}
	if len(status.NoStandbyLeft) > 0 {
		fmt.Fprintf(out, "standby    none left for shard %v\n", api.Subregions(status.NoStandbyLeft))
	}
	printGateways(out, status)
	nodes := map[string]int{}
	for _, district := range status.ByDistrict {
		for state, n := range district.Nodes {
			nodes[state] += n
		}
	}
	fmt.Fprintf(out, "storage    %s\n", counted(nodes, api.StateUp))
	unwell := slices.DeleteFunc(slices.Clone(status.ByDistrict), func(d api.DistrictStatus) bool { return d.Unwell == "" })
	if len(unwell) == 0 {
		return nil
	}
	t := newTable(out, "DISTRICT", "STORAGE", "NEEDS ATTENTION")
	for _, d := range unwell {
		t.row(cmp.Or(d.District, "(none)"), counted(d.Nodes, api.StateUp), firstRanges(d.Unwell))
	}
	if err := t.flush(); err != nil {
		return err
	}
	_, err := fmt.Fprintln(out, "For the nodes and their reasons, add --district NAME or --subregions LIST.")
	return err
}

// firstRanges keeps a list of subregions to one line.
func firstRanges(list string) string {
	const most = 8
	ranges := strings.Split(list, ",")
	if len(ranges) <= most {
		return list
	}
	return strings.Join(ranges[:most], ",") + ",..."
}

// counted says how many are in the usual state, and then how many are in each other. Standbys that sleep are not expected to be up.
func counted[State ~string](counts map[State]int, usual State) string {
	total := 0
	var others []string
	for _, state := range slices.Sorted(maps.Keys(counts)) {
		if state != State(api.ControlAsleep) {
			total += counts[state]
		}
		if state != usual {
			others = append(others, fmt.Sprint(counts[state], " ", state))
		}
	}
	return strings.Join(append([]string{fmt.Sprintf("%d of %d %s", counts[usual], total, usual)}, others...), ", ")
}

func printGateways(out io.Writer, status *api.Status) {
	if len(status.Gateways) == 0 {
		return
	}
	unwell := slices.DeleteFunc(slices.Clone(status.Gateways), func(g api.Gateway) bool { return g.State == api.ControlUp })
	fmt.Fprintf(out, "gateway    %d of %d up\n", len(status.Gateways)-len(unwell), len(status.Gateways))
	for _, g := range unwell {
		fmt.Fprintf(out, "           gateway %d is %s: %s\n", g.Gateway, g.State, plain(g.Reason))
	}
}
