package watch

import (
	"fmt"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/proto/message"
)

// gatewayDownAfter is longer than a restart takes. Another gateway serves meanwhile.
const gatewayDownAfter = 20 * time.Second

// WatchGateway takes whether a gateway answers this process, and raises or ends the alarm about it.
// Each replica has a cause of its own, since a cut between sites may leave one of them in touch.
func (w *Watcher) WatchGateway(number int, answers bool) {
	if w.gateways[number] == nil {
		w.gateways[number] = new(health)
	}
	gateway, who, now := w.gateways[number], message.GatewayAddr(number).String(), w.clock.Now()
	gateway.observe(now, answers)
	switch keeper := w.layout.Keeper(); {
	case !w.watchesControls():
	case gateway.wellFor(now, watched.UpAfter):
		for _, seer := range w.everServing() {
			if third := w.controls[seer]; seer == w.index || w.offDuty(seer) || third != nil && third.outFor(now, watched.DownAfter) {
				w.office.End(keeper, api.ControlDown, cutCause(who, seer))
			}
		}
	case gateway.outFor(now, gatewayDownAfter) && now.Sub(w.process.HeldUpAt()) >= gatewayDownAfter && !w.host.KnownToBePoor():
		w.office.Raise(keeper, alarm.Finding{Kind: api.ControlDown, Cause: cutCause(who, w.index), Process: who,
			Reason: fmt.Sprintf("Gateway %d is down or cut off. Requests about more than two shards need one of the %d.", number, w.plan.Gateways)})
	}
}
