package radiosim

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Battery turns the time that a sensor's radio and flash are on into days of life. Currents are in mA.
type Battery struct {
	Capacity float64 `yaml:"capacity_mah" json:"capacity_mah"`
	Send     float64 `yaml:"send_ma" json:"send_ma"`
	// Receive is drawn whenever the radio is on and not sending.
	Receive float64 `yaml:"receive_ma" json:"receive_ma"`
	Sleep   float64 `yaml:"sleep_ma" json:"sleep_ma"`
	// Flash is drawn while the flash is read, written or erased, and FlashSleep all the time.
	Flash      float64 `yaml:"flash_ma" json:"flash_ma"`
	FlashSleep float64 `yaml:"flash_sleep_ma" json:"flash_sleep_ma"`
	// Other is drawn all the time, by GNSS and the processor.
	Other float64 `yaml:"other" json:"other"`
	// Mains says that sensors have mains power, and never run out. It keeps radios that are always
	// on from dying within six days, and has no other gain to measure. It is off because the sensors
	// roam on batteries. Turn it on with roster.AlwaysOn. See journal/radio-rules.md.
	Mains bool `yaml:"mains" json:"mains"`
	// Listen has no effect. Stored scenarios hold it.
	Listen float64 `yaml:"listen,omitempty" json:"listen,omitempty"`
}

// use is the charge drawn, in mA s, over so many seconds.
type use struct{ charge, seconds float64 }

func (u *use) add(o use) { u.charge, u.seconds = u.charge+o.charge, u.seconds+o.seconds }

// drawn returns what a sensor uses in a given number of seconds, of which its radio is on for some and
// sends for some of those, and its flash works for some.
func (b *Battery) drawn(seconds, on, sending, flash float64) use {
	return use{sending*b.Send + (on-sending)*b.Receive + (seconds-on)*b.Sleep + flash*b.Flash + seconds*(b.FlashSleep+b.Other), seconds}
}

func (b *Battery) flat(u use) bool { return !b.Mains && u.charge >= b.Capacity*time.Hour.Seconds() }

func (b *Battery) days(milliamps float64) float64 { return b.Capacity / milliamps / 24 }

// UseFlash charges a sensor's battery for a time in which its flash has worked.
func (m *Medium) UseFlash(addr transceiver.Addr, d time.Duration) { m.own(addr).usage.flash += d }

// settling is how long a medium runs before its load counts as steady.
const settling = time.Minute

// forecast is the honest sensors' use of charge by where they were, in strips
// across the levee. In a run of minutes, the sensor that has used most is one
// that happened to stay near storage. Over a battery's life each crosses its
// whole territory many times, so its steady current is that of the places there.
type forecast struct {
	strips []use
	// origin is where the strips begin, and width is each one's, in metres.
	origin, width float64
}

func newForecast(m *Medium) forecast {
	f := forecast{origin: m.line.origin, width: max(m.plan.Range/2, m.line.length/float64(len(m.nodes)))}
	f.strips = make([]use, int(m.line.length/f.width)+1)
	return f
}

func (f *forecast) at(x float64) *use {
	return &f.strips[max(0, min(len(f.strips)-1, int((x-f.origin)/f.width)))]
}

// steadyCurrent returns a sensor's mean current in the long run. One that hardly
// roams keeps its part in the routes around it, so its own meter is the better guide.
func (m *Medium) steadyCurrent(n *node) float64 {
	own := n.usage.used
	if n.usage.settled.seconds > 0 {
		own = n.usage.settled
	}
	current, covered := 0.0, 0.0
	if m.Field.Roam() >= 2*m.plan.Range {
		for x, share := range m.Field.Haunts(roster.SensorID(n.addr)) {
			if strip := m.meter.forecast.at(x); strip.seconds > 0 {
				current, covered = current+share*strip.charge/strip.seconds, covered+share
			}
		}
	}
	if covered == 0 {
		return own.charge / own.seconds
	}
	return current / covered
}
