package transport

import (
	"sync/atomic"

	"example.com/levee/internal/proto/message"
)

// Conditions cut a link, for faults. A cut loses frames without a sign, as a
// broken cable does.
type Conditions struct {
	// Mute loses what this process sends, Deaf what it is sent.
	Mute, Deaf bool
}

type impairments struct {
	conditions atomic.Pointer[func(message.Addr) Conditions]
}

func (i *impairments) conditionsFor(who message.Addr) Conditions {
	if of := i.conditions.Load(); of != nil {
		return (*of)(who)
	}
	return Conditions{}
}

// Impair replaces the conditions of every link, present and future.
func (l *Links) Impair(conditions func(message.Addr) Conditions) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for who, c := range l.conns {
		// A connection that has lost frames must not carry later ones.
		if old, next := l.conditionsFor(who), conditions(who); old.Mute && !next.Mute || old.Deaf && !next.Deaf {
			c.close()
		}
	}
	l.conditions.Store(&conditions)
}
