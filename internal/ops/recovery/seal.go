package recovery

import (
	"bytes"
	"fmt"
	"io"
	"os"

	"filippo.io/age"

	"example.com/levee/internal/platform/files"
)

// Seal writes a file that only a key's private half opens, and reads it back.
// It can do that with the public half alone, since it has seen the file's own key.
func Seal(path string, secret []byte, public string) error {
	recipient, err := age.ParseX25519Recipient(public)
	if err != nil {
		return err
	}
	watcher := &fileKeyWatcher{Recipient: recipient}
	sealing, err := age.EncryptReader(bytes.NewReader(secret), watcher)
	if err != nil {
		return err
	}
	sealed, err := io.ReadAll(sealing)
	if err != nil {
		return err
	}
	if err := files.Write(path, sealed); err != nil {
		return err
	}
	found, err := open(path, age.NewInjectedFileKeyIdentity(watcher.fileKey))
	if err == nil && !bytes.Equal(found, secret) {
		return fmt.Errorf("%s is not as it was written", path)
	}
	return err
}

// fileKeyWatcher notes the key with which age encrypts one file.
type fileKeyWatcher struct {
	age.Recipient
	fileKey []byte
}

func (w *fileKeyWatcher) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	w.fileKey = bytes.Clone(fileKey)
	return w.Recipient.Wrap(fileKey)
}

// Open returns what Seal has written for one of the keys.
func (keys Keys) Open(path string) ([]byte, error) {
	var identities []age.Identity
	for _, key := range keys {
		identities = append(identities, key)
	}
	return open(path, identities...)
}

func open(path string, identities ...age.Identity) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	opening, err := age.Decrypt(file, identities...)
	if err != nil {
		return nil, fmt.Errorf("%s does not open: %w", path, err)
	}
	return io.ReadAll(opening)
}
