package deploy

import (
	"crypto/tls"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// authority is the directory of a network that never runs, with two storage nodes on each of m0 to m3.
type authority struct {
	*testing.T
	*HostChange
}

func newAuthority(t *testing.T, dir string) authority {
	action := func(string, string) *api.Action { return new(api.Action) }
	return authority{t, &HostChange{Dir: dir, Wanted: machines(4), Field: ReadField, Action: action, Report: func(string, ...any) {}}}
}

func (a authority) must(err error) {
	a.Helper()
	if err != nil {
		a.Fatal(err)
	}
}

func (a authority) sign(change func(*Root) error) shareWriter {
	a.Helper()
	w, err := a.revise(change)
	a.must(err)
	return w
}

func (a authority) now() shareWriter { return a.sign(func(*Root) error { return nil }) }

// share returns one for a machine, as it would be made now.
func (a authority) share(host string) *Directory {
	path := filepath.Join(a.TempDir(), host)
	a.must(a.now().WriteShare(host, path, ReadField))
	share, err := Open(path)
	a.must(err)
	return share
}

func storage(index int) message.Addr { return message.Addr{Role: message.Storage, Index: index} }

func (a authority) rekey(who message.Addr) {
	a.sign(func(r *Root) error {
		_, err := r.Rekey(nil, who)
		return err
	})
}

func (a authority) move(who message.Addr, to string) {
	a.sign(func(r *Root) error { return a.signMoves(r, []Move{{Who: who, From: r.HostOf(who), To: to}}) })
}

func (a authority) remove(host string) {
	a.sign(func(r *Root) error {
		line := r.changes.line(Host{Name: host}, true)
		line.Removed = true
		return a.signMachines(r, api.VerbRemoveHost, map[string]revision.Machine{host: line})
	})
}

// trusts reports whether a machine that runs from the share would be sent keys.
func (a authority) trusts(share *Directory) bool {
	machine, err := a.now().remote(Host{Name: share.manifest.Share})
	a.must(err)
	here, there := net.Pipe()
	defer here.Close()
	go func() {
		defer there.Close()
		_ = tls.Server(there, &tls.Config{GetConfigForClient: share.ProveMachine}).HandshakeContext(a.Context())
	}()
	return tls.Client(here, machine.tls).HandshakeContext(a.Context()) == nil
}

func TestAThiefIsNeverTakenForItsMachineAgain(t *testing.T) {
	for name, after := range map[string]func(authority){
		"one node is rekeyed":  func(a authority) { a.rekey(storage(3)) },
		"the other is rekeyed": func(a authority) { a.rekey(storage(7)) },
		"a node is rekeyed, and moves": func(a authority) {
			a.rekey(storage(3))
			a.move(storage(3), "m0")
		},
		"its name is listed again": func(a authority) {
			a.move(storage(3), "m0")
			a.move(storage(7), "m1")
			a.remove("m3")
			a.sign(a.signLines)
		},
	} {
		for _, rekeyedBefore := range []bool{false, true} {
			a := newAuthority(t, planned(t, t.TempDir(), 8, machines(4)).Path)
			if rekeyedBefore {
				a.rekey(storage(7))
			}
			stolen := a.share("m3")
			before := a.trusts(stolen)
			if after(a); !before || a.trusts(stolen) || !a.trusts(a.share("m3")) {
				t.Errorf("%s, with a rekey before: %v. Trusted are the share at first: %v, the thief: %v", name, rekeyedBefore, before, a.trusts(stolen))
			}
		}
	}
}

func TestAMachineThatIsGivenOnlyANodesNewKeysStaysTrusted(t *testing.T) {
	a := newAuthority(t, planned(t, t.TempDir(), 8, machines(4)).Path)
	share := a.share("m3")
	a.rekey(storage(3))
	k, err := a.share("m3").ReadKeys(storage(3))
	a.must(err)
	if a.must(files.RewriteChecked(share.FileOf(storage(3), keysFile), k)); !a.trusts(share) {
		t.Fatal("it is not trusted with the keys")
	}
	u, err := a.now().update("m3") // each change begins by sending that
	a.must(err)
	_, err = share.Install(u)
	a.must(err)
	if a.move(storage(3), "m0"); !a.trusts(share) {
		t.Error("it is not trusted once the node has left")
	}
}

func TestAfterARestoreNoThiefOfTheLostNetworkOutranksItsReplacement(t *testing.T) {
	lost := newAuthority(t, planned(t, t.TempDir(), 8, machines(4)).Path)
	saved, control := t.TempDir(), message.Addr{Role: message.Control, Index: 1}
	lost.must(lost.now().SavePlan(saved))
	lost.Wanted = machines(5)
	lost.sign(lost.signLines)
	lost.move(control, "m4")
	lost.rekey(control)
	stolen := lost.share("m4")
	keys, err := stolen.ReadKeys(control)
	lost.must(err)

	plan, err := Open(saved)
	lost.must(err)
	d, err := plan.Restore(t.Context(), t.TempDir(), Restoring{Field: ReadField, Fill: func(int, string) error { return nil }})
	lost.must(err)
	a := newAuthority(t, d.Path)
	a.rekey(control)
	a.Wanted = slices.Clone(lost.Wanted)
	w := a.sign(a.signLines)
	if least := w.issuer.book.State().Generation(control.Process()); least <= keys.Generation || w.issuer.operator.Access.Token == keys.Access.Token || a.trusts(stolen) {
		t.Errorf("the thief's generation %d, token or machine is taken: the least is %d", keys.Generation, least)
	}
}
