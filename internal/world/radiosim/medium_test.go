package radiosim

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/field"
)

var storage = transceiver.OfStorage(1)

func TestBroadcastReachesAndChargesAllInRange(t *testing.T) {
	w := newWorld(t, clearSky(t, 3, field.DefaultMobility(), nil))
	for sender := transceiver.Addr(0); sender < 600; sender += 29 {
		w.wait(59 * time.Second) // neighbours change
		before := w.Figures()
		inRange := map[transceiver.Addr]float64{}
		for addr, r := range w.at {
			r.heard, inRange[addr] = nil, w.plan.Range-w.distance(sender, addr)
		}
		w.send(sender, transceiver.Broadcast, make([]byte, 20))
		w.wait(time.Second)
		hearers := uint64(0)
		for addr, r := range w.at {
			hearers += uint64(len(r.heard))
			if margin := inRange[addr]; addr != sender && margin > 0.2 && len(r.heard) != 1 || (addr == sender || margin < -0.2) && len(r.heard) > 0 {
				t.Fatalf("%d is %.1f m inside the range of %d, and heard %d frames", addr, margin, sender, len(r.heard))
			}
		}
		after := w.Figures()
		if sent, received := after.SentBytes-before.SentBytes, after.ReceivedBytes-before.ReceivedBytes; sent != 37 || received != 37*hearers {
			t.Fatalf("charged %d bytes sent and %d received for 37 and %d hearers", sent, received, hearers)
		}
	}
}

func TestCutsAndRetries(t *testing.T) {
	for name, c := range map[string]struct {
		sender, addressee       Cut
		heard, acked, sentBytes int
	}{
		"working":           {heard: 1, acked: 1, sentBytes: 27 + transceiver.LinkAck},
		"addressee severed": {addressee: Severed, sentBytes: 4 * 27},
		"addressee deaf":    {addressee: Deaf, sentBytes: 4 * 27},
		"addressee mute":    {addressee: Mute, heard: 1, sentBytes: 4 * 27},
		"sender deaf":       {sender: Deaf, heard: 1, sentBytes: 4 * (27 + transceiver.LinkAck)},
		"sender mute":       {sender: Mute, sentBytes: 4 * 27},
	} {
		t.Run(name, func(t *testing.T) {
			o := clearSky(t, 3, field.Mobility{}, nil)
			taps := map[bool]int{}
			o.Tap = func(_ roster.Time, _ transceiver.Addr, _ transceiver.Frame, sent bool) { taps[sent]++ }
			w := newWorld(t, o)
			sensor := w.near(storage)[0]
			w.SetCut(storage, c.sender)
			w.SetCut(sensor, c.addressee)
			w.send(storage, sensor, make([]byte, 10))
			w.wait(time.Second)
			from := w.at[storage]
			if got := len(w.at[sensor].heard); got != c.heard || from.acked != c.acked || from.failed != 1-c.acked {
				t.Errorf("heard %d times, acknowledged %d, failed %d", got, from.acked, from.failed)
			}
			if got := w.Figures().SentBytes; got != uint64(c.sentBytes) {
				t.Errorf("%d bytes sent, want %d", got, c.sentBytes)
			}
			if aired := c.sender&Mute == 0; taps[false] != 0 || taps[true] > 1 || (taps[true] == 1) != aired {
				t.Errorf("tapped %v", taps)
			}
		})
	}
}

func TestRebootLosesFramesAndTimer(t *testing.T) {
	w := newWorld(t, clearSky(t, 3, field.Mobility{}, nil))
	sensor := w.near(storage)[0]
	for range 40 { // some queued, some refused
		w.send(sensor, storage, nil)
	}
	w.Port(sensor).WakeAt(start.Add(time.Second))
	rebooted := new(recorder)
	w.Attach(start, sensor, rebooted)
	w.wait(2 * time.Second)
	w.Port(sensor).WakeAt(start.Add(3 * time.Second))
	w.Port(sensor).WakeAt(start.Add(4 * time.Second))
	w.wait(time.Minute)
	if want := (&recorder{wakes: []roster.Time{start, start.Add(4 * time.Second)}}); !reflect.DeepEqual(rebooted, want) || len(w.at[storage].heard) > 0 {
		t.Errorf("after the reboot: %+v, and storage heard %d", rebooted, len(w.at[storage].heard))
	}
}

