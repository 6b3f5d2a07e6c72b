package deploy

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/revision"
)

// This is the root's side of its own replacement. The new secrets go into one file, and whoever opens the root next
// puts them in their places. That file goes last, so after a crash it is all done again.

const newRootFile = "new-root.json"

// newRoot is all that a replacement changes in the root's directory.
type newRoot struct {
	Operator  Operator
	Authority keys.Authority
	Revisions []revision.Signed
	Owed      owedMachines
}

// trusted returns the states from which a new root is to go on, given the revisions that machines have told.
// If the master key has warranted a root that the directory has missed, the directory's own may have been stolen since.
// Only what the latest has signed is then taken from the machines.
func (r *Root) trusted(told []revision.Signed, master *Master) ([]*revision.State, error) {
	own := r.issuer.book.Signers
	var missed []revision.Successor
	if master != nil {
		key, err := transport.Identity(master.CA).CAKey()
		if err != nil {
			return nil, err
		}
		for _, unchecked := range revision.Peek(told) {
			if next := unchecked.Change.Replacement; next != nil && next.RootNumber >= own.RootNumber && !next.Authority.Equal(own.Authority) && next.WarrantedBy(key) {
				missed = append(missed, next.Successor)
			}
		}
	}
	if missed == nil {
		return []*revision.State{own.StateOf(append(r.State().Signed(), told...))}, nil
	}
	latest := slices.MaxFunc(missed, func(a, b revision.Successor) int { return a.RootNumber - b.RootNumber })
	states := []*revision.State{r.State()}
	for _, next := range missed {
		if next.RootNumber == latest.RootNumber { // two copies of the directory may each have made one
			states = append(states, next.Signers().StateOf(told))
		}
	}
	return states, nil
}

// signersIn returns every key that has signed for the Authority, as far as the directory and some states know.
func (r *Root) signersIn(states []*revision.State) []ed25519.PublicKey {
	all := r.issuer.public.Signers()
	for _, s := range states {
		for _, signer := range s.Signers() {
			if !slices.ContainsFunc(all, func(key ed25519.PublicKey) bool { return key.Equal(signer) }) {
				all = append(all, signer)
			}
		}
	}
	return all
}

// makeNewRoot makes new secrets, has them sign the revisions of some states again, and adds the replacement. It writes nothing.
func (r *Root) makeNewRoot(states []*revision.State, master *Master, action *api.Action) (next newRoot, err error) {
	var seed keys.Secret
	_, _ = rand.Read(seed[:]) // never fails
	next.Authority = r.issuer.authority.Replaced(seed, r.signersIn(states))
	// The tokens follow from the revisions, once the root is opened.
	next.Operator = Operator{First: r.issuer.public.Storage}
	if next.Operator.CA, err = transport.NewCA(); err != nil {
		return next, err
	}
	if r.Spread() {
		next.Operator.Access.CA = next.Operator.CA.Certificate
	}
	signers, errSigners := signersOf(transport.Identity(next.Operator.CA), next.Authority.Key(), next.Authority.Former)
	key, errKey := privateKeyOf(next.Operator.CA)
	var warrantor crypto.Signer
	if master != nil {
		warrantor, err = privateKeyOf(master.CA)
	}
	if err := errors.Join(err, errSigners, errKey); err != nil {
		return next, err
	}
	book := revision.NewBook(signers)
	for _, s := range states {
		again, err := s.SignedAgain(key, next.Authority.Signer(), r.State().Era)
		if err := errors.Join(err, book.Adopt(again...)); err != nil {
			return next, err
		}
	}
	change, err := revision.NewReplacement(book.State(), signers, next.Operator.root(), book.State().Plan(r.Plan).Subregions(), warrantor)
	if err == nil {
		err = book.Revise(key, action, change)
	}
	next.Revisions = book.State().Signed()
	return next, err
}

// commitNewRoot is the step after which the directory has the new root. The caller must then close the old one.
func (r *Root) commitNewRoot(next newRoot) error {
	return errors.Join(files.WriteJSON(r.File(newRootFile), next), files.Sync(r.Path))
}

// spreadNewRoot puts any new secrets in their files. It needs the root's lock, and comes before those are read.
func (r *Root) spreadNewRoot() (found bool, _ error) {
	var next newRoot
	if err := files.ReadJSON(r.File(newRootFile), &next); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, errors.Join(
		files.RewriteChecked(r.File(operatorFile), next.Operator),
		files.RewriteChecked(r.File(authorityFile), next.Authority),
		files.WriteJSON(r.File(publicFile), next.Operator.public(next.Authority)),
		files.WriteJSON(r.File(revisionsFile), next.Revisions),
		next.Owed.write(r.Path),
	)
}

// finishNewRoot follows spreadNewRoot, once the root has been read.
func (r *Root) finishNewRoot() error {
	if !r.Spread() {
		r.issuer.public = r.issuer.public.Under(r.Plan)
		var u Update
		for _, who := range r.On("") {
			k, err := r.keysOf(who, r.issuer)
			if err != nil {
				return err
			}
			u.Keys = append(u.Keys, k)
		}
		if err := r.SaveNewShare(r.issuer.newShare(u)); err != nil {
			return err
		}
	}
	return errors.Join(files.Sync(r.Path), os.Remove(r.File(newRootFile)), files.Sync(r.Path))
}

func (i issuer) newShare(u Update) NewShare {
	return NewShare{Update: u, Signers: i.public.Signers(), Revisions: i.book.State().IDs()}
}

// signLeftOut signs again those of some revisions that the control center made under the signer that has just been replaced.
// Those under an earlier one are from a machine that had been left behind, and may be its thief's.
// The old root's own are never taken, since they may be at odds with the keys that the machines now have.
func (r *Root) signLeftOut(leftOut []revision.Signed) ([]revision.Signed, error) {
	key, err := r.key() // a control process takes no other's revisions from the root's pass
	if err != nil {
		return nil, err
	}
	former := r.issuer.authority.Former
	last := revision.Signers{Authority: former[len(former)-1], RootNumber: r.State().RootNumber - 1}
	return last.StateOf(leftOut).SignedAgain(key, key, r.State().Era)
}
