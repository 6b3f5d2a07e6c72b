package recovery

import (
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"filippo.io/age"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxKeyText is far more than any file of keys has.
const maxKeyText = 1 << 20

// These match in text that is in capitals, and has no white space.
var (
	privateHalf = regexp.MustCompile(`AGE-SECRET-KEY-1[A-Z0-9]{58}`)
	publicHalf  = regexp.MustCompile(`AGE1[A-Z0-9]{58}`)
)

// Keys are private halves, the oldest first.
type Keys []*age.X25519Identity

// Parse finds the keys in a text. That may have been through an editor, a mail or a password manager,
// so its encoding, case, white space and any other words do not matter. No error quotes the text.
func Parse(from io.Reader) (Keys, error) {
	decoded := transform.NewReader(from, textunicode.BOMOverride(transform.Nop))
	raw, err := io.ReadAll(io.LimitReader(decoded, maxKeyText+1))
	if err != nil {
		return nil, err
	}
	if len(raw) > maxKeyText {
		return nil, errors.New("it is too large to be a recovery key")
	}
	text := strings.ToUpper(strings.Join(strings.FieldsFunc(string(raw), isInvisible), ""))
	var keys Keys
	for _, candidate := range privateHalf.FindAllString(text, -1) {
		if key, err := age.ParseX25519Identity(candidate); err == nil {
			keys = append(keys, key)
		}
	}
	switch {
	case len(keys) > 0:
		return keys, nil
	case strings.Contains(text, "AGE-SECRET-KEY-1"):
		return nil, errors.New("its key is mistyped or cut short: 58 characters follow AGE-SECRET-KEY-1, and the last six check the others")
	case publicHalf.MatchString(text):
		return nil, errors.New("it has only the public half of a key, which opens nothing: the private half begins with AGE-SECRET-KEY-1")
	}
	return nil, errors.New("it has no recovery key, which is a line that begins with AGE-SECRET-KEY-1")
}

func isInvisible(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) }

// ReadFile is Parse for a file.
func ReadFile(path string) (Keys, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	keys, err := Parse(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return keys, nil
}

// ParsePublic returns a public half as age writes it.
func ParsePublic(text string) (string, error) {
	recipient, err := age.ParseX25519Recipient(strings.ToLower(strings.TrimFunc(text, isInvisible)))
	if err != nil { // its message quotes the text, which may be a private half
		return "", errors.New("that is not the public half of a key, which is age1 and 58 more characters")
	}
	return recipient.String(), nil
}

// Publics returns the keys' public halves, which are also their names.
func (keys Keys) Publics() (publics []string) {
	for _, key := range keys {
		publics = append(publics, key.Recipient().String())
	}
	return publics
}

// Only returns the key that has a public half, or none.
func (keys Keys) Only(public string) Keys {
	if i := slices.Index(keys.Publics(), public); i >= 0 {
		return Keys{keys[i]}
	}
	return nil
}

// with adds those of some others that it lacks.
func (keys Keys) with(others Keys) Keys {
	for _, key := range others {
		if keys.Only(key.Recipient().String()) == nil {
			keys = append(keys, key)
		}
	}
	return keys
}

// Text is a file of the keys, which the age command reads too.
func (keys Keys) Text(network string) []byte {
	text := fmt.Appendf(nil, "# Opens the backups of Levee network %s. Keep it secret, and apart from them.\n", network)
	for _, key := range keys {
		text = fmt.Appendf(text, "# public key: %s\n%s\n", key.Recipient(), key)
	}
	return text
}
