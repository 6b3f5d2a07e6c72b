// Package progress tells a person how far long work has got.
package progress

import (
	"fmt"
	"sync"
	"time"
)

// Meter speaks every ten seconds. It is safe for concurrent use.
type Meter struct {
	tell  func(message string)
	total float64
	began time.Time

	mu   sync.Mutex
	done float64
	told time.Time
}

// NewMeter returns a meter for work of some total amount, which begins now.
func NewMeter(total float64, tell func(message string)) *Meter {
	now := time.Now()
	return &Meter{tell: tell, total: total, began: now, told: now}
}

// Add notes that an amount has been done.
func (m *Meter) Add(amount float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.done += amount
	if time.Since(m.told) < 10*time.Second || m.done == 0 {
		return
	}
	m.told = time.Now()
	left := time.Duration(float64(time.Since(m.began)) * max(0, m.total-m.done) / m.done)
	m.tell(fmt.Sprintf("%.0f%% done, about %v left", min(100, 100*m.done/m.total), left.Round(time.Second)))
}
