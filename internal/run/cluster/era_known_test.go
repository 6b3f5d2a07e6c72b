package cluster

import (
	"log/slog"
	"net"
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/message"
)

// radioTakesCopy reports whether the radio of a backup's network takes a storage node of the copy that a release restored from it.
func radioTakesCopy(t *testing.T, commit string) bool {
	path, radio := t.TempDir(), message.Addr{Role: message.Radio}
	if out, err := exec.Command("tar", "-xjf", "../../../testdata/backups/"+commit+".tar.bz2", "-C", path).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	links := func(dir string, who message.Addr, o transport.Options) *transport.Links {
		d, err := deploy.Open(filepath.Join(path, dir))
		if err != nil {
			t.Fatal(err)
		}
		k, err := d.ReadKeys(who)
		if err != nil {
			t.Fatal(err)
		}
		o.Identity, o.Era, o.Log = k.Identity, (&Process{Directory: d}).eraTowards, slog.New(slog.DiscardHandler)
		l, err := transport.New(o)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(l.Close)
		return l
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	streams := links("backup/plan", radio, transport.Options{Listener: listener, Handler: transport.Handler{Accept: func(message.Addr) bool { return true }}}).ListenForStreams()
	go func() {
		if stream, err := streams.Accept(); err == nil {
			_, _ = stream.Write([]byte{1})
			_ = stream.Close()
		}
	}()
	resolve := func(message.Addr) (string, error) { return listener.Addr().String(), nil }
	stream, err := links("restored", message.StorageAddr(0), transport.Options{Resolve: resolve}).DialStream(t.Context(), radio)
	if err != nil {
		return false
	}
	defer stream.Close()
	n, _ := stream.Read(make([]byte, 1))
	return n == 1
}

// A radio gives a node's place on the air to the last that has called as that node.
func TestKnownIssueARadioTakesANodeOfACopyThat030Restored(t *testing.T) {
	if radioTakesCopy(t, "ae4e430") {
		t.Error("it takes one of a copy that 0.4.0 restored")
	}
	known.IssueIf(t, radioTakesCopy(t, "2a44dd6"), "the copy's node passes for the real one")
}
