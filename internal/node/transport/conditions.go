package transport

// Conditions cut a process's cable, for faults. A cut loses packets and frames
// without a sign, and no connection is made across it. Streams are spared.
type Conditions struct {
	// Mute loses what this process sends, Deaf what it is sent.
	Mute, Deaf bool
	// SessionsOnly spares a control process's links to other control processes.
	SessionsOnly bool
}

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
