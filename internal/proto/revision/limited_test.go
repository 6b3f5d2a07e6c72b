package revision

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

func TestRelease060SeesNoChangeInWhatIsLimited(t *testing.T) {
	district := roster.DistrictID{Name: "West"}
	for _, tc := range []struct {
		change Change
		seen   bool
	}{
		{NewToken(Token{Name: "full", Operator: true}), true},
		{NewToken(Token{Name: "desk", Operator: true, District: district}), false},
		{NewToken(Token{Name: "locum", Operator: true, Expires: 1}), false},
		{NewRules(&Rules{List: []api.Rule{{Name: "all"}}}), true},
		{NewRules(&Rules{District: district, List: []api.Rule{{Name: "own"}}}), false},
	} {
		// These are the keys at which that release finds tokens and rules. It passes over every field that it does not know.
		var old struct {
			AddToken *struct{ Name string }  `cbor:"11,keyasint"`
			Rules    *struct{ Literal bool } `cbor:"20,keyasint"`
		}
		if err := codec.Decode(codec.Encode(tc.change), &old); err != nil || (old.AddToken != nil || old.Rules != nil) != tc.seen {
			t.Errorf("it reads %+v as %+v: %v", tc.change, old, err)
		}
	}
}