func TestCongestionQueuesAndLoses(t *testing.T) {
	w := newWorld(t, clearSky(t, 3, field.Mobility{}, nil))
	senders := w.near(storage)
	for _, s := range senders {
		for i := range 40 {
			w.send(s, storage, append(make([]byte, transceiver.MaxPayload-1), byte(i)))
		}
	}
	w.wait(time.Second)
	if heard, fit := len(w.at[storage].heard), int(time.Second/airtime(133)); heard > fit || heard < fit/10 {
		t.Errorf("%d frames heard in a second that has room for %d", heard, fit)
	}
	w.wait(time.Minute)
	for _, s := range senders {
		var order []byte
		for _, f := range w.at[storage].heard {
			if f.From == s {
				order = append(order, f.Payload[transceiver.MaxPayload-1])
			}
		}
		if r := w.at[s]; r.acked+r.failed != 40 || r.acked > len(order) || !slices.IsSorted(order) || len(slices.Compact(slices.Clone(order))) != len(order) {
			t.Errorf("sensor %d: %d acknowledged, %d failed, heard %v", s, r.acked, r.failed, order)
		}
	}
	if f := w.Figures(); f.Overflowed != uint64(8*len(senders)) || f.Collided == 0 || f.ChannelBusy == 0 {
		t.Errorf("congestion left no mark: %+v", f.Counts)
	}
}

func TestBudgetBindsHonestSensors(t *testing.T) {
	o := clearSky(t, 3, field.Mobility{}, func(c *roster.Config) { c.TransmitBudget = 0.01 })
	const honest, captured = 10, 500
	o.Exempt = []transceiver.Addr{captured}
	w := newWorld(t, o)
	var aired []roster.Time
	w.at[w.near(honest)[0]].onHear = func(transceiver.Frame) { aired = append(aired, w.now) }
	const frames = 20 * 60 * 10 // 4% of the time, for 20 minutes
	for range frames {
		w.send(honest, transceiver.Broadcast, make([]byte, 108))
		w.send(captured, transceiver.Broadcast, make([]byte, 108))
		w.wait(100 * time.Millisecond)
	}
	allowed := int(window / 100 / airtime(125))
	for i := allowed; i < len(aired); i++ {
		if aired[i].Sub(aired[i-allowed]) < window {
			t.Fatalf("more than 1%% of the five minutes from %v", aired[i-allowed])
		}
	}
	if len(aired) < 3*allowed || len(w.at[w.near(captured)[0]].heard) != frames {
		t.Errorf("the honest sensor sent %d frames, the captured one %d", len(aired), len(w.at[w.near(captured)[0]].heard))
	}
	f := w.Figures()
	if about(t, "worst transmit share", f.Busiest.TransmitShare, 0.01, 0.0001); f.Busiest.Transmitter != honest {
		t.Errorf("the busiest transmitter is %d", f.Busiest.Transmitter)
	}
}

func TestFiguresByHopAndBattery(t *testing.T) {
	w := newWorld(t, clearSky(t, 3, field.Mobility{}, nil))
	sensor := w.near(storage)[0]
	for i := range 1000 {
		w.send(sensor, storage, testReport(sensor, i))
		w.wait(100 * time.Millisecond)
	}
	f := w.Figures()
	if f.ByHop[0].Hops != 1 || f.ByHop[0].SentBytes != 25000 || f.ByHop[1].SentBytes != 0 || f.Busiest.Bytes != 1000*(25+transceiver.LinkAck) {
		t.Errorf("figures: %+v", f)
	}
	about(t, "first death", f.FirstDeathDays, 2500/18.8/24, 0.01)
	view := w.Map(1)
	i := slices.IndexFunc(view.Sensors, func(s MapSensor) bool { return transceiver.OfSensor(s.Sensor) == sensor })
	if s := view.Sensors[i]; len(view.Sensors) != 200 || s.Storage == nil || *s.Storage != 1 || s.Via != nil || !s.OnAir {
		t.Errorf("the map has %d sensors, and the sender as %+v", len(view.Sensors), s)
	}
}

