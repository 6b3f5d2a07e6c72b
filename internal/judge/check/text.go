package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
)

// String returns the details, the summary and any timeline.
func (r *Result) String() string { return r.Details() + r.Summary() + r.Timeline() }

// Details lists broken rules with examples, errors, why healthy parts
// were not complete, and a flood's figures by district and minute.
func (r *Result) Details() string {
	var b strings.Builder
	for _, rule := range slices.Sorted(maps.Keys(r.Broken)) {
		fmt.Fprintf(&b, "BROKEN %d times: %s\n", r.Broken[rule], rule)
		for _, v := range r.Violations {
			if v.Rule == rule {
				fmt.Fprintf(&b, "  %v %s\n", v.At, v.Detail)
			}
		}
	}
	for _, text := range commonest(r.Errors) {
		fmt.Fprintf(&b, "%d queries failed: %s\n", r.Errors[text], text)
	}
	for _, text := range commonest(r.Streams.Errors) {
		fmt.Fprintf(&b, "%d times in streams: %s\n", r.Streams.Errors[text], text)
	}
	for _, text := range commonest(r.Streams.Left) {
		fmt.Fprintf(&b, "%d times a stream left %s\n", r.Streams.Left[text], text)
	}
	for _, text := range commonest(r.Streams.Tries) {
		fmt.Fprintf(&b, "%d times a stream could not begin at %s\n", r.Streams.Tries[text], text)
	}
	if r.NodeDownBeyondPoorSite > 0 {
		fmt.Fprintf(&b, "%d node-down alarms were about nodes with no known fault, far from any poor control process\n", r.NodeDownBeyondPoorSite)
	}
	for _, text := range commonest(r.Reasons) {
		fmt.Fprintf(&b, "%d healthy parts were %s\n", r.Reasons[text], text)
	}
	return b.String() + r.Districts.table()
}

func commonest(counts map[string]int) []string {
	texts := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	return texts[:min(5, len(texts))]
}

// Line formats one line of a summary.
func Line(name, format string, args ...any) string {
	return fmt.Sprintf("%-15s %s\n", name, fmt.Sprintf(format, args...))
}

// Summary gives the verdict and every figure that was measured, a line each.
func (r *Result) Summary() string {
	var b strings.Builder
	spread := func(name string, s *Spread) {
		if s.Count() > 0 {
			b.WriteString(Line(name, "%v", s))
		}
	}
	b.WriteString(Line("broken promises", "%d in %d answers, %d stream labels, %d rows", r.BrokenPromises, r.Answers, r.StreamLabels, r.Rows))
	if r.Unchecked > 0 {
		b.WriteString(Line("  unchecked", "%d rows and gaps older than the truth kept", r.Unchecked))
	}
	b.WriteString(Line("time to surface", "%v", &r.Surface.All))
	spread("  attacked", &r.Surface.Attacked)
	spread("  node down", &r.Surface.NodeDown)
	spread("  by stream", &r.StreamSurface.All)
	if w := r.WorstSurface; w != nil {
		b.WriteString(Line("    worst p99", "%v, district %d, minute %d", w.P99, w.District, w.Minute))
	}
	spread("    attacked", &r.StreamSurface.Attacked)
	spread("    node down", &r.StreamSurface.NodeDown)
	spread("    repaired", &r.StreamSurface.Repaired)
	spread("    lost shard", &r.StreamSurface.LostShard)
	b.WriteString(r.Streams.String())
	spread("watermark lag", &r.WatermarkLag)
	spread("  healthy", &r.HealthyWatermarkLag)
	b.WriteString(Line("query wait", "%v; worst 10 s p99 %v", &r.Waits.All, r.Waits.WorstWindow))
	if r.Waits.Starved.Count() > 0 {
		spread("  starved node", &r.Waits.Starved)
		spread("  elsewhere", &r.Waits.Elsewhere)
	}
	if late := r.Waits.Late.Quantile(0.99); late > 0 {
		b.WriteString(Line("  sent late", "p99 %v", Took(late)))
	}
	b.WriteString(r.Askers.String())
	spread("recovery", &r.Recovery)
	spread("takeover", &r.Takeover)
	spread("rule to alarm", new(r.RuleToAlarm()))
	b.WriteString(Line("answers", "%s", LabelShares(r.Labels)))
	b.WriteString(Line("parts", "%s", LabelShares(r.Parts)))
	b.WriteString(Line("alarms", "%d danger, %d misbehaviour (%d false), %d silence, %d node-down, %d other",
		r.Alarms[api.Danger], r.MisbehaviourAlarms, r.FalseAlarms, r.Alarms[api.Silence], r.Alarms[api.NodeDown], r.Alarms[api.ControlDown]+r.Alarms[api.Clock]+r.Alarms[api.Disk]+r.Alarms[api.Certificate]))
	b.WriteString(r.liarsLine() + r.maskingLine())
	b.WriteString(Line("challenges", "%.2f/s to node %d; worst 10 s %.1f/s", r.Challenges.PerSecond, r.Challenges.Node, r.Challenges.WorstWindow))
	for _, g := range r.Guards {
		if g.Held {
			fmt.Fprintf(&b, "guard held      %s: %v\n", g.Name, g.Share)
		} else {
			fmt.Fprintf(&b, "guard MISSED    %s: %v (bound %.4g%%)\n", g.Name, g.Share, 100*g.Bound)
		}
	}
	return b.String()
}

// LabelShares spells out counts of labels as percentages.
func LabelShares(counts map[api.Label]int) string {
	total := 0
	for _, n := range counts {
		total += n
	}
	var shares []string
	for _, label := range labels {
		shares = append(shares, fmt.Sprintf("%.2f%% %s", 100*Ratio{counts[label], total}.Value(), label))
	}
	return strings.Join(shares, ", ")
}

func since(from api.Time, to *api.Time) time.Duration {
	if to == nil {
		return Infinite
	}
	return between(from, *to)
}

func (r *Result) liarsLine() string {
	if len(r.Liars) == 0 {
		return ""
	}
	var worst time.Duration
	var unflagged Ratio
	for _, liar := range r.Liars {
		worst = max(worst, since(liar.FirstLie, liar.Suspect))
		unflagged.merge(liar.Unflagged)
	}
	return Line("lying storage", "%d nodes, suspect after %v at worst; %d of %d parts over a lie not suspect",
		len(r.Liars), Took(worst), unflagged.Count, unflagged.Of)
}

func (r *Result) maskingLine() string {
	if len(r.Masking) == 0 {
		return ""
	}
	const soon = 25
	var alarms, prompt, found int
	var took Spread
	for _, m := range r.Masking {
		took.Add(since(m.FirstDrop, m.Alarm))
		alarms += count(m.Alarm != nil)
		prompt += count(m.Alarm != nil && m.Drops <= soon)
		found += count(m.Culprit && m.Suspects <= mostSuspects)
	}
	return Line("masking", "%d subregions: %d alarmed, %d by drop %d, %d with a culprit; median %v",
		len(r.Masking), alarms, prompt, soon, found, Took(took.Quantile(0.5)))
}
