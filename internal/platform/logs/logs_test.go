package logs

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReaderThatStopsHoldsUpNobodyAndIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := io.Pipe()
		q, line := NewQueue(w), strings.Repeat("x", 99)
		fmt.Fprintln(q, "first")
		synctest.Wait()
		for range maxQueued {
			fmt.Fprintln(q, line)
		}
		q.Flush()
		if time.Sleep(stuckAfter); !q.Failing() {
			t.Error("a stuck write is not noticed")
		}
		var got bytes.Buffer
		go func() { _, _ = io.Copy(&got, r) }()
		synctest.Wait()
		if q.Failing() || !strings.HasPrefix(got.String(), "first\n"+line+"\n") || got.Len() > maxQueued+200 || got.Len()%100 != len("first\n") {
			t.Errorf("once the reader is back, failing is %v, and it has %d bytes", q.Failing(), got.Len())
		}
		_ = r.Close()
	})
}

func TestALogThatFailsIsNoticedUntilItIsMended(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "absent")
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(File(filepath.Join(folder, "log")))
		fmt.Fprint(q, "kept")
		if synctest.Wait(); !q.Failing() || os.Mkdir(folder, 0o700) != nil {
			t.Error("it is not noticed")
		}
		time.Sleep(2 * retryEvery)
		if text, err := os.ReadFile(filepath.Join(folder, "log")); q.Failing() || string(text) != "kept" {
			t.Errorf("once it is mended, failing is %v, and the log has %q: %v", q.Failing(), text, err)
		}
	})
}

func TestALogKeepsItsNewestLinesWithinABound(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	crashes, err := File(path).Open()
	if err != nil {
		t.Fatal(err)
	}
	defer crashes.Close()
	for _, letter := range "abcdefghij" {
		fmt.Fprint(File(path), strings.Repeat(string(letter), maxFile/4))
	}
	fmt.Fprint(crashes, "!")
	older, _ := os.ReadFile(path + OlderSuffix)
	newer, _ := os.ReadFile(path)
	if len(older) != maxFile || older[0] != 'e' || len(newer) != maxFile/2+1 || newer[0] != 'i' || newer[maxFile/2] != '!' {
		t.Errorf("the files have %d and %d bytes", len(older), len(newer))
	}
}
