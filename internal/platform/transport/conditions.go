package transport

// Conditions cut a process's cable, for faults. A cut loses packets and frames
// without a sign, and no connection is made across it. Streams are spared.
type Conditions struct {
	// Mute loses what this process sends, Deaf what it is sent.
	Mute, Deaf bool
}

func (c *Conditions) cut() bool { return c.Mute || c.Deaf }

// Impair replaces the conditions of every link, present and future.
func (l *Links) Impair(next Conditions) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if old := l.conditions.Load(); old.Mute && !next.Mute || old.Deaf && !next.Deaf {
		for _, c := range l.conns {
			if !c.isSession() {
				c.Close() // it has lost frames, so it must not carry later ones
			}
		}
	}
	l.conditions.Store(&next)
}
