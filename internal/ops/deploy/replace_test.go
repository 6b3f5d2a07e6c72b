package deploy

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
)

// A machine that missed one replacement is restarted with all the others in the next, and has been the first thief's all that time.
func TestOnlyChangesUnderTheRootJustReplacedAreAdoptedAndThoseAreListed(t *testing.T) {
	a := newAuthority(t, t.TempDir())
	d := planned(t, a.Dir, 8, machines(4))
	var leftOut []revision.Signed
	for _, by := range []string{"mallory", "dana"} {
		a.must(d.WithRoot(func(r *Root) error {
			action := &api.Action{What: api.VerbRules, By: by}
			missed, errSign := r.State().Sign(r.issuer.authority.Signer(), action, revision.Change{Rules: &revision.Rules{Chosen: true}})
			leftOut = append(leftOut, missed)
			next, err := r.makeNewRoot([]*revision.State{r.State()}, nil, new(api.Action))
			return errors.Join(errSign, err, r.commitNewRoot(next))
		}))
	}
	var said strings.Builder
	var c RootChange
	c.Report = func(format string, args ...any) { fmt.Fprintf(&said, format, args...) }
	a.sign(func(r *Root) error { return c.adopt(r, leftOut) })

	actions := a.now().issuer.book.State().Actions
	for by, counts := range map[string]bool{"mallory": false, "dana": true} {
		if inForce := slices.ContainsFunc(actions, func(a api.Action) bool { return a.By == by }); inForce != counts {
			t.Errorf("the change by %s is in force: %v", by, inForce)
		}
		if listed := strings.Contains(said.String(), by); listed != counts {
			t.Errorf("the change by %s is listed as in force: %v", by, listed)
		}
	}
}