func TestAnotherDrawShortensTheBatterysLife(t *testing.T) {
	o := clearSky(t, 2, field.Mobility{}, nil)
	o.Config.Battery.Other = 8
	w := newWorld(t, o)
	w.wait(10 * time.Second)
	about(t, "first death", w.Figures().FirstDeathDays, 2500/(18.8+8)/24, 0.01)
}

// chatter makes every sensor broadcast once, and send one frame to each of a few others.
func chatter(worlds ...*world) {
	for id := range transceiver.Addr(worlds[0].plan.Enrolled()) {
		for _, to := range append(worlds[0].near(id)[:3], transceiver.Broadcast) {
			for _, w := range worlds {
				if w.Owns(id) {
					w.send(id, to, []byte{byte(id), byte(to)})
				}
			}
			for range 10 {
				for _, w := range worlds {
					w.wait(2 * time.Millisecond)
				}
			}
		}
	}
	for _, w := range worlds {
		w.wait(time.Second)
	}
}

func TestSameSeedSameResult(t *testing.T) {
	run := func(seed uint64) *world {
		o := clearSky(t, 2, field.DefaultMobility(), nil)
		o.Seed, o.Config.Loss = seed, 0.12
		w := newWorld(t, o)
		chatter(w)
		return w
	}
	if first := run(1); !reflect.DeepEqual(first.at, run(1).at) || reflect.DeepEqual(first.at, run(2).at) {
		t.Error("the result must follow from the seed, and from nothing else")
	}
}

// border joins a zone directly to the others.
type border struct {
	self   int
	worlds *[]*world
}

func (b border) Export(now roster.Time, e Emission) {
	for i, w := range *b.worlds {
		if i != b.self {
			w.Import(now, e)
		}
	}
}

func (border) Publish(transceiver.Addr, Cut) {}

func TestZonesCarryWhatOneMediumDoes(t *testing.T) {
	o := clearSky(t, 6, field.DefaultMobility(), func(c *roster.Config) {
		c.Start, c.Sensors = start.Add(-time.Hour), []int{150, 100, 150, 120, 150, 150} // well mixed by now
	})
	whole := newWorld(t, o)
	var zones []*world
	for i, span := range []roster.Span{{First: 0, Last: 0}, {First: 1, Last: 1}, {First: 2, Last: 5}} {
		m, err := NewZone(start, o, span, border{i, &zones})
		if err != nil {
			t.Fatal(err)
		}
		zones = append(zones, populate(m))
	}
	for _, w := range zones {
		for addr, cut := range w.Published {
			for _, other := range zones {
				other.SetCut(addr, cut)
			}
		}
	}
	chatter(whole)
	chatter(zones...)
	var sum Figures
	for _, w := range zones {
		sum.Merge(w.Figures())
		for addr, r := range w.at {
			if want := whole.at[addr]; !reflect.DeepEqual(r, want) {
				t.Fatalf("station %d heard %d frames and had %d acknowledged; in one medium, %d and %d", addr, len(r.heard), r.acked, len(want.heard), want.acked)
			}
		}
	}
	if want := whole.Figures(); sum.Counts != want.Counts || sum.Busiest.Bytes != want.Busiest.Bytes {
		t.Errorf("zones metered\n%+v, one medium\n%+v", sum.Counts, want.Counts)
	}
}

func TestBadConfigIsNamed(t *testing.T) {
	for want, change := range map[string]func(*Config){
		"loss 12":   func(c *Config) { c.Loss = 12 },
		"burst 0s":  func(c *Config) { c.Burst = 0 },
		"retries 8": func(c *Config) { c.Retries = 8 },
		"queue 0":   func(c *Config) { c.Queue = 0 },
		"squall 1":  func(c *Config) { c.Squalls = []Squall{{First: 3, Last: 2}} },
		"battery":   func(c *Config) { c.Battery.Capacity = 0 },
		"fringe 50": func(c *Config) { c.Fringe = 50 },
		"other -1":  func(c *Config) { c.Battery.Other = -1 },
	} {
		c := DefaultConfig()
		change(&c)
		if err := c.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %s", err, want)
		}
	}
}
