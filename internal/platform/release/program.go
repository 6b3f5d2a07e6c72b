package release

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
)

// Program tells one binary from another. One release reads what another writes, so fields may only be added.
type Program struct{ Version, Platform, SHA256 string }

// Running describes this program, whose file is at path.
func Running(path string) (Program, error) {
	sum, err := Sum(path)
	return Program{Version(), runtime.GOOS + "/" + runtime.GOARCH, sum}, err
}

// Sum returns a file's SHA-256.
func Sum(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	sum := sha256.New()
	_, err = io.Copy(sum, file)
	return hex.EncodeToString(sum.Sum(nil)), errors.Join(err, file.Close())
}

// Is reports whether two programs are the same file, or the same version for different platforms.
func (p Program) Is(other Program) bool {
	return p == other || p.Platform != other.Platform && p.Version == other.Version
}

func (p Program) String() string { return fmt.Sprintf("%s (SHA-256 %.8s)", p.Version, p.SHA256) }
