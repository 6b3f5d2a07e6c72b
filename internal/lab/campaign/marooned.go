package campaign

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
)

// marooned is an action that no holder had when it was confirmed, while none of two or more replicas could send anything to anyone.
type marooned struct {
	subregion int
	action    api.Action
	// on has the replicas that may still have it.
	on []int
}

func (t *trial) confirm(s int, a api.Action) {
	t.confirmed[s] = append(t.confirmed[s], a)
	replicas, mute := t.MuteReplicas(s)
	if mute && len(replicas) > 1 && !t.onStorage(s, a) {
		t.marooned = append(t.marooned, &marooned{s, a, replicas})
	}
}

// loseMarooned is called just before a replica loses its disk, or goes back to a snapshot, which may have the action.
func (t *trial) loseMarooned(control int, rollback bool) {
	for _, m := range t.marooned {
		if !rollback || !t.officeLogHas(t.ControlSnapshot(control), m.subregion, codec.Encode(m.action)) {
			m.on = slices.DeleteFunc(m.on, func(c int) bool { return c == control })
		}
	}
	t.marooned = slices.DeleteFunc(t.marooned, func(m *marooned) bool { return t.onStorage(m.subregion, m.action) })
}

func (t *trial) rescueMarooned(control int) {
	t.marooned = slices.DeleteFunc(t.marooned, func(m *marooned) bool { return slices.Contains(m.on, control) })
}

// lostMarooned reports whether every replica that can have had an action lost its disk before its cut healed.
func (t *trial) lostMarooned(s int, a api.Action) bool {
	return slices.ContainsFunc(t.marooned, func(m *marooned) bool { return m.subregion == s && m.action == a && len(m.on) == 0 })
}
