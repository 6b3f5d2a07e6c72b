package gateway

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
)

func TestAShardIsSeveredOnlyWhileAWitnessMayReachIt(t *testing.T) {
	const noticed = 3 * time.Second
	isTwin := func(s State, _ int) bool { return s.Control == 1 }
	says := func(reaches ...int) message.Pulse { return message.Pulse{Reaches: reaches} }
	silent, cutOff := message.Pulse{Rank: message.Silent}, message.Pulse{Rank: message.CutOff}
	for name, tc := range map[string]struct {
		twin, first, second message.Pulse
		lostFor             time.Duration
		severed             bool
	}{
		"its twin does not answer":           {silent, silent, silent, 0, true},
		"its twin reaches the shard":         {says(0, 1), silent, silent, 2 * noticed, true},
		"its twin has yet to notice":         {says(0, 1), silent, silent, noticed / 2, false},
		"its twin cannot reach it either":    {says(0), silent, silent, 2 * noticed, false},
		"the only one in reach is cut off":   {says(0, 1), silent, cutOff, 2 * noticed, true},
		"the only one in reach is well":      {says(0, 1), silent, says(), 2 * noticed, false},
		"both are in reach, and cut off":     {says(0, 1), cutOff, cutOff, 2 * noticed, false},
		"the only one in reach is a sleeper": {says(0, 1), silent, message.Pulse{Rank: message.Asleep}, 2 * noticed, true},
	} {
		reach := Reach{NoticedWithin: noticed, States: []State{
			{Control: 1, Heard: true, Pulse: tc.twin},
			{Control: 2, Shard: 1, Heard: true, Pulse: tc.first, OutFor: tc.lostFor},
			{Control: 3, Shard: 1, Heard: true, Pulse: tc.second, OutFor: tc.lostFor},
		}}
		if got := reach.Severed(isTwin); slices.Contains(got, 1) != tc.severed {
			t.Errorf("%s: shards %v are severed", name, got)
		}
	}
}

// sites is which control processes run and reach each other, long after the last change. Shard 0 has the first few.
type sites struct {
	replicas int
	dead     []bool
	cut      map[[2]int]bool
}

func (s sites) answers(asker, c int) bool {
	return !s.dead[c] && !s.cut[[2]int{min(asker, c), max(asker, c)}]
}

// reached returns the shards that a process of shard 0 can answer about.
func (s sites) reached(c int) (shards []int) {
	for other := range s.dead {
		if s.answers(c, other) {
			shards = append(shards, other/s.replicas)
		}
	}
	return slices.Compact(shards)
}

func (s sites) reachOf(c int) Reach {
	reach := Reach{NoticedWithin: time.Second}
	for other := range s.dead {
		state := State{Control: other, Shard: other / s.replicas, Heard: true, Pulse: message.Pulse{Rank: message.Silent}, OutFor: time.Minute}
		if s.answers(c, other) {
			state.Pulse, state.OutFor = message.Pulse{Reaches: s.reached(other)}, 0
		}
		reach.States = append(reach.States, state)
	}
	return reach
}

// everyFault yields every set of dead processes, with every set of cuts that touch shard 0. A dead process's cuts make no difference.
func everyFault(shards, replicas int, yield func(sites)) {
	for deaths := range 1 << (shards * replicas) {
		s, links := sites{replicas: replicas}, [][2]int{}
		for c := range shards * replicas {
			s.dead = append(s.dead, deaths>>c&1 != 0)
			for asker := range min(c, replicas) {
				if !s.dead[asker] && !s.dead[c] {
					links = append(links, [2]int{asker, c})
				}
			}
		}
		for cuts := range 1 << len(links) {
			s.cut = map[[2]int]bool{}
			for i, link := range links {
				s.cut[link] = cuts>>i&1 != 0
			}
			yield(s)
		}
	}
}

func TestUnderEveryFaultAProxyIsSentOnJustIfAReplicaInReachWouldGiveMore(t *testing.T) {
	for _, size := range []struct{ shards, replicas int }{{2, 2}, {3, 2}, {2, 3}} {
		everyFault(size.shards, size.replicas, func(s sites) {
			for bits := 1; bits < 1<<size.shards; bits++ {
				var wanted []int
				for shard := range size.shards {
					if bits>>shard&1 != 0 {
						wanted = append(wanted, shard)
					}
				}
				s.checkWhoIsSentOn(t, wanted)
			}
		})
	}
}

func (s sites) checkWhoIsSentOn(t *testing.T, wanted []int) {
	gets := func(c int) (shards int) {
		for _, shard := range s.reached(c) {
			if slices.Contains(wanted, shard) {
				shards |= 1 << shard
			}
		}
		return shards
	}
	running, sentOn := 0, 0
	for c := range s.replicas {
		if s.dead[c] {
			continue
		}
		want := false
		for twin := range s.replicas {
			want = want || s.answers(c, twin) && gets(twin)&gets(c) == gets(c) && gets(twin) != gets(c)
		}
		got := s.reachOf(c).TwinGivesMore(c, 0, wanted, false)
		if got != want {
			t.Fatalf("%+v, shards %v: control %d sends a proxy on: %v", s, wanted, c, got)
		}
		if running++; got {
			sentOn++
		}
	}
	if running > 0 && sentOn == running {
		t.Fatalf("%+v, shards %v: every replica gives 503", s, wanted)
	}
}

func TestATwinIsLostToAllOnlyIfEveryWitnessSaysSo(t *testing.T) {
	isBeside := func(s State, _ int) bool { return s.Shard == 1 }
	well, silent, hasLost := message.Pulse{}, message.Pulse{Rank: message.Silent}, message.Pulse{Lost: []int{1}}
	for name, tc := range map[string]struct {
		twin, near, far message.Pulse
		lost            bool
	}{
		"it is dead":                    {silent, hasLost, hasLost, true},
		"its site is cut off":           {silent, hasLost, silent, false},
		"only some have lost it":        {silent, hasLost, well, false},
		"it is back":                    {well, hasLost, hasLost, false},
		"no witness is awake":           {silent, message.Pulse{Rank: message.Asleep}, message.Pulse{Rank: message.Asleep}, false},
		"a witness has lost some other": {silent, hasLost, message.Pulse{Lost: []int{2}}, false},
	} {
		reach := Reach{States: []State{{Control: 0}, {Control: 1, Pulse: tc.twin}, {Control: 2, Shard: 1, Pulse: tc.near}, {Control: 3, Shard: 1, Pulse: tc.far}}}
		if got := reach.TwinsAreLostToAll(0, isBeside); got != tc.lost {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
