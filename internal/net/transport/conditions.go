package transport

import (
	"cmp"

	"example.com/levee/internal/proto/message"
)

// Conditions cut or slow a process's cable, for faults. A cut loses packets and frames
// without a sign, and no connection is made across it. Streams are spared.
type Conditions struct {
	// Mute loses what this process sends, Deaf what it is sent.
	Mute, Deaf bool
	// SessionsOnly spares a control process's links to other control processes.
	SessionsOnly bool
	// Detour, if set, takes the place of Options.Detour. Once set, it must stay so, as must Hold.
	Detour Detour
	// Hold, if set, is passed by every frame to or from another control process. It copies the frame and gives
	// it to next in its turn, or else reports that the connection breaks.
	Hold func(peer message.Addr, sent bool, frame []byte, next func([]byte)) (crosses bool)
}

// detour returns what the sessions' packets pass, or nil.
func (l *Links) detour() Detour { return cmp.Or(l.conditions.Load().Detour, l.options.Detour) }

func (c Conditions) cut() bool { return c.Mute || c.Deaf }

// on returns the conditions of a session, or else of a link between control processes.
func (c Conditions) on(session bool) Conditions {
	if c.SessionsOnly && !session {
		return Conditions{}
	}
	return c
}

// Impair replaces the conditions of every link, present and future.
func (l *Links) Impair(next Conditions) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if was, is := l.conditions.Load().on(false), next.on(false); was.Mute && !is.Mute || was.Deaf && !is.Deaf {
		for _, c := range l.conns {
			if !c.isSession() {
				c.Close() // it has lost frames, so it must not carry later ones
			}
		}
	}
	l.conditions.Store(&next)
}
