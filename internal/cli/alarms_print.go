package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"example.com/levee/api"
)

// alarmView is how alarms are printed for people.
type alarmView struct {
	full, history bool
	// onlyGravest cuts a list that spans districts to what fits on a screen.
	onlyGravest bool
}

// gravestShown is how many alarms follow the table of districts on a screen.
const gravestShown = 10

// print puts the open alarms first, from the gravest, and leaves the closed ones in their order.
func (v alarmView) print(out io.Writer, alarms []api.Alarm) error {
	slices.SortStableFunc(alarms, func(a, b api.Alarm) int { return api.CompareUrgency(&b, &a) })
	open := alarms
	if i := slices.IndexFunc(alarms, func(a api.Alarm) bool { return a.Closed != nil }); i >= 0 {
		open = alarms[:i]
	}
	fmt.Fprintf(out, "%s, %d open\n", count(len(alarms), "alarm"), len(open))
	shown := alarms
	if districts := byDistrict(open); len(districts) > 1 {
		fmt.Fprintln(out)
		if err := printDistricts(out, districts); err != nil {
			return err
		}
		if v.onlyGravest && len(open) > gravestShown {
			shown = open[:gravestShown]
		}
	}
	for i := range shown {
		fmt.Fprintln(out)
		v.printOne(out, &shown[i])
	}
	if len(shown) < len(alarms) {
		fmt.Fprintf(out, "\nThose are the gravest %d. For the rest, add --district NAME or --all.\n", len(shown))
	}
	return nil
}

// byDistrict groups open alarms. The district with the gravest comes first, and so does that alarm in it.
func byDistrict(open []api.Alarm) (groups [][]*api.Alarm) {
	var all []*api.Alarm
	for i := range open {
		all = append(all, &open[i])
	}
	slices.SortStableFunc(all, func(a, b *api.Alarm) int { return api.CompareGravity(b, a) })
	for _, a := range all {
		i := slices.IndexFunc(groups, func(g []*api.Alarm) bool { return g[0].District == a.District })
		if i < 0 {
			i, groups = len(groups), append(groups, nil)
		}
		groups[i] = append(groups[i], a)
	}
	return groups
}

func printDistricts(out io.Writer, groups [][]*api.Alarm) error {
	const longestPlaces = 40
	t := newTable(out, "DISTRICT", "GRAVEST", "OPEN", "ASKING", "SUBREGIONS")
	for _, group := range groups {
		var subregions api.Subregions
		asking := 0
		for _, a := range group {
			if subregions = append(subregions, a.Subregions...); a.Acknowledged == nil {
				asking++
			}
		}
		slices.Sort(subregions)
		subregions = slices.Compact(subregions)
		places := subregions.String()
		if len(places) > longestPlaces {
			places = fmt.Sprintf("%d of %d-%d", len(subregions), subregions[0], subregions[len(subregions)-1])
		}
		t.row(cmp.Or(group[0].District, "(none)"), group[0].Title(), len(group), asking, places)
	}
	return t.flush()
}

// printOne says in two lines what, where, since when and how bad.
func (v alarmView) printOne(out io.Writer, a *api.Alarm) {
	fmt.Fprintf(out, "%s  %s, %s\n  %s\n", a.ID, plain(a.Headline()), standingOf(a), plain(a.Reason))
	if v.full {
		printDetails(out, a)
	}
	if v.history {
		printStages(out, a.History)
	}
}

func standingOf(a *api.Alarm) string {
	switch {
	case a.Closed != nil:
		return "closed " + a.Closed.String()
	case a.Acknowledged != nil:
		return "OPEN, acknowledged by " + plain(a.Acknowledged.By)
	case a.AskedAgain():
		return "OPEN, NOT ACKNOWLEDGED since it asked again"
	}
	return "OPEN"
}

func printDetails(out io.Writer, a *api.Alarm) {
	line := func(label, text string) {
		if text != "" {
			fmt.Fprintf(out, "  %s%s\n", label, plain(text))
		}
	}
	line("", a.Detail)
	line("district: ", a.District)
	if p := a.Peak; p != nil {
		line("peak: ", fmt.Sprintf("%v, from sensor %d at %v", p, p.Sensor, p.Time))
	}
	line("rules: ", strings.Join(a.Rules, ", "))
	for _, run := range a.Cells {
		line("cells: ", cellsText(run))
	}
	if recovered := slices.DeleteFunc(slices.Clone(a.Affected), func(s int) bool { return slices.Contains(a.Subregions, s) }); len(recovered) > 0 {
		line("recovered: ", api.Subregions(recovered).String())
	}
	line("suspects: ", strings.Join(a.Suspects, ", "))
	line("proven: ", strings.Join(a.Proven, ", "))
	for _, ack := range a.Acknowledgements {
		line("", fmt.Sprintf("acknowledged by %s at %v: %s", ack.By, ack.At, ack.Comment))
	}
	if a.AskedAgain() {
		line("asked again at ", a.Raised.String())
	}
}

func cellsText(run api.CellRun) string {
	parts := []string{"km " + run.KM.String()}
	if run.Unplaced {
		parts[0] = "somewhere in " + parts[0]
	}
	if run.Level != "" {
		parts = append(parts, string(run.Level))
	}
	if parts = append(parts, fmt.Sprint("step ", run.Step)); run.Asks {
		parts = append(parts, "not acknowledged")
	}
	return strings.Join(parts, ", ")
}

func printStages(out io.Writer, stages []api.Stage) {
	for _, s := range stages {
		if s.Level == "" {
			fmt.Fprintf(out, "  %v  over\n", s.At)
		} else {
			fmt.Fprintf(out, "  %v  %-7s  peak %5.1f  in %s\n", s.At, plain(string(s.Level)), s.Peak, plain(s.Subregions))
		}
	}
}
