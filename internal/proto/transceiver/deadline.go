package transceiver

import "time"

const (
	// A hop gains HopGain reaches. A report and its receipt take HopTime over it, besides waiting for sleepers.
	HopGain, HopTime = 0.75, 15 * time.Millisecond
	// deadlineSlack is for retries.
	deadlineSlack = 400 * time.Millisecond
)

// Deadline returns how long after its slot a reading's first sending may be, once it has come a given number of radio
// ranges nearer to its primary. Sensors and the control center both take a later one for lost: see package detect.
func (s *Schedule) Deadline(ranges float64) time.Duration {
	return deadlineSlack + time.Duration(max(0, ranges)/HopGain*float64(HopTime+s.WakeTime()/2))
}
