package radiosim

import (
	"errors"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/agenda"
	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/field"
)

// Options describes the world under the stations.
type Options struct {
	Field  *field.Field
	Seed   uint64
	Config Config
	// Past is how long after the network's start the times of Config begin.
	Past time.Duration
	// Trace is the file that Config.Trace names, from LoadTrace.
	Trace *Trace
	// Exempt is the captured sensors. They never sleep, win any shared slot that
	// they want, ignore the transmit budget and their batteries, and are left out
	// of the figures about sensors.
	Exempt []transceiver.Addr
	// Identify recognises the frames of a report on its way to storage. Sending
	// is the same on every hop and fragment, and differs between resends.
	Identify func(payload []byte) (origin roster.SensorID, sending uint32, ok bool)
	// Tap, if set, sees each frame that a storage node's radio delivers, and
	// once each that it puts on the air.
	Tap func(now roster.Time, at transceiver.Addr, f transceiver.Frame, sent bool)
	// Flat, if set, is told when a sensor's battery runs out, and again whenever
	// the sensor is attached. It must not call back into the medium.
	Flat func(now roster.Time, id roster.SensorID)
}

// Medium is not safe for concurrent use.
type Medium struct {
	Options
	plan     *roster.Plan
	schedule transceiver.Schedule
	// The stations whose homes are in owned are this medium's. It follows the
	// positions of all in known.
	owned, known roster.Span
	border       Border

	now, nextSurvey  roster.Time
	roll             nodeIndex
	nodes            []node
	line             line
	channels         channels
	weather          weather
	meter            meter
	backoffs, clocks chance.Draw

	steps   agenda.Queue[step]
	refused agenda.Queue[refusal]
	alarms  *agenda.Alarms

	// lists and listeners are scratch space, which stays in the cache.
	lists     [][]int32
	listeners []transceiver.Station
}

// surveyEvery is how often positions and weather are worked out anew.
const surveyEvery = time.Second

// New returns a medium for the whole levee, with no station attached.
func New(now roster.Time, o Options) (*Medium, error) {
	return NewZone(now, o, roster.Span{Last: o.Field.Plan().Subregions() - 1}, nil)
}

// NewZone returns a medium for the stations whose homes are in owned.
// Those of other zones are off the air until SetCut says otherwise.
func NewZone(now roster.Time, o Options, owned roster.Span, border Border) (*Medium, error) {
	if err := o.Config.Check(); err != nil {
		return nil, err
	}
	if o.Config.Trace != "" && o.Trace == nil {
		return nil, errors.New("the link trace has not been loaded")
	}
	if o.Identify == nil && o.Config.losesReports() {
		return nil, errors.New("report loss needs a way to recognise reports")
	}
	plan := o.Field.Plan()
	m := &Medium{
		Options: o, plan: plan, schedule: transceiver.ScheduleOf(plan), owned: owned, known: plan.Widen(owned, RadioReach(plan)), border: border,
		now: now, backoffs: chance.From(o.Seed, "backoff").With(uint64(owned.First)), clocks: chance.From(o.Seed, "clocks"),
	}
	m.enrol()
	m.alarms = agenda.NewAlarms(len(m.nodes))
	m.weather = newWeather(m)
	m.line = newLine(m)
	m.channels = newChannels(&m.line)
	m.meter = newMeter(m)
	m.survey()
	m.Run(now)
	return m, nil
}

// Due returns when Run next has work. Calls on a Port can bring it forward.
func (m *Medium) Due() roster.Time {
	return min(m.steps.Due(), m.alarms.Due(), m.refused.Due(), m.nextSurvey)
}

// Run moves the medium's clock to until, and makes the calls on stations that
// fall due on the way. Call it before anything else that happens at that
// time, such as a station's use of its Port.
func (m *Medium) Run(until roster.Time) {
	for due := m.Due(); due <= until; due = m.Due() {
		m.now = max(m.now, due)
		switch due {
		case m.nextSurvey:
			m.survey()
		case m.steps.Due():
			_, s := m.steps.Pop()
			m.take(s)
		case m.refused.Due():
			_, r := m.refused.Pop()
			if n := &m.nodes[r.node]; n.boot == r.boot {
				n.station.Sent(m.now, r.frame, false)
			}
		default:
			if i, rings := m.alarms.Pop(); rings && m.nodes[i].station != nil {
				m.nodes[i].station.Wake(m.now)
			}
		}
	}
	m.now = max(m.now, until)
}

// survey brings all that changes slowly up to date.
func (m *Medium) survey() {
	m.nextSurvey = (m.now/roster.Time(surveyEvery) + 1) * roster.Time(surveyEvery)
	m.meter.read(m)
	m.line.move(m)
	m.weather.forecast(m)
}
