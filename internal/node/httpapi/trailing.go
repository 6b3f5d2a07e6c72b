package httpapi

import (
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/node/availability"
)

// A process that is ready may still be reading what its replicas have had all along. Its answers then say so.

// unreadHeader, in a reply to /readyz, says that the process has sealed history still to read.
const unreadHeader = "Levee-Unread"

// lacksHistory reports whether an unavailable answer rests on sealed history that this process has not read, and a replica may have.
// A part gives only its first reason, so the window counts too. The reason counts because the history may have come since.
func (s *Server) lacksHistory(a *api.Answer) bool {
	if s.Plan.Replicas == 1 || a.Label != api.Unavailable {
		return false
	}
	unread := s.presentHealth().unread
	return slices.ContainsFunc(a.Subregions, func(p api.Part) bool {
		span, found := unread[p.Subregion]
		return found && a.From < span.Until.Stamp() && span.From.Stamp() <= a.To || s.ownPartSays(p, availability.HistoryUnread)
	})
}

// trailsAfterAbsence reports whether a part is unavailable for a log or an audit that the process, having been away, has yet to catch up with.
// At other times that is the storage node's doing, and every replica would say the same.
func (s *Server) trailsAfterAbsence(a *api.Answer) bool {
	return s.Plan.Replicas > 1 && a.Label == api.Unavailable && s.presentHealth().justBack && slices.ContainsFunc(a.Subregions, func(p api.Part) bool {
		return s.ownPartSays(p, availability.LogUnread, availability.AuditBehind, availability.ClockWrong)
	})
}

func (s *Server) ownPartSays(p api.Part, reasons ...availability.Reason) bool {
	return p.Label == api.Unavailable && s.Plan.ShardOf(p.Subregion) == s.shard &&
		slices.ContainsFunc(reasons, func(r availability.Reason) bool { return r.SaidBy(p.Reason, p.Subregion) })
}

// outread reports whether an answer lacks history while a ready replica says that it has read all, and reaches the same shards.
// That one cannot be outread or outdone in turn, so a proxy may be sent on to it.
func (s *Server) outread(a *api.Answer) bool {
	if !s.lacksHistory(a) {
		return false
	}
	w := s.peers.states
	unreached := w.unreached(s.Plan)
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(s.Plan.ReplicasOf(s.shard), func(replica int) bool {
		return w.states[replica].State == api.ControlUp && w.wellRead[replica] && strings.Join(w.reaches[replica].unreached, ",") == unreached
	})
}
