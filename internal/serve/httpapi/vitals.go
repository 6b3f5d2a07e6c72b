package httpapi

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
)

func (s *Server) shardVitals() api.Vitals {
	v := s.Node.Vitals(message.Addr{Role: message.Control, Index: s.Index})
	v.Troubles |= api.TroubleCertificate.If(s.certificateDue.Load()) | api.TroubleWebhook.If(s.webhook.Active() && s.webhook.State().Failure != "")
	v.Troubles |= api.TroubleKept.If(s.keeper.Behind())
	return v
}

func (s *Server) storageVitals(index int) api.Vitals {
	return s.Node.Vitals(message.Addr{Role: message.Storage, Index: index})
}

// vitalsCollector has the vitals of this process, and of its shard's storage nodes once heard.
type vitalsCollector struct{ s *Server }

var (
	versionDesc  = prometheus.NewDesc("levee_build_info", "1, with the process's version as a label.", []string{"role", "index", "version"}, nil)
	diskFreeDesc = prometheus.NewDesc("levee_disk_free_bytes", "Space left for the process's store.", []string{"role", "index"}, nil)
	diskSizeDesc = prometheus.NewDesc("levee_disk_size_bytes", "Size of the file system that holds the process's store.", []string{"role", "index"}, nil)
	damagedDesc  = prometheus.NewDesc("levee_damaged_stores", "Damaged stores that the process has set aside.", []string{"role", "index"}, nil)
	troubleDesc  = prometheus.NewDesc("levee_trouble", "1 while something outside the process is failing it.", []string{"role", "index", "name"}, nil)
	backhaulDesc = prometheus.NewDesc("levee_backhaul_bytes_total", "IP bytes on a storage node's backhaul since it started, with headers.", []string{"subregion", "direction"}, nil)
)

func (vitalsCollector) Describe(out chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{versionDesc, diskFreeDesc, diskSizeDesc, damagedDesc, troubleDesc, backhaulDesc} {
		out <- d
	}
}

func (c vitalsCollector) Collect(out chan<- prometheus.Metric) {
	collect := func(role message.Role, index int, v api.Vitals) {
		if v == (api.Vitals{}) {
			return
		}
		gauge := func(d *prometheus.Desc, value int64, more ...string) {
			labels := append([]string{string(role), strconv.Itoa(index)}, more...)
			out <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, float64(value), labels...)
		}
		gauge(versionDesc, 1, v.Version)
		gauge(diskFreeDesc, v.DiskFree)
		gauge(diskSizeDesc, v.DiskSize)
		gauge(damagedDesc, int64(v.DamagedStores))
		for trouble := range v.Troubles.Each {
			gauge(troubleDesc, 1, trouble.Name())
		}
		if role == message.Storage {
			for direction, bytes := range map[string]int64{"sent": v.BackhaulSent, "received": v.BackhaulReceived} {
				out <- prometheus.MustNewConstMetric(backhaulDesc, prometheus.CounterValue, float64(max(bytes, 0)), strconv.Itoa(index), direction)
			}
		}
	}
	collect(message.Control, c.s.Index, c.s.own.vitals())
	for index := range c.s.Plan.Owned(c.s.Index).All {
		collect(message.Storage, index, c.s.storageVitals(index))
	}
}
