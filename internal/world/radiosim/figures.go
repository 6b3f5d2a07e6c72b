package radiosim

import (
	"fmt"
	"slices"
	"strings"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Counts is what has happened on the air.
type Counts struct {
	// Broadcasts and Unicasts count frames, and Attempts their transmissions.
	Broadcasts uint64 `json:"broadcasts"`
	Unicasts   uint64 `json:"unicasts"`
	Attempts   uint64 `json:"attempts"`
	// Unacknowledged is the unicasts that the radio gave up on.
	Unacknowledged uint64 `json:"unacknowledged"`
	// Receptions counts each attempt and link ack once for each station in
	// range that it was meant for. Faded, Collided and Missed are those lost,
	// the last because the addressee was asleep or on another channel.
	Receptions uint64 `json:"receptions"`
	Faded      uint64 `json:"faded"`
	Collided   uint64 `json:"collided"`
	Missed     uint64 `json:"missed"`
	// Swallowed is the frames lost to Config.ReportLoss.
	Swallowed uint64 `json:"swallowed"`
	// ChannelBusy, Overflowed and OverBudget are the frames dropped for want of
	// a clear channel, of room in the queue, and of transmit budget.
	ChannelBusy uint64 `json:"channel_busy"`
	Overflowed  uint64 `json:"overflowed"`
	OverBudget  uint64 `json:"over_budget"`
	// FlatBatteries is the sensors whose batteries have run out.
	FlatBatteries uint64 `json:"flat_batteries"`

	SentBytes     uint64 `json:"sent_bytes"`
	ReceivedBytes uint64 `json:"received_bytes"`
}

func (c *Counts) fields() []*uint64 {
	return []*uint64{
		&c.Broadcasts, &c.Unicasts, &c.Attempts, &c.Unacknowledged, &c.Receptions, &c.Faded, &c.Collided, &c.Missed,
		&c.Swallowed, &c.ChannelBusy, &c.Overflowed, &c.OverBudget, &c.FlatBatteries, &c.SentBytes, &c.ReceivedBytes,
	}
}

// Busiest is the two records among honest sensors, which different ones may hold.
type Busiest struct {
	// Sensor has the most Bytes, sent plus received.
	Sensor roster.SensorID `json:"sensor"`
	Bytes  uint64          `json:"bytes"`
	// Transmitter has the highest TransmitShare of any five minutes.
	Transmitter   roster.SensorID `json:"transmitter"`
	TransmitShare float64         `json:"transmit_share"`
}

// HopLoad is the load on honest sensors while they were so many radio ranges
// from the nearest storage node.
type HopLoad struct {
	Hops          int     `json:"hops"`
	SensorSeconds float64 `json:"sensor_seconds"`
	SentBytes     uint64  `json:"sent_bytes"`
	ReceivedBytes uint64  `json:"received_bytes"`
	OnSeconds     float64 `json:"on_seconds"`
}

// RadioOn is the share of the run that honest sensors' radios were powered.
type RadioOn struct {
	Mean float64 `json:"mean"`
	// Busiest is among those that were switched on for half the run or more.
	Busiest float64 `json:"busiest"`
}

// Figures is the meter's totals, up to the last whole second.
type Figures struct {
	Seconds float64 `json:"seconds"`
	Counts
	Busiest Busiest   `json:"busiest_sensor"`
	ByHop   []HopLoad `json:"by_hop"`
	RadioOn RadioOn   `json:"radio_on"`
	// FirstDeathDays is when the first battery would run out in the steady state
	// of the run's weather and traffic, or 0 if no sensor has been on for half the run.
	FirstDeathDays float64 `json:"first_death_days"`
}

// Figures returns the totals for this medium's own stations.
func (m *Medium) Figures() Figures {
	t := &m.meter
	f := Figures{Seconds: t.lastRead.Sub(t.began).Seconds(), Counts: t.Counts}
	for i, h := range t.byHop {
		h.Hops = i + 1
		if h.SensorSeconds > 0 {
			f.ByHop = append(f.ByHop, h)
		}
	}
	for i := range m.nodes {
		n := &m.nodes[i]
		id, sensor := n.addr.Sensor()
		if u := &n.usage; sensor && !n.foreign && !n.exempt {
			f.Busiest.merge(Busiest{id, u.sent + u.received, id, t.share(u.worst)})
			if u.used.seconds > f.Seconds/2 {
				f.RadioOn.Busiest = max(f.RadioOn.Busiest, u.on/u.used.seconds)
				f.noteDeath(m.Config.Battery.days(m.steadyCurrent(n)))
			}
		}
	}
	f.average()
	return f
}

// Drawn returns the charge that one of this medium's sensors has used so far, in mA s.
func (m *Medium) Drawn(id roster.SensorID) float64 {
	return m.own(transceiver.OfSensor(id)).usage.used.charge
}

func (f *Figures) average() {
	var on, seconds float64
	for _, h := range f.ByHop {
		on, seconds = on+h.OnSeconds, seconds+h.SensorSeconds
	}
	if seconds > 0 {
		f.RadioOn.Mean = on / seconds
	}
}

func (b *Busiest) merge(o Busiest) {
	if o.Bytes > b.Bytes {
		b.Sensor, b.Bytes = o.Sensor, o.Bytes
	}
	if o.TransmitShare > b.TransmitShare {
		b.Transmitter, b.TransmitShare = o.Transmitter, o.TransmitShare
	}
}

func (f *Figures) noteDeath(days float64) {
	if days > 0 && (f.FirstDeathDays == 0 || days < f.FirstDeathDays) {
		f.FirstDeathDays = days
	}
}

// Merge adds the figures of another zone.
func (f *Figures) Merge(o Figures) {
	f.Seconds = max(f.Seconds, o.Seconds)
	theirs := o.fields()
	for i, count := range f.fields() {
		*count += *theirs[i]
	}
	f.Busiest.merge(o.Busiest)
	f.noteDeath(o.FirstDeathDays)
	f.RadioOn.Busiest = max(f.RadioOn.Busiest, o.RadioOn.Busiest)
	for _, h := range o.ByHop {
		i, found := slices.BinarySearchFunc(f.ByHop, h.Hops, func(l HopLoad, hops int) int { return l.Hops - hops })
		if !found {
			f.ByHop = slices.Insert(f.ByHop, i, HopLoad{Hops: h.Hops})
		}
		f.ByHop[i].SensorSeconds += h.SensorSeconds
		f.ByHop[i].SentBytes += h.SentBytes
		f.ByHop[i].ReceivedBytes += h.ReceivedBytes
		f.ByHop[i].OnSeconds += h.OnSeconds
	}
	f.average()
}

func (f Figures) String() string {
	percent := func(part, whole uint64) float64 { return 100 * float64(part) / float64(max(1, whole)) }
	var b strings.Builder
	fmt.Fprintf(&b, "frames: %d broadcast, %d unicast (%.2f%% unacknowledged); %.1f%% of receptions faded, %.2f%% collided, %.2f%% missed\n",
		f.Broadcasts, f.Unicasts, percent(f.Unacknowledged, f.Unicasts), percent(f.Faded, f.Receptions), percent(f.Collided, f.Receptions),
		percent(f.Missed, f.Receptions))
	fmt.Fprintf(&b, "dropped: %d for a busy channel, %d by full queues, %d over budget, %d with their reports\n",
		f.ChannelBusy, f.Overflowed, f.OverBudget, f.Swallowed)
	fmt.Fprintf(&b, "busiest sensor: %d bytes sent and received, %.3f%% transmit time\n", f.Busiest.Bytes, 100*f.Busiest.TransmitShare)
	fmt.Fprintf(&b, "radio on: mean %.2f%%, busiest %.2f%%; first battery lasts %.0f days", 100*f.RadioOn.Mean, 100*f.RadioOn.Busiest, f.FirstDeathDays)
	if f.FlatBatteries > 0 {
		fmt.Fprintf(&b, "; %d have run out", f.FlatBatteries)
	}
	return b.String()
}

// Map is the simulator's view of one subregion. The control center cannot know it.
type Map struct {
	Subregion int `json:"subregion"`
	// Length, Width and Range are in metres. The storage node is in the middle.
	Length  float64     `json:"length"`
	Width   float64     `json:"width"`
	Range   float64     `json:"range"`
	Sensors []MapSensor `json:"sensors"`
}

// MapSensor is a sensor that is in the subregion now.
type MapSensor struct {
	Sensor roster.SensorID `json:"sensor"`
	// X counts from the subregion's start.
	X     float64 `json:"x"`
	Y     float64 `json:"y"`
	OnAir bool    `json:"on_air"`
	// Via is the sensor, or Storage the storage node, that last took a report
	// from it. Neither is set if none has for two periods.
	Via     *roster.SensorID `json:"via,omitempty"`
	Storage *int             `json:"storage,omitempty"`
	// Bytes is all that it has sent and received. TransmitShare is of the last five minutes.
	Bytes         uint64  `json:"bytes"`
	TransmitShare float64 `json:"transmit_share"`
}

// Map returns those of this medium's sensors that are in a subregion. It
// leaves out spares that have never sent.
func (m *Medium) Map(subregion int) Map {
	p := m.plan
	view := Map{Subregion: subregion, Length: p.Length, Width: p.Width, Range: p.Range, Sensors: []MapSensor{}}
	for i := range m.line.receivers {
		s := &m.line.receivers[i]
		x, y := m.line.metres(s)
		id, sensor := s.addr.Sensor()
		if !sensor || s.foreign || p.SubregionAt(x) != subregion {
			continue
		}
		n := &m.nodes[s.node]
		u := &n.usage
		if p.Spare(id) && u.sent == 0 {
			continue
		}
		dot := MapSensor{
			Sensor: id, X: x - float64(subregion)*p.Length, Y: y, OnAir: n.cut == 0,
			Bytes: u.sent + u.received, TransmitShare: m.meter.share(u.recent),
		}
		if u.routed != 0 && m.now.Sub(u.routed) < 2*p.Period {
			dot.setRoute(u.nextHop)
		}
		view.Sensors = append(view.Sensors, dot)
	}
	return view
}

func (s *MapSensor) setRoute(next transceiver.Addr) {
	if id, ok := next.Sensor(); ok {
		s.Via = &id
	} else if storage, ok := next.Storage(); ok {
		s.Storage = &storage
	}
}
