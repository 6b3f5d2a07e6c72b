package control

import (
	"errors"
	"reflect"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
)

func TestRulesThatTurnOutVoidGiveWayToTheScenarios(t *testing.T) {
	r := newRevisedRig(t)
	scenarios, elsewhere := r.Rules(), revision.NewBook(r.Revisions.Signers)
	lax := &revision.Rules{List: []api.Rule{{Name: "lax", Threshold: api.Threshold{Above: new(200.0)}}}}
	if err := errors.Join(
		elsewhere.Revise(rootKey, nil, revision.Change{Rotate: []revision.Rotate{{Name: revision.OperatorToken, Generation: 1}}}),
		r.Revise(&api.Action{At: 1}, revision.Change{Rules: lax, By: &revision.Bearer{Name: revision.OperatorToken}}),
	); err != nil || r.Rules().Rules[0].Name != "lax" {
		t.Fatalf("the rules are %+v: %v", r.Rules(), err)
	}
	if err := r.Revisions.Add(elsewhere.State().Signed()...); err != nil || !reflect.DeepEqual(r.Rules(), scenarios) {
		t.Errorf("once they are void, the rules are %+v: %v", r.Rules(), err)
	}
}
