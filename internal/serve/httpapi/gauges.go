package httpapi

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/control"
)

// gaugeWindow is how far back from the watermark the gauges look.
const gaugeWindow = 2 * time.Minute

// leveeCollector gives the state of the levee in this shard's subregions. Each
// scrape is a query, so its labels rest on fresh probes like any other.
type leveeCollector struct {
	s *Server
	// trends has one step for each owned subregion. knowsTime says that the clock was right throughout their query.
	trends    []api.Trend
	knowsTime bool
}

// readLevee makes a scrape's query. It returns holding a core.
func (s *Server) readLevee(c *call) (leveeCollector, error) {
	knewTime := s.Node.MayAnswer(s.Now())
	read := s.awaitLatest()
	if err := c.permit.Work(c.Context()); err != nil {
		return leveeCollector{}, err
	}
	trends := read()
	return leveeCollector{s, trends, knewTime && s.Node.MayAnswer(s.Now())}, nil
}

var (
	pressureDesc = prometheus.NewDesc("levee_pressure_kpa", "The lowest, mean and highest pressure of the last 2 minutes. It is absent if no reading has arrived.", []string{"subregion", "stat"}, nil)
	rateDesc     = prometheus.NewDesc("levee_pressure_rate_kpa_per_minute", "How fast mean pressure changed in the last 2 minutes. It is 0 if steady, and absent if the readings cannot tell.", []string{"subregion"}, nil)
	readingsDesc = prometheus.NewDesc("levee_pressure_readings", "Pressure readings of the last 2 minutes that have arrived.", []string{"subregion"}, nil)
	overDesc     = prometheus.NewDesc("levee_pressure_readings_over_limit", "Pressure readings of the last 2 minutes beyond the alarm limit, those known only by their band included.", []string{"subregion"}, nil)
	missingDesc  = prometheus.NewDesc("levee_pressure_readings_missing", "Pressure readings of the last 2 minutes that have not arrived.", []string{"subregion"}, nil)
	retiredDesc  = prometheus.NewDesc("levee_pressure_sensors_retired", "Retired pressure sensors whose slots of the last 2 minutes are excused.", []string{"subregion"}, nil)
	labelDesc    = prometheus.NewDesc("levee_subregion_label", "1 for the label of the last 2 minutes' pressure readings, and 0 for the other three.", []string{"subregion", "label"}, nil)
	dangerDesc   = prometheus.NewDesc("levee_danger_level", "0 for no danger alarm, 1 for a warning, 2 for action.", []string{"subregion"}, nil)
	stretchDesc  = prometheus.NewDesc("levee_stretch_info", "1 for each subregion of a named stretch.", []string{"subregion", "stretch"}, nil)
)

func (c leveeCollector) Describe(out chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{pressureDesc, rateDesc, readingsDesc, overDesc, missingDesc, retiredDesc, labelDesc, dangerDesc, stretchDesc} {
		out <- d
	}
}

func (c leveeCollector) Collect(out chan<- prometheus.Metric) {
	gauge := func(d *prometheus.Desc, value float64, s int, labels ...string) {
		out <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, value, append([]string{strconv.Itoa(s)}, labels...)...)
	}
	levels, ready, longStarted := map[int]int{}, c.s.Node.Ready(), c.s.Node.LongStarted()
	for _, l := range c.s.Node.Alarms().Open() {
		for _, e := range l.Incident {
			levels[e.Subregion] = max(levels[e.Subregion], e.OpenLevel())
		}
	}
	for _, trend := range c.trends {
		s, step := trend.Subregion, trend.Steps[0]
		for _, label := range []api.Label{api.Complete, api.GapsExplained, api.Suspect, api.Unavailable} {
			gauge(labelDesc, map[bool]float64{true: 1}[step.Label == label], s, string(label))
		}
		for _, name := range c.s.Plan.InForce().Stretches.Holding(s) {
			gauge(stretchDesc, 1, s, name)
		}
		// A process that is catching up may not have read an alarm yet, and 0 would end it for a reader.
		if ready || longStarted && levels[s] > 0 {
			gauge(dangerDesc, float64(levels[s]), s)
		}
		if !ready || !c.knowsTime {
			continue // the readings may be of any other two minutes
		}
		gauge(readingsDesc, float64(step.Count), s)
		gauge(overDesc, float64(step.Over+step.OverByBand), s)
		gauge(missingDesc, float64(step.Missing), s)
		gauge(retiredDesc, float64(trend.Retired), s)
		if r := trend.Rate; r.Clear() {
			gauge(rateDesc, r.PerMinute, s)
		} else if r != nil && r.Direction == api.Steady {
			gauge(rateDesc, 0, s)
		}
		if step.Count > 0 {
			gauge(pressureDesc, *step.Lowest, s, "lowest")
			gauge(pressureDesc, *step.Mean, s, "mean")
			gauge(pressureDesc, *step.Highest, s, "highest")
		}
	}
}

// awaitLatest waits for the storage nodes. read then gives one step for each owned subregion.
func (s *Server) awaitLatest() (read func() []api.Trend) {
	now, owned := s.Now(), s.Plan.Owned(s.Index)
	watermark := s.Node.Watermark(now)
	q := query.SeriesOf(s.Plan, query.Query{Kind: roster.Pressure, Values: roster.AllValues, Subregions: api.Span(owned.First, owned.Last),
		From: watermark.Add(-gaugeWindow), To: watermark, Watermark: watermark})
	if s.Node.Ready() {
		ready := make(chan struct{})
		pending := s.Node.Begin(now, q.Query, func() { close(ready) })
		s.Wake()
		select {
		case <-ready:
			return func() []api.Trend {
				return s.gaugeTrends(pending, q, now)
			}
		case <-time.After(s.peers.Patience + confirmPatience):
		}
	}
	return func() []api.Trend {
		return q.Unanswered(s.Plan, query.ShardSplit{Shard: s.shard, Subregions: q.Subregions}, "")
	}
}

// gaugeTrends takes the labels and the missing slots up to the watermark. The readings
// end no more than a period ago, or a long lag would hide a flood for as long.
func (s *Server) gaugeTrends(pending *control.PendingQuery, q query.Series, now roster.Time) []api.Trend {
	carryOn := func() error { return nil } // only that could fail
	trends, _ := pending.Trends(q.Stepping, carryOn)
	if end := now.Add(-s.Plan.Period); end > q.To {
		q.EndAt(end)
		q.Watermark = end
		fresh, _ := pending.For(q.Query).Trends(q.Stepping, carryOn)
		for i := range trends {
			accounted, step := trends[i].Steps[0], fresh[i].Steps[0]
			step.Label, step.Missing = accounted.Label, accounted.Missing
			trends[i].Steps[0], trends[i].Rate = step, fresh[i].Rate
		}
	}
	return trends
}
