package recovery

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"
	"golang.org/x/text/encoding/unicode"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newKey(t *testing.T) Keys {
	key, err := age.GenerateX25519Identity()
	must(t, err)
	return Keys{key}
}

func TestAKeyIsReadHoweverItWasSaved(t *testing.T) {
	keys := newKey(t)
	text, key := string(keys.Text("5f0c2a9e")), keys[0].String()
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	must(t, err)
	for name, saved := range map[string]string{
		"as it was written":       text,
		"by Notepad":              "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"),
		"by PowerShell":           wide,
		"in a field of one line":  strings.ReplaceAll(text, "\n", " "),
		"pasted from a page":      "\t \u00a0" + key + "\u200b  \n\n",
		"wrapped by a mail":       key[:40] + "\r\n  " + key[40:],
		"typed from paper":        strings.ToLower(key[:20] + " " + key[20:50] + " " + key[50:]),
		"with notes in Latin-1":   "cl\xe9 du coffre: \"" + key + "\" # Dana has the other",
		"after a word about keys": "# it begins with AGE-SECRET-KEY-1\n" + key + "\nend",
	} {
		if got, err := Parse(strings.NewReader(saved)); err != nil || !slices.Equal(got.Publics(), keys.Publics()) {
			t.Errorf("%s: %v, %v", name, got.Publics(), err)
		}
	}
	if _, err := age.ParseIdentities(strings.NewReader(text)); err != nil {
		t.Errorf("age does not read it: %v", err)
	}
}

func TestATextWithoutAKeyIsRefusedByCauseAndNotQuoted(t *testing.T) {
	keys := newKey(t)
	key := keys[0].String()
	for text, cause := range map[string]string{
		"":                        "no recovery key",
		`{"secret": [1, 2]}`:      "no recovery key",
		key[:60]:                  "cut short",
		key[:30] + "B" + key[31:]: "mistyped",
		keys.Publics()[0]:         "only the public half",
		strings.Repeat(key, 2e4):  "too large",
	} {
		if _, err := Parse(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), key[16:30]) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
	if _, err := ParsePublic(key); err == nil || strings.Contains(strings.ToUpper(err.Error()), key[16:30]) {
		t.Errorf("a private half as a public one gave %v", err)
	}
	if _, err := SparePath("../../id"); err == nil {
		t.Error("any name leads to a spare")
	}
}

func TestOnlyItsKeyOpensASealedFile(t *testing.T) {
	path, keys, other := filepath.Join(t.TempDir(), "sealed"), newKey(t), newKey(t)
	must(t, Seal(path, []byte("the root"), keys.Publics()[0]))
	if got, err := other.with(keys).Open(path); err != nil || string(got) != "the root" {
		t.Errorf("it has %q: %v", got, err)
	}
	if _, err := other.Open(path); err == nil {
		t.Error("another key opens it")
	}
}
