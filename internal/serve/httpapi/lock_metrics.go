package httpapi

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/levee/internal/shard/budget"
)

// lockCollector gives the use of the node's lock, and the writes that it has not waited for.
type lockCollector struct{ s *Server }

var (
	lockHeldDesc  = prometheus.NewDesc("levee_lock_held_seconds", "Turns at the process's lock, by what they were for. Probes and their replies wait meanwhile.", []string{"cause"}, nil)
	heldUpDesc    = prometheus.NewDesc("levee_lock_held_up_seconds_total", "Time that the holder of the process's lock has waited for queries. They are slowed to keep it under a quarter.", nil, nil)
	unwrittenDesc = prometheus.NewDesc("levee_disk_unwritten_bytes", "Writes that wait in memory for the process's disk.", nil, nil)
	lockWaitDesc  = prometheus.NewDesc("levee_lock_wait_seconds", "Waits for the process's lock while it was held.", nil, nil)
)

func (lockCollector) Describe(out chan<- *prometheus.Desc) {
	out <- lockHeldDesc
	out <- lockWaitDesc
	out <- heldUpDesc
	out <- unwrittenDesc
}

func (c lockCollector) Collect(out chan<- prometheus.Metric) {
	times := c.s.Node.LockTimes()
	for cause := range budget.Causes {
		out <- histogramOf(lockHeldDesc, &times.Held[cause], cause.String())
	}
	out <- histogramOf(lockWaitDesc, &times.Waited)
	out <- prometheus.MustNewConstMetric(heldUpDesc, prometheus.CounterValue, c.s.Node.HeldUp().Seconds())
	if unwritten := c.s.Node.Unwritten; unwritten != nil {
		out <- prometheus.MustNewConstMetric(unwrittenDesc, prometheus.GaugeValue, float64(unwritten()))
	}
}

func histogramOf(desc *prometheus.Desc, h *budget.Histogram, labels ...string) prometheus.Metric {
	count, buckets := uint64(0), map[float64]uint64{}
	for i := range h.Counts {
		if count += h.Counts[i].Load(); i < len(budget.Bounds) {
			buckets[budget.Bounds[i].Seconds()] = count
		}
	}
	return prometheus.MustNewConstHistogram(desc, count, time.Duration(h.Sum.Load()).Seconds(), buckets, labels...)
}
