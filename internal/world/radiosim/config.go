package radiosim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// Config is a scenario's radio. Shares and rates run from 0 to 1.
type Config struct {
	// Loss is the mean share of attempts lost on a link, link acks included.
	Loss float64 `yaml:"loss" json:"loss"`
	// Fringe is a further loss of single attempts, which rises evenly from 0 at
	// half the range to this share at its edge. It brings the model nearer to real links, by how much
	// was not measured. It is off because the share depends on the site, and most published figures
	// are without it. Turn it on to plan a real levee: at 0.5 the first battery in a storm lasts 415 days,
	// against 500. See journal/fringe.md and docs/figures.md.
	Fringe float64 `yaml:"fringe" json:"fringe"`
	// ReportLoss is the share of reports that vanish on the way, whatever the
	// link retries achieve and whatever their values.
	ReportLoss float64 `yaml:"report_loss" json:"report_loss"`
	// Burst is the mean length of a burst, and BurstShare the share of the
	// loss that comes in bursts.
	Burst      time.Duration `yaml:"burst" json:"burst"`
	BurstShare float64       `yaml:"burst_share" json:"burst_share"`
	// OneWay is the share of a link's time in bursts that spares the other direction.
	OneWay float64 `yaml:"one_way" json:"one_way"`
	// Unevenness is how far the loss of a place and time strays from the mean,
	// as a share of it.
	Unevenness float64 `yaml:"unevenness" json:"unevenness"`
	// FloodLoss is added to Loss, and FloodReportLoss to ReportLoss, in
	// proportion to the share of nearby pressure readings that are alarming.
	FloodLoss       float64 `yaml:"flood_loss" json:"flood_loss"`
	FloodReportLoss float64 `yaml:"flood_report_loss" json:"flood_report_loss"`
	// Squalls change the loss for a while in some places.
	Squalls []Squall `yaml:"squalls" json:"squalls"`
	// Trace is the path of a k7 file whose measured links replace Loss.
	Trace string `yaml:"trace" json:"trace"`

	// Retries is how often the radio repeats an unacknowledged unicast.
	Retries int `yaml:"retries" json:"retries"`
	// Queue is how many frames a sensor's radio holds.
	Queue int `yaml:"queue" json:"queue"`
	// ClockError is the most that a sensor's radio is ahead of true time or behind it.
	ClockError time.Duration `yaml:"clock_error" json:"clock_error"`

	Battery Battery `yaml:"battery" json:"battery"`
}

// Squall raises the loss in subregions First to Last. Settings below the
// Config's own have no effect.
type Squall struct {
	// At counts from the network's start. A For of 0 lasts to the end.
	At    time.Duration `yaml:"at" json:"at"`
	For   time.Duration `yaml:"for" json:"for"`
	First int           `yaml:"first" json:"first"`
	Last  int           `yaml:"last" json:"last"`

	Loss       float64       `yaml:"loss" json:"loss"`
	ReportLoss float64       `yaml:"report_loss" json:"report_loss"`
	Burst      time.Duration `yaml:"burst" json:"burst"`
}

// DefaultConfig returns calm weather: 5% of frames lost, half of them in bursts.
func DefaultConfig() Config {
	return Config{
		Loss: 0.05, Burst: 3 * time.Second, BurstShare: 0.5, OneWay: 0.3, Unevenness: 0.25,
		Retries: 3, Queue: 32, ClockError: 200 * time.Microsecond,
		Battery: Battery{Capacity: 2500, Send: 17.4, Receive: 18.8, Sleep: 0.02, Flash: 12, FlashSleep: 0.001},
	}
}

// Check says what is wrong with the settings, if anything. It does not open the trace.
func (c *Config) Check() error {
	err := errors.Join(
		checkShare("loss", c.Loss), checkShare("report_loss", c.ReportLoss), checkShare("burst_share", c.BurstShare),
		checkShare("one_way", c.OneWay), checkShare("unevenness", c.Unevenness), checkShare("flood_loss", c.FloodLoss),
		checkShare("flood_report_loss", c.FloodReportLoss), checkShare("fringe", c.Fringe))
	switch b := c.Battery; {
	case err != nil:
		return err
	case c.Burst < time.Millisecond:
		return fmt.Errorf("burst %v: use 1ms or more; burst_share 0 turns bursts off", c.Burst)
	case c.Retries < 0 || c.Retries > 7:
		return fmt.Errorf("retries %d: IEEE 802.15.4 allows 0 to 7", c.Retries)
	case c.Queue < 1 || c.Queue > storageQueue:
		return fmt.Errorf("queue %d: use 1 to %d frames", c.Queue, storageQueue)
	case c.ClockError < 0 || c.ClockError > time.Second:
		return fmt.Errorf("clock_error %v: use 0 to 1s", c.ClockError)
	case !(b.Capacity > 0 && b.Send > 0 && b.Receive > 0 && b.Sleep > 0):
		return errors.New("the battery's capacity and currents must be positive")
	case !(min(b.Flash, b.FlashSleep) >= 0) || math.IsInf(b.Flash+b.FlashSleep, 0):
		return errors.New("battery.flash_ma and flash_sleep_ma: use currents in mA, of 0 or more")
	case !(b.Other >= 0) || math.IsInf(b.Other, 0):
		return fmt.Errorf("battery.other %v: use a current in mA, of 0 or more", b.Other)
	}
	for i, s := range c.Squalls {
		err := errors.Join(checkShare("loss", s.Loss), checkShare("report_loss", s.ReportLoss))
		if s.At < 0 || s.For < 0 || s.Burst < 0 || s.First < 0 || s.Last < s.First {
			err = errors.New("times must not be negative, and subregions must run from first up to last")
		}
		if err != nil {
			return fmt.Errorf("squall %d: %w", i+1, err)
		}
	}
	return nil
}

func (c *Config) losesReports() bool {
	return c.ReportLoss > 0 || c.FloodReportLoss > 0 || slices.ContainsFunc(c.Squalls, func(s Squall) bool { return s.ReportLoss > 0 })
}

func checkShare(name string, share float64) error {
	if share >= 0 && share <= 1 {
		return nil
	}
	return fmt.Errorf("%s %v: use a share from 0 to 1, such as 0.12 for 12%%", name, share)
}
