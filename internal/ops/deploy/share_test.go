package deploy

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/world/scenario"
)

const webhookURL = "https://alarms.invalid/hook/a-secret"

func planned(t *testing.T, dir string, subregions int, hosts []Host) *Directory {
	t.Helper()
	sc := scenario.Default()
	if err := sc.Resize(subregions); err != nil {
		t.Fatal(err)
	}
	sc.Layout.Sensors, sc.Deployment.Webhook = 2, webhookURL
	d, err := CreateFrom(dir, sc, Options{Hosts: hosts})
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestAShareKnowsWhomItCallsAndNoSecretThatItDoesNotUse(t *testing.T) {
	d := planned(t, t.TempDir(), 60, machines(60))
	if err := d.WriteShares(t.Context(), ReadField); err != nil {
		t.Fatal(err)
	}
	w, err := d.newShareWriter(ReadField)
	if err != nil {
		t.Fatal(err)
	}
	for host, processes := range d.ByHost() {
		share, err := Open(d.SharePath(host))
		if err != nil {
			t.Fatal(err)
		}
		if got := share.On(host); len(got) != len(processes) {
			t.Fatalf("%s runs %v, but its share says %v", host, processes, got)
		}
		controls := false
		for _, who := range processes {
			controls = controls || who.Role == message.Control
			for _, other := range append(w.calledBy(who), who, message.Addr{Role: message.Control, Index: 1}) {
				if share.Address(other) != d.Address(other) {
					t.Fatalf("%s looks for %s at %s, not %s", who, other, share.Address(other), d.Address(other))
				}
			}
		}
		text, err := os.ReadFile(share.File(ScenarioFile))
		if err != nil || strings.Contains(string(text), webhookURL) != controls {
			t.Errorf("only a control machine may know the webhook, unlike %s (%v)", host, err)
		}
		if !controls && len(share.Hosts()) > 16 {
			t.Errorf("the share of %s lists %d machines", host, len(share.Hosts()))
		}
	}
}

func TestAnInterruptedInitCanBeGivenAgain(t *testing.T) {
	dir := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := planned(t, dir, 6, machines(3)).WriteShares(ctx, ReadField); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	if err := planned(t, dir, 6, machines(3)).WriteShares(t.Context(), ReadField); err != nil {
		t.Fatal(err)
	}
}

func TestAnyWrongBitInThePlanOrAKeyIsRefused(t *testing.T) {
	d := planned(t, t.TempDir(), 2, nil)
	who := message.Addr{Role: message.Storage}
	for path, read := range map[string]func() error{
		d.File(ManifestFile):    func() error { _, err := Open(d.Path); return err },
		d.File(authorityFile):   func() error { _, err := d.Authority(); return err },
		d.File(operatorFile):    func() error { _, err := d.Operator(); return err },
		d.FileOf(who, keysFile): func() error { _, err := d.ReadKeys(who); return err },
	} {
		whole, err := os.ReadFile(path)
		if err = errors.Join(err, read()); err != nil {
			t.Fatal(err)
		}
		for at := 0; at < len(whole); at += 11 {
			whole[at] ^= 1
			if err := errors.Join(files.Write(path, whole), read()); err == nil || !strings.Contains(err.Error(), path+" does not match") {
				t.Fatalf("with byte %d of %s wrong: %v", at, path, err)
			}
			whole[at] ^= 1
		}
		if err := errors.Join(files.Write(path, whole), os.Remove(path+files.ChecksumSuffix), read()); err != nil {
			t.Fatalf("with no checksum, as in format 1: %v", err)
		}
	}
}

func TestAnotherProcesssKeysAreRefused(t *testing.T) {
	d := planned(t, t.TempDir(), 2, nil)
	folder := func(n string) string { return filepath.Join(d.Path, "storage", n) }
	if err := errors.Join(os.RemoveAll(folder("0")), os.Rename(folder("1"), folder("0"))); err != nil {
		t.Fatal(err)
	}
	if _, err := d.ReadKeys(message.Addr{Role: message.Storage}); err == nil || !strings.Contains(err.Error(), "the keys of storage 1") {
		t.Fatalf("got %v", err)
	}
	if _, err := d.ReadKeys(message.Addr{Role: message.Storage, Index: 1}); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("got %v", err)
	}
}
