package deploy

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/shard/clock"
)

// rootLockFile makes operators who share a directory take turns.
const rootLockFile = "revisions.lock"

// A backup has a copy of the root's directory in BackupPlanDir, and that copy's checksums in BackupContentsFile.
const BackupPlanDir, BackupContentsFile = "plan", "backup.json"

// ErrInBackup refuses to change a backup, which could then not be restored.
var ErrInBackup = errors.New("is part of a backup, which must stay as it is: use the network's own directory, or 'levee restore'")

// Root is the directory that has the CA's key, open for changes that only that
// key may sign. Each is durable here before it leaves, and can be made again
// after a crash at any point.
type Root struct {
	*Directory
	issuer issuer
	lock   *os.File
	// unsaved is why the revisions on disk are behind.
	unsaved error
	// now dates changes, once CheckTime has been called. checked is set if that succeeded.
	now     func() time.Time
	checked bool
}

// OpenRoot waits until no other command has the root open.
func (d *Directory) OpenRoot() (r *Root, err error) {
	r = &Root{Directory: d}
	if _, err := d.Operator(); err != nil {
		return nil, err
	}
	if d.inBackup() {
		return nil, fmt.Errorf("%s %w", d.Path, ErrInBackup)
	} else if err := RefuseFallback(d.Path); err != nil {
		return nil, err
	}
	r.lock, err = openLock(d.File(rootLockFile))
	if err != nil {
		return nil, err
	}
	replaced := false
	if err = syscall.Flock(int(r.lock.Fd()), syscall.LOCK_EX); err == nil {
		replaced, err = r.spreadNewRoot()
	}
	if err == nil {
		r.issuer, err = d.issuerTelling(func(err error) { r.unsaved = err })
	}
	if err = errors.Join(err, r.unsaved); err == nil {
		err = r.learnFromControls()
	}
	if _, unread := ReadInfo(d.Path); err == nil && unread != nil && d.Spread() {
		info := d.BlankInfo().Under(r.Plan, r.ControlURLs(), r.GatewayURLs()) // no supervisor writes it again
		info.Access = r.issuer.operator.Access
		err = files.WriteJSON(d.File(InfoFile), info)
	}
	if err == nil && replaced {
		err = r.finishNewRoot()
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// WithRoot holds the root open for as long as use takes.
func (d *Directory) WithRoot(use func(*Root) error) error {
	r, err := d.OpenRoot()
	if err != nil {
		return err
	}
	return errors.Join(use(r), r.Close())
}

func (d *Directory) inBackup() bool {
	here, err := os.Stat(d.Path)
	// filepath.Join would drop ".." without following a link.
	plan, planErr := os.Stat(d.Path + "/../" + BackupPlanDir)
	_, contentsErr := os.Stat(d.Path + "/../" + BackupContentsFile)
	return errors.Join(err, planErr, contentsErr) == nil && os.SameFile(here, plan)
}

// Stopped reports whether the network is not running, and will read this directory's revisions when it starts.
func (r *Root) Stopped() bool {
	if last, _ := os.ReadFile(r.File(lockFile)); r.Spread() || len(last) > 0 && !sameFolder(string(last), r.Path) {
		return false // a copy's lock says nothing of the network
	}
	held, err := Lock(r.Path)
	return err == nil && held.Close() == nil
}

// RunsHere reports whether the network's processes read this directory's own revisions, as on one machine, and not in a copy.
func (r *Root) RunsHere() bool {
	last, _ := os.ReadFile(r.File(lockFile))
	return !r.Spread() && len(last) > 0 && exists(string(last)) && sameFolder(string(last), r.Path) // a copy on another machine finds no such path
}

// NoteRunsHere writes the directory's own path in its lock, which the caller holds, so that a copy can tell that it is one.
func (d *Directory) NoteRunsHere() error {
	path, err := filepath.Abs(d.Path)
	if last, _ := os.ReadFile(d.File(lockFile)); err != nil || string(last) == path {
		return err
	}
	return os.WriteFile(d.File(lockFile), []byte(path), 0o600)
}

// sameFolder is also true if the first is gone, as after a move.
func sameFolder(first, second string) bool {
	a, err := os.Stat(first)
	b, _ := os.Stat(second)
	return errors.Is(err, os.ErrNotExist) || err == nil && os.SameFile(a, b)
}

// Close lets the next command in.
func (r *Root) Close() error { return r.lock.Close() }

// learnFromControls reads the revisions of the control processes that keep their
// files here, which is all that there is to ask while the network is stopped.
func (r *Root) learnFromControls() error {
	for i := range r.Count(message.Control) {
		addKept(r.issuer.book, r.File(ProcessDir(message.ControlAddr(i))))
	}
	return r.Learn(nil)
}

// State returns what is in force, as far as this directory knows.
func (r *Root) State() *revision.State { return r.issuer.book.State() }

// Own returns the revisions that the root has signed, for the control center.
func (r *Root) Own() []revision.Signed {
	return slices.DeleteFunc(r.State().Signed(), func(s revision.Signed) bool { return !r.issuer.book.Signers.ByRoot(s) })
}

// Token returns a token that shows the control center that the caller has the root,
// whatever has become of the built-in tokens. It opens only the revisions, until a control process is rekeyed.
func (r *Root) Token() (string, error) {
	id, err := r.issuer.operator.CA.Issue(message.Addr{Role: message.Operator})
	if err != nil {
		return "", err
	}
	return id.Token(r.State().RootEpoch())
}

// Learn takes the revisions that the network knows.
func (r *Root) Learn(revisions []revision.Signed) error {
	err := r.issuer.book.Add(revisions...)
	if errors.Is(err, revision.ErrLaterEra) {
		return fmt.Errorf("%w: that is from a later restore, so use the directory which the restore made", ErrOtherEra)
	}
	if err := errors.Join(err, r.unsaved); err != nil {
		return err
	}
	return errors.Join(r.updatePlacement(), r.updateAccess())
}

// CheckTime has changes dated by the control center's checked clock. If it fails, this machine's clock gives the date in
// the operator log, but that is no earlier than any action which the control center lists. A token's end is then left to
// the control center to date, since what the token did later is withdrawn.
func (r *Root) CheckTime(ctx context.Context) error {
	told, err := checkedTime(ctx, r.Path)
	at := told.Stamp().UTC()
	if err != nil {
		at = max(api.TimeOf(time.Now()), newestAction(ctx, r.Path)).UTC()
	}
	asked := time.Now()
	r.now, r.checked = func() time.Time { return at.Add(time.Since(asked)) }, err == nil
	return err
}

// newestAction returns the latest date in the operator log, which is served under any clock, or 0 if that cannot be read.
// It passes over dates that are still to come by the control center's clock, less its known error.
func newestAction(ctx context.Context, dir string) (newest api.Time) {
	control, err := client.Open(dir)
	if err != nil {
		return 0
	}
	defer control.Close()
	q := api.ActionQuery{Page: &api.Page{Limit: 1}}
	if status, err := control.Status(ctx, 0); err == nil {
		q.Window.To = api.TimeOf(status.Now.UTC().Add(clock.Tolerance - time.Duration(status.Clock.OffsetSeconds*float64(time.Second))))
	}
	if log, err := control.FindActions(ctx, q); err == nil && len(log.Actions) > 0 {
		newest = log.Actions[0].At
	}
	return newest
}

// Revise signs a change with the root's key. It takes effect once it reaches any node.
func (r *Root) Revise(action *api.Action, change revision.Change) error {
	key, err := r.key()
	if err != nil {
		return err
	}
	if action != nil && r.now != nil {
		action.At = api.TimeOf(r.now())
	}
	change.Undated = change.Rotate != nil && !r.checked
	if err := r.noteLockouts(change); err != nil {
		return err
	}
	if err := errors.Join(r.issuer.book.Revise(key, action, change), r.unsaved); err != nil {
		return err
	}
	return errors.Join(r.updatePlacement(), r.updateAccess())
}

func (r *Root) key() (crypto.Signer, error) { return privateKeyOf(r.issuer.operator.CA) }

func privateKeyOf(ca transport.CA) (crypto.Signer, error) {
	pair, err := transport.Identity(ca).KeyPair()
	if err != nil {
		return nil, err
	}
	return pair.PrivateKey.(crypto.Signer), nil
}

// Rotate replaces built-in tokens, and returns what a client needs from now on.
func (r *Root) Rotate(action *api.Action, names ...string) (Access, error) {
	err := r.Revise(action, revision.Change{Rotate: r.rotations(names...)})
	return r.issuer.operator.Access, err
}

func (r *Root) rotations(names ...string) (all []revision.Rotate) {
	for _, name := range names {
		all = append(all, revision.NewRotate(r.State(), r.issuer.root, name))
	}
	return all
}

// CheckRekey reports why a process cannot be rekeyed.
func (r *Root) CheckRekey(who message.Addr) error {
	switch {
	case who.Role != message.Storage && !InCenter(who.Role):
		return fmt.Errorf("cannot rekey a %q: use storage, control or gateway; a sensor is locked out with 'levee sensors revoke'", who.Role)
	case r.Count(who.Role) == 0:
		return errors.New("the network has no gateways, since each control process has one built in")
	case who.Index < 0 || who.Index >= r.Count(who.Role):
		return fmt.Errorf("there is no %s: the network has 0-%d", who, r.Count(who.Role)-1)
	case who.Role == message.Storage && r.State().Rekeys(who.Process()) >= keys.MaxGeneration:
		return fmt.Errorf("%s has been rekeyed %d times, which is the limit", who, keys.MaxGeneration)
	}
	return nil
}

// Rekey refuses a process's keys from now on, and writes its new ones in the folder that it returns.
// A replica that has been removed gets none, and no folder.
func (r *Root) Rekey(action *api.Action, who message.Addr) (folder string, err error) {
	if err := r.CheckRekey(who); err != nil {
		return "", err
	}
	next := r.State().Rekeys(who.Process()) + 1
	change := revision.NewRekey(r.issuer.root, who.Process(), next)
	if InCenter(who.Role) { // its machine had both tokens
		change.Rotate = r.rotations(revision.OperatorToken, revision.ViewerToken)
	}
	if r.Spread() && !r.Removed(r.HostOf(who)) {
		h, _ := r.locate(who)
		line := r.changes.line(h, false)
		line.Generation, line.Rekeyed = r.State().Era.After(line.Generation), who.String()
		change.Place = &revision.Placement{Machines: map[string]revision.Machine{h.Name: line}}
	}
	if err := r.Revise(action, change); err != nil || !r.Has(who) {
		return "", err
	}
	path := filepath.Join(r.HomeOf(who), ProcessDir(who), keysFile)
	r.issuer.public = r.issuer.public.Under(r.Plan)
	k, err := r.keysOf(who, r.issuer)
	if err != nil {
		return "", err
	}
	return filepath.Dir(path), files.RewriteChecked(path, k)
}

// HomeOf returns the directory, here, from which a process is run or copied to its machine.
func (d *Directory) HomeOf(who message.Addr) string {
	if !d.Spread() {
		return d.Path
	}
	return d.SharePath(d.HostOf(who))
}

// updateAccess brings the files that tell clients how to connect in line with the revisions.
func (r *Root) updateAccess() error {
	o, state := &r.issuer.operator, r.State()
	access := o.Access
	for name, token := range map[string]*string{revision.OperatorToken: &access.Token, revision.ViewerToken: &access.ViewerToken} {
		if rotated, found := state.Rotated[name]; found {
			*token = r.issuer.root.Token(name, rotated.Generation)
		}
	}
	if access.Era = int(state.Era); r.Spread() {
		access.Generations = r.generations()
	}
	if access.equal(o.Access) {
		return nil
	}
	// operator.json goes last, so that a crash before it has all this done again.
	err := updateInfo(r.Path, access)
	for _, who := range r.Center() {
		if r.Spread() {
			err = errors.Join(err, r.updateShare(who, access))
		}
	}
	o.Access = access
	if err != nil {
		return err
	}
	return files.RewriteChecked(r.File(operatorFile), o)
}

// generations returns Access.Generations.
func (r *Root) generations() (byPlace []int) {
	for place, who := range r.Center() {
		if generation := r.State().Generation(who.Process()); generation > 0 {
			byPlace = append(append(byPlace, make([]int, place-len(byPlace))...), generation)
		}
	}
	return byPlace
}

// updateShare gives a control process's keys the tokens, if its share is here and it has not been locked out.
func (r *Root) updateShare(who message.Addr, access Access) error {
	var k Keys
	path := filepath.Join(r.HomeOf(who), ProcessDir(who), keysFile)
	if files.ReadChecked(path, &k) != nil || k.Generation < r.State().Generation(who.Process()) || k.Identity.CA != r.issuer.operator.CA.Certificate {
		return nil //nolint:nilerr // a share that is made again has the new tokens
	}
	k.Access, k.Revisions = &access, r.State().Signed()
	return errors.Join(files.RewriteChecked(path, k), updateInfo(r.HomeOf(who), access))
}

// updateInfo puts new tokens in a directory's cluster.json, if it has one.
func updateInfo(dir string, access Access) error {
	return editInfo(dir, func(info *Info) {
		info.Token, info.ViewerToken, info.Generations, info.Era = access.Token, access.ViewerToken, access.Generations, access.Era
		if !strings.Contains(info.CA, access.CA) { // the root has been replaced
			info.CA = access.CA
		}
	})
}

func editInfo(dir string, edit func(*Info)) error {
	info := new(Info)
	if files.ReadJSON(filepath.Join(dir, InfoFile), info) != nil {
		return nil //nolint:nilerr // its supervisor writes a new one
	}
	edit(info)
	// The new text gets a temporary name of its own, since the supervisor may be writing this file too.
	path := filepath.Join(dir, InfoFile)
	if err := errors.Join(files.WriteJSON(path+".tokens", info), files.Sync(path+".tokens")); err != nil {
		return err
	}
	return os.Rename(path+".tokens", path)
}
