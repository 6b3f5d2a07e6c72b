package httpapi

import (
	"context"
	"errors"
	"net/http"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/control"
)

// servedOnWrongClock are the paths that a process still serves when its clock is wrong or unchecked. The public ones
// are how an operator finds out. By the others a flood reaches the other shards, which give the window or the date.
var servedOnWrongClock = map[string]bool{
	"/v1/status": true, consoleStatusPath: true, "/v1/alarms": true, "/v1/actions": true, "/v1/kept": true, "/v1/kept/{id}": true,
	shardPrefix + "records": true, shardPrefix + "actions": true, shardPrefix + "logged-kept": true, shardPrefix + "first-try": true, shardPrefix + "news": true, shardPrefix + "alarm-action": true,
	shardPrefix + join.AnswerKind: true, shardPrefix + join.TrendsKind: true,
}

// refuseOnWrongClock refuses a request that a wrong clock could spoil, so that the
// client asks another replica. Otherwise it sets the call's date.
func (s *Server) refuseOnWrongClock(c *call, path string) error {
	patience := s.verdictPatience()
	if servedOnWrongClock[path] && s.Node.Isolated() {
		patience = 0 // storage will not tell it the time
	}
	now, err := s.checkedByStorage(patience)
	if c.date = now; err == nil {
		return nil
	}
	c.date = s.Node.Date(s.Now())
	verdict, _ := s.Node.Clock(s.Now())
	if servedOnWrongClock[path] {
		c.clockTrouble = err
		if c.markDoubtful(api.ClockUnconfirmed); verdict.Wrong() {
			c.markDoubtful(api.ClockWrong)
		}
		return nil
	}
	if datedRoughly[path] && !verdict.Wrong() {
		return nil
	}
	return err
}

// earlyRefusal is one that a later clock might not have given. No other may wait for a word about the clock, since in an outage there may be none.
type earlyRefusal struct{ error }

func (e earlyRefusal) Unwrap() error { return e.error }

// checkRefusal lets a window that ends at the present be called bad only once another server has agreed with the clock. To a
// machine that has just woken, a fair one begins in the future, and a client takes a 400 to no other replica.
func (s *Server) checkRefusal(c *call, refusal error) error {
	window, err := api.ParseWindow(c.URL.Query())
	toPresent := err == nil && window.From != 0 && (window.To == 0 || window.To >= c.date.Stamp())
	_, early := errors.AsType[earlyRefusal](refusal)
	if s.isGateway() || !toPresent || !early || c.clockTrouble != nil || s.awaitAwake(c.Context()) && !s.setSince(c.date, c.arrived) {
		return refusal
	}
	return problem(http.StatusServiceUnavailable, "no other server vouches for the clock of control %d, so ask another. By that clock: %s", s.Index, asProblem(refusal).Detail)
}

// awaitAwake reports whether another server, asked now, agrees with the clock.
func (s *Server) awaitAwake(ctx context.Context) (awake bool) {
	check := s.Node.CheckAwake(s.Now())
	s.until(ctx, control.PeerWait+s.verdictPatience(), func() (settled bool) {
		awake, settled = check(s.Now())
		s.Wake()
		return settled
	})
	return awake
}

// checkClockAfterSleep has a process that has slept ask the time, once. Its clock may have stopped with it, which shows no jump.
func (s *Server) checkClockAfterSleep(ctx context.Context) error {
	if s.stalls == nil || s.isGateway() {
		return nil
	}
	sleeps := s.stalls.slept(time.Now())
	if s.timedAfter.Load() >= sleeps {
		return nil
	}
	if !s.awaitAwake(ctx) {
		return problem(http.StatusServiceUnavailable, "control %d was stalled, and no other server has vouched for its clock since", s.Index)
	}
	s.timedAfter.Store(sleeps)
	return nil
}

// checkedNow reads the clock, and fails unless it is in step. After a jump it
// gives the storage nodes a deadline to say so.
func (s *Server) checkedNow() (roster.Time, error) { return s.own.checkedWithin(s.verdictPatience()) }

func (s *Server) verdictPatience() time.Duration { return s.Plan.Deadline + s.own.RoundTrip() }

// checkedByStorage is checkedWithin for a control process.
func (s *Server) checkedByStorage(patience time.Duration) (roster.Time, error) {
	const poll = 5 * time.Millisecond
	for waited := time.Duration(0); ; waited += poll {
		now := s.Now()
		if s.Node.MayAnswer(now) {
			return now, nil
		}
		verdict, by := s.Node.Clock(now)
		if verdict.Wrong() || verdict == clock.Unchecked && waited >= patience {
			return now, problem(http.StatusServiceUnavailable, "%s: ask another control process", s.Node.ClockTrouble(verdict, by))
		}
		s.Wake()
		time.Sleep(poll)
	}
}

// datedRoughly are the changes that go on while storage is out and nothing shows which replica's clock is right.
var datedRoughly = map[string]bool{"/v1/alarms/{id}/ack": true, "/v1/notes": true, shardPrefix + "note": true, postPath: true, shardPrefix + "post": true}

// checkDate returns the date for a change, and refuses it unless another server, asked now, vouches for that.
// The clock was read as taken at began, by the monotonic clock.
func (s *Server) checkDate(c *call, taken roster.Time, began time.Time) (roster.Time, error) {
	var check func(roster.Time) (time.Duration, bool)
	if datedRoughly[c.Pattern] {
		check = s.Node.CheckClockRoughly(s.Now())
	} else {
		mayDate := s.Node.CheckClock(s.Now())
		check = func(now roster.Time) (time.Duration, bool) { return 0, mayDate(now) }
	}
	s.Wake()
	lead, vouched := time.Duration(0), false
	s.until(c.Context(), confirmPatience, func() bool {
		verdict, _ := s.Node.Clock(s.Now())
		lead, vouched = check(s.Now())
		return vouched || verdict.Wrong()
	})
	// The clock may have been put right since.
	if vouched && !s.setSince(taken, began) {
		c.dateUnconfirmed = !s.Node.ClockConfirmed()
		return taken.Add(lead), nil
	}
	return 0, problem(http.StatusServiceUnavailable,
		"no other server vouches for the clock of control %d, so it cannot date the change: nothing was done, so ask again, or ask another", s.Index)
}

// setSince reports whether the clock has been set since a reading, which was taken at began by the monotonic clock.
func (s *Server) setSince(taken roster.Time, began time.Time) bool {
	age := s.Now().Sub(taken)
	return age < -clock.Tolerance || age > time.Since(began)+clock.Tolerance
}

// watchWindow comes before a query's window is set, and what it returns last before the answer is sent. A machine that has just
// woken sets the window by a clock that stopped. The replies that it waits for show that, unless the clock is put right first.
func (s *Server) watchWindow() (check func() error) {
	taken, began := s.Now(), time.Now()
	return func() error { return s.checkSince(taken, began) }
}

// checkSince fails unless the clock is in step, and has not been set since a reading.
func (s *Server) checkSince(taken roster.Time, began time.Time) error {
	if s.setSince(taken, began) {
		return problem(http.StatusServiceUnavailable, "the clock of control %d was set during this query, so its window may be old: ask again", s.Index)
	}
	_, err := s.checkedNow()
	return err
}
