package httpapi

import (
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/webhook"
	"example.com/levee/internal/serve/peer"
	"example.com/levee/internal/serve/stream"
)

type metrics struct {
	registry      *prometheus.Registry
	requests      *prometheus.CounterVec
	waits         *prometheus.HistogramVec
	answers       map[api.Label]prometheus.Counter
	shardFailures prometheus.Counter
	deliveries    *prometheus.CounterVec
	lostLabels    *prometheus.CounterVec
}

func newMetrics(s *Server) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := promauto.With(registry)
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return add.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	m := &metrics{
		registry: registry,
		requests: counters("levee_http_requests_total", "Requests, by path and status.", "path", "code"),
		waits: add.NewHistogramVec(prometheus.HistogramOpts{
			Name: "levee_http_request_duration_seconds", Help: "Time from a request's headers to the end of its response.",
			Buckets: []float64{.0005, .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 5},
		}, []string{"path"}),
		answers:       map[api.Label]prometheus.Counter{},
		shardFailures: counters("levee_shard_failures_total", "Requests to another shard that none of its replicas served.").WithLabelValues(),
		deliveries:    counters("levee_webhook_deliveries_total", "Attempts to deliver an alarm to the webhook.", "outcome"),
		lostLabels:    counters("levee_stream_labels_lost_total", "Rounds of streams that gave no label in time, by the cause.", "why"),
	}
	m.gauge("levee_ready", "1 while this process passes /readyz.", func() int { return map[bool]int{true: 1}[s.Ready()] })
	m.gauge("levee_subregions", "Subregions of the whole levee, in every shard.", s.Plan.Subregions)
	m.gauge("levee_controls_out", "Control processes that this one watches, and finds down or not ready, whether or not their alarms are cleared.", func() int {
		return len(slices.DeleteFunc(s.controlStates(), func(c api.Control) bool { return !peer.IsOut(c) }))
	})
	m.gauge("levee_streams", "Streams that are open.", s.feeds.Streams)
	m.gauge("levee_stream_queries", "Different queries among the open streams.", s.feeds.Queries)
	answers := counters("levee_answers_total", "Answers, by label.", "label")
	for _, label := range []api.Label{api.Complete, api.GapsExplained, api.Suspect, api.Unavailable} {
		m.answers[label] = answers.WithLabelValues(string(label))
	}
	for _, outcome := range []webhook.Outcome{webhook.Delivered, webhook.Failed, webhook.Refused} {
		m.deliveries.WithLabelValues(string(outcome)) // so that a rate shows the first
	}
	for _, why := range stream.Losses {
		m.lostLabels.WithLabelValues(string(why))
	}
	return m
}

func (m *metrics) gauge(name, help string, value func() int) {
	promauto.With(m.registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
}

// addShardMetrics adds those that a gateway lacks.
func (s *Server) addShardMetrics() {
	m := s.metrics
	m.registry.MustRegister(shardCollector{s}, vitalsCollector{s}, lockCollector{s})
	m.gauge("levee_gathering_crowd", "1 while a crowd's queries leave together, because their probes kept those on duty waiting.", func() int {
		return map[bool]int{true: 1}[s.shedder.GathersCrowd()]
	})
	m.gauge("levee_nodes_led", "Storage nodes that this process deals with by its own links, and not through a peer.", s.Node.Led)
	promauto.With(m.registry).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "levee_ledger_behind_seconds", Help: "How long the oldest new batch or reply has waited to be entered. Answers are late by as much."},
		func() float64 { return s.Node.Unentered(s.Now()).Seconds() })
}

// scrapedBytes is about what a scrape takes for each subregion of the shard.
const scrapedBytes = 16 << 10

// scrape holds no core while it waits for storage nodes.
func (s *Server) scrape(c *call) error {
	if err := c.permit.Keep(writerBytes + int64(s.owned().Len())*scrapedBytes); err != nil {
		return err
	}
	fresh := prometheus.NewRegistry()
	if !s.isGateway() {
		levee, err := s.readLevee(c)
		if err != nil {
			return err
		}
		fresh.MustRegister(levee)
	}
	return c.delegate(promhttp.HandlerFor(prometheus.Gatherers{s.metrics.registry, fresh}, promhttp.HandlerOpts{}).ServeHTTP)
}

// route returns the function that counts one path's requests.
func (m *metrics) route(path string) func(status int, took time.Duration) {
	ok, waits := m.requests.WithLabelValues(path, "200"), m.waits.WithLabelValues(path)
	return func(status int, took time.Duration) {
		if status == http.StatusOK {
			ok.Inc()
		} else {
			m.requests.WithLabelValues(path, strconv.Itoa(status)).Inc()
		}
		waits.Observe(took.Seconds())
	}
}

// shardCollector reads this shard's state at each scrape.
type shardCollector struct{ s *Server }

var (
	sheddingDesc   = prometheus.NewDesc("levee_shedding", "1 while this process holds queries back, because it is short of CPU.", nil, nil)
	clockDesc      = prometheus.NewDesc("levee_clock_offset_seconds", "How far this process's clock is ahead, or 0 unless it is out of step.", nil, nil)
	watermarkDesc  = prometheus.NewDesc("levee_watermark_lag_seconds", "How far an answer's watermark may trail the clock.", nil, nil)
	upDesc         = prometheus.NewDesc("levee_storage_up", "1 if the subregion's storage node is up and well.", []string{"subregion"}, nil)
	copiesDesc     = prometheus.NewDesc("levee_storage_copies", "Running storage nodes that hold the subregion's log.", []string{"subregion"}, nil)
	challengesDesc = prometheus.NewDesc("levee_challenges_total", "Challenges that this process has sent the storage node.", []string{"subregion"}, nil)
	droppedDesc    = prometheus.NewDesc("levee_readings_dropped_total", "Readings that the subregion's sensors let go of with no receipt, because their flash was full.", []string{"subregion"}, nil)
	alarmsDesc     = prometheus.NewDesc("levee_alarms_open", "Open alarms in this shard.", []string{"kind"}, nil)
)

func (c shardCollector) Describe(out chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{sheddingDesc, clockDesc, watermarkDesc, upDesc, copiesDesc, challengesDesc, droppedDesc, alarmsDesc} {
		out <- d
	}
}

func (c shardCollector) Collect(out chan<- prometheus.Metric) {
	gauge := func(d *prometheus.Desc, value float64, labels ...string) {
		out <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, value, labels...)
	}
	truth := map[bool]float64{true: 1}
	node, now := c.s.Node, c.s.Now()
	_, by := node.Clock(now)
	gauge(sheddingDesc, truth[c.s.shedder.Shedding()])
	gauge(clockDesc, by.Seconds())
	gauge(watermarkDesc, now.Sub(node.Watermark(now)).Seconds())
	for _, n := range node.Nodes(now) {
		subregion := strconv.Itoa(n.Subregion)
		gauge(upDesc, truth[n.State == api.StateUp], subregion)
		gauge(copiesDesc, float64(n.Copies), subregion)
		out <- prometheus.MustNewConstMetric(challengesDesc, prometheus.CounterValue, float64(n.Challenges), subregion)
		out <- prometheus.MustNewConstMetric(droppedDesc, prometheus.CounterValue, float64(n.Dropped), subregion)
	}
	open := map[api.AlarmKind]float64{}
	for _, l := range node.Alarms().Open() {
		open[l.Incident[0].Kind]++
	}
	for _, kind := range api.AlarmKinds {
		gauge(alarmsDesc, open[kind], string(kind))
	}
}
