package check

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
)

// Timeline tells the Result's Story, if it has one: each ask, a line for each chapter, and the conditions.
func (r *Result) Timeline() string {
	s := r.Story
	if s == nil {
		return ""
	}
	var b strings.Builder
	b.WriteString("\nAn operator who acknowledges everything was asked:\n")
	for _, a := range s.Asks {
		fmt.Fprintf(&b, "%9s  %-11s  %s in %s: %s\n", clockTime(a.At), a.For, a.Kind, a.Place, a.Reason)
	}
	return b.String() + "\n" + s.table() + "\n" + r.Outcomes()
}

// Outcomes gives each of the Conditions a line.
func (r *Result) Outcomes() string {
	var b strings.Builder
	for _, c := range r.Conditions() {
		fmt.Fprintf(&b, "%-9s %s", c.Outcome, Line(c.Name, " %s", c.Text))
	}
	if call := r.Story.RollCall; call != nil {
		for _, reading := range call.Examples {
			fmt.Fprintf(&b, "  missing: %s\n", reading)
		}
	}
	return b.String()
}

func (s *Story) table() string {
	var b strings.Builder
	out := tabwriter.NewWriter(&b, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(out, "\tunder\tnodes\tparts\tparts\tquery\tsurface p99\twith\tawaiting\t\tcontrol\t\n")
	fmt.Fprint(out, "from\twater\tout\tcomplete\tunavailable\tp99\twith a link\tnone\treceipts\tasks\tMB\t\n")
	p99 := func(s *Spread) string {
		if s.Count() == 0 {
			return "-"
		}
		return Took(s.Quantile(0.99)).String()
	}
	for n, steps := range slices.Collect(slices.Chunk(s.Steps, storySteps/Chapters)) {
		all, parts, asks, memory, events := Step{Parts: map[api.Label]int{}}, 0, 0, "-", []string{}
		within := func(t Took) bool { return min(int(t/(s.Lasts/Chapters)), Chapters-1) == n }
		for i := range steps {
			all.merge(&steps[i])
		}
		for _, count := range all.Parts {
			parts += count
		}
		for _, a := range s.Asks {
			asks += count(within(a.At))
		}
		if mb := s.Memory[string(message.Control)]; n < len(mb) {
			memory = fmt.Sprintf("%.1f", mb[n])
		}
		for _, e := range s.Events {
			if within(e.At) && e.At < s.Lasts {
				events = append(events, " "+e.Begins)
			}
			if within(e.Until) && e.Until < s.Lasts && e.Ends != "" {
				events = append(events, " "+e.Ends)
			}
		}
		fmt.Fprintf(out, "%s\t%d\t%d\t%.0f%%\t%.0f%%\t%s\t%s\t%s\t%d\t%d\t%s\t%s\n", clockTime(steps[0].At), all.Flooded, all.NodesOut,
			100*Ratio{all.Parts[api.Complete], parts}.Value(), 100*Ratio{all.Parts[api.Unavailable], parts}.Value(),
			p99(&all.Wait), p99(&all.Linked), p99(&all.Unlinked), all.Waiting, asks, memory, strings.TrimRight(" "+strings.Join(events, ";"), " "))
	}
	_ = out.Flush() // into memory
	return b.String()
}

// clockTime spells a time since the start as hours, minutes and seconds.
func clockTime(t Took) string {
	seconds := int(time.Duration(t).Seconds())
	return fmt.Sprintf("%d:%02d:%02d", seconds/3600, seconds/60%60, seconds%60)
}
