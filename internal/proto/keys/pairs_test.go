package keys

import (
	"encoding/json"
	"errors"
	"testing"

	"example.com/levee/internal/proto/roster"
)

func TestASensorLearnsOfARekeyFromItsReceiptsAndThenRefusesTheOldKey(t *testing.T) {
	const id = roster.SensorID(7)
	a := Authority{Secret: Secret{1}}
	tag := func(m *MAC) Tag { return m.Tag(ForReceipt, []byte("report")) }
	share := func(node, generation int) Tag {
		if generation == 0 {
			return tag(a.Storage(node).Ring().For(id))
		}
		return tag(NewMAC(laterPair(a.own(id), node, generation)))
	}
	p := NewPairs(Sensor{Own: a.own(id), Receipt: map[int]Secret{0: pairOf(a.receipts(0), id), 1: pairOf(a.receipts(1), id), 2: pairOf(a.receipts(2), id)}})
	for i, step := range []struct {
		tag  Tag
		good bool
	}{
		{share(1, 0) ^ share(0, 0), true},
		{share(1, 2) ^ share(0, 0), true},
		{share(1, 0) ^ share(0, 0), false},
		{share(1, 1) ^ share(2, 0), false},
		{share(1, 2) ^ share(2, MaxGeneration), true},
		{share(1, 2) ^ share(2, 0), false},
		{share(1, 2), false},
	} {
		if p.Joint(step.tag, 1, []int{0, 2}, tag) != step.good {
			t.Errorf("receipt %d: want %v", i, step.good)
		}
	}
	if !p.Single(share(0, 1), []int{0, 2}, tag) || p.Single(share(0, 0), []int{0, 2}, tag) {
		t.Error("a custody note under the new key does not end the old one")
	}
}

func TestASensorAndEachNodeThatMayHoldItShareAKeyInEveryGeneration(t *testing.T) {
	plan, _ := roster.NewPlan(roster.DefaultConfig(1e15, 5))
	a, root, id := Authority{Secret: Secret{1}}, RootOf([]byte("ca")), plan.Members(0)[3]
	tag := func(m *MAC) Tag { return m.Tag(ForReceipt, []byte("report")) }
	for node, holds := range []bool{true, true, true, false} {
		p := NewPairs(a.Sensor(plan, id))
		for generation := range 3 {
			k := root.Storage(a, plan, node, generation)
			if generation == 0 && p.Single(tag(k.Ring().For(id)), []int{node}, tag) != holds {
				t.Errorf("node %d: holds is not %v", node, holds)
			}
			if holds && !p.Single(tag(k.Ring().For(id)), []int{node}, tag) {
				t.Errorf("node %d has no key in generation %d", node, generation)
			}
			if generation > 0 && (k.Receipt != Secret{} || tag(k.Ring().For(id)) == tag(a.Storage(node).Ring().For(id))) {
				t.Errorf("node %d still has its first key in generation %d", node, generation)
			}
		}
	}
}

func TestACachedAuthorityThatIsGivenAnotherSecretUsesThat(t *testing.T) {
	cached, plain := Authority{Secret: Secret{1}}.Cached(), Authority{Secret: Secret{2}}
	cached.Secret = plain.Secret
	if cached.Ring().For(1).Tag(ForReport, nil) != plain.Ring().For(1).Tag(ForReport, nil) {
		t.Error("it keeps its first keys")
	}
}

// A sensor's process reads its keys from a file.
func TestASensorsKeysSurviveBeingWrittenDown(t *testing.T) {
	plan, _ := roster.NewPlan(roster.DefaultConfig(1e15, 5))
	a, id := Authority{Secret: Secret{1}}, plan.Members(0)[3]
	var read Sensor
	text, err := json.Marshal(a.Sensor(plan, id))
	if err := errors.Join(err, json.Unmarshal(text, &read)); err != nil {
		t.Fatal(err)
	}
	tag := func(m *MAC) Tag { return m.Tag(ForReceipt, []byte("report")) }
	if p := NewPairs(read); !p.Single(tag(a.Storage(0).Ring().For(id)), []int{0}, tag) {
		t.Error("it cannot check its primary's receipt")
	}
}
