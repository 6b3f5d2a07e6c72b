package httpapi

import (
	"slices"
	"testing"

	"example.com/levee/api"
)

func TestALockOutOrRulesNameTheShardsThatDoNotHoldThem(t *testing.T) {
	// The second shard has controls 2 and 3, and links with storage 0 to 7.
	for name, tc := range map[string]struct {
		deadControls, deadNodes, lacking []int
	}{
		"all is well":                 {},
		"a replica is dead":           {deadControls: []int{3}},
		"the taker's twin is dead":    {deadControls: []int{1}},
		"most storage is out":         {deadNodes: api.Span(2, 7)},
		"a shard is dead":             {deadControls: []int{2, 3}, lacking: []int{1}},
		"a replica and most storage":  {deadControls: []int{3}, deadNodes: api.Span(2, 7), lacking: []int{1}},
		"the taker's twin and half":   {deadControls: []int{1}, deadNodes: api.Span(4, 7), lacking: []int{0}},
		"a replica and a lesser part": {deadControls: []int{3}, deadNodes: api.Span(5, 7)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, settled)
			w.paced.Store(true)
			w.operator("eve")
			w.takeAway(tc.deadControls...)
			for _, n := range tc.deadNodes {
				w.dead[n].Store(true)
			}
			c := w.client(0)
			if got := must(c.RevokeToken(t.Context(), "eve", api.Note{})).Lacking; !slices.Equal(got, tc.lacking) {
				t.Errorf("shards %v lack the revocation", got)
			}
			if got := must(c.ApplyRules(t.Context(), nil, api.Note{})).Lacking; !slices.Equal(got, tc.lacking) {
				t.Errorf("shards %v lack the rules", got)
			}
		})
	}
}

func TestARepeatedRevocationIsHeldOnceItsShardIsBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	stolen, c, note := w.operator("eve"), w.client(0), api.Note{RequestID: "a"}
	w.takeAway(2, 3)
	if revised := must(c.RevokeToken(t.Context(), "eve", note)); len(revised.Lacking) == 0 {
		t.Fatalf("with a shard away: %+v", revised)
	}
	w.killed[2].Store(false)
	w.killed[3].Store(false)
	if revised := must(c.RevokeToken(t.Context(), "eve", note)); len(revised.Lacking) > 0 {
		t.Errorf("with the shard back: %+v", revised)
	}
	if head, _ := w.requestAt(3, "GET", "/v1/settings", stolen, ""); head.StatusCode != 401 {
		t.Errorf("the shard gives %s", head.Status)
	}
}
