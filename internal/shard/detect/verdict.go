package detect

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// verdict is one test's reason for an alarm. It is a stored format.
type verdict struct {
	// The evidence runs from Since to Latest.
	Since, Latest roster.Time
	// Reason is empty if the test has nothing to say.
	Reason string
}

func (v *verdict) given() bool { return v.Reason != "" }

// renew replaces the verdict with a later one, which covers what it covered.
func (v *verdict) renew(later verdict) {
	if v.given() {
		later.Since = min(later.Since, v.Since)
	}
	*v = later
}

// alarmFigures is the facts behind a hypothesis, in the terms that an engineer checks.
type alarmFigures struct {
	hypothesis
	trials, failures, accusers int
	// expected is how many failures honest luck would explain.
	expected      float64
	first, latest roster.Time
	// disbelieved is the sensors whose word was set aside.
	disbelieved []transceiver.Addr
	// current says that the failures have not stopped.
	current bool
}

// stillGoing is the evidence, in nats, that keeps an alarm open. Honest losses
// alone seldom reach it.
const stillGoing = 6

func (d *trialWindow) tally(now roster.Time, h hypothesis) alarmFigures {
	y := alarmFigures{hypothesis: h}
	accusers := map[transceiver.Addr]bool{}
	all, recent := h.weigh(d.trials), newEvidenceSum()
	for t, p := range h.bets(d.trials) {
		if all.byAccuser[p.Accuser].setAside() {
			if !slices.Contains(y.disbelieved, p.Accuser) {
				y.disbelieved = append(y.disbelieved, p.Accuser)
			}
			continue
		}
		y.trials++
		y.expected += float64(p.Chance)
		recent.add(p.Accuser, t.evidence(p, h.habit))
		y.current = y.current || recent.sum > stillGoing && now.Sub(t.At) < quietFor
		if p.Failed {
			y.failures++
			y.first, y.latest, accusers[p.Accuser] = t.At, max(y.latest, t.At), true
		}
	}
	y.accusers = len(accusers)
	return y
}

func (y *alarmFigures) verdict(reason string) verdict {
	if n := min(len(y.disbelieved), maxTeam); n > 0 {
		reason += fmt.Sprintf(" These counts leave out a far better account by %s.", list(names(y.disbelieved[:n])))
	}
	return verdict{Since: y.first, Latest: y.latest, Reason: reason}
}

func (y *alarmFigures) dropped() verdict {
	where := fmt.Sprintf("%d relays", len(y.culprits))
	if _, storage := y.culprits[0].Storage(); storage {
		where = string(name(y.culprits[0]))
	} else if len(y.culprits) == 1 {
		where = "one relay"
	}
	return y.verdict(fmt.Sprintf("Alarming readings are going missing at %s. Of the %d reports of them handed over there since %s, %d reached the log late or never, "+
		"by the word of %d sensors. The loss of ordinary readings at the same times and places would explain about %.0f.",
		where, y.trials, clock(y.first), y.failures, y.accusers, y.expected))
}

func (y *alarmFigures) spoiled() verdict {
	return y.verdict(fmt.Sprintf("Witness records with false tags are coming from %s, or from a radio that uses the same address. "+
		"Of %d blocks of records that involved them since %s, %d failed their check. Radio loss does not cause this.",
		list(names(y.culprits)), y.trials, clock(y.first), y.failures))
}

func name(node transceiver.Addr) message.Name {
	if s, ok := node.Storage(); ok {
		return message.StorageName(s)
	}
	return message.SensorName(roster.SensorID(node))
}

func names(nodes []transceiver.Addr) []string {
	out := make([]string, len(nodes))
	for i, node := range nodes {
		out[i] = string(name(node))
	}
	return out
}

func list(all []string) string {
	if last := len(all) - 1; last > 0 {
		return strings.Join(all[:last], ", ") + " and " + all[last]
	}
	return all[0]
}

func clock(t roster.Time) string { return t.UTC().Format(time.TimeOnly) + " UTC" }
