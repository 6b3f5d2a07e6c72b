package daemon

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/shard/budget"
)

// A burst of datagrams may last burstFactor times as long as any of them waits.
const burstFactor = 8

// lagMeter finds out how long an overloaded process takes to read what has
// reached it. It sets a bell, whose ring waits its turn as a storage node's
// reply would. One of the runtime's timers would not show this: those go first.
type lagMeter struct {
	origin time.Time
	timer  *bell.Timer[time.Duration]
	// due is when the next ring should come, counted from origin.
	due atomic.Int64
	// worst is the longest that recent ones took.
	worst atomic.Int64
	// samples gets how long each took, if it has room. A ring does not queue behind the datagrams, so their arrears count too.
	samples chan time.Duration
	// withheld is what withholding last found. The process had used so much CPU at rangAt. Only a ring uses those three.
	withheld     atomic.Bool
	withholding  budget.Withholding
	used, rangAt time.Duration
}

// newLagMeter measures until ctx ends. It calls handle at each ring. That must not wait for a lock, which is no shortage of CPU.
// behind returns for how long datagrams have been waiting without a break.
func newLagMeter(ctx context.Context, handle func(), behind func() time.Duration) (*lagMeter, error) {
	m := &lagMeter{origin: time.Now(), samples: make(chan time.Duration, 1)}
	var err error
	m.timer, err = bell.New(ctx, func() time.Duration { return time.Since(m.origin) }, func() {
		m.reviewWithholding()
		handle()
		select {
		case m.samples <- max(m.overdue(), behind()/burstFactor):
		default:
		}
		m.worst.Store(int64(budget.Faded(m.lag())))
		m.mark()
	})
	if err != nil {
		return nil, err
	}
	m.mark()
	return m, nil
}

func (m *lagMeter) reviewWithholding() {
	now, used := time.Since(m.origin), usedCPU()
	busy := (used - m.used).Seconds() / (now - m.rangAt).Seconds() / float64(runtime.GOMAXPROCS(0))
	m.used, m.rangAt = used, now
	m.withheld.Store(m.withholding.Mark(m.overdue(), busy))
}

func (m *lagMeter) mark() {
	due := time.Since(m.origin) + budget.MarkEvery
	m.due.Store(int64(due))
	m.timer.Set(due)
}

func (m *lagMeter) overdue() time.Duration {
	return max(0, time.Since(m.origin)-time.Duration(m.due.Load()))
}

func (m *lagMeter) lag() time.Duration { return max(time.Duration(m.worst.Load()), m.overdue()) }

// overload returns how many times the usual lag the process lags, and at least 1.
func (m *lagMeter) overload() float64 { return max(1, float64(m.lag())/float64(budget.UsualLag)) }

// grace returns how much longer than the deadline a storage node's reply may take, if it may have lain in its socket for so long.
func (m *lagMeter) grace(unread time.Duration) time.Duration {
	return m.overdue() + budget.Grace(m.lag(), unread)
}
