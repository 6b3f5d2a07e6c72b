package deploy

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"example.com/levee/internal/proto/message"
)

// Names in a cluster's directory.
const (
	InfoFile      = "cluster.json"
	ManifestFile  = "network.json"
	ScenarioFile  = "scenario.yaml"
	publicFile    = "public.json"
	authorityFile = "authority.json"
	operatorFile  = "operator.json"
	machineFile   = "machine.json"
	// WebhookFile has the webhook that `levee up` was last given. It is part of the plan, so backups have it.
	WebhookFile = "webhook.json"
	// RecoveryFile names the key to which backups are sealed. RecoveryKeyFile has its private half, and is in no backup.
	RecoveryFile    = "recovery.json"
	RecoveryKeyFile = "recovery.key"
	// oldSalvageFiles are what 0.4.0 had of a lost network, until they are imported.
	oldSalvageFiles = "storage-*.salvage"
	lockFile        = "lock"
	truthDir        = "truth"
	sharesDir       = "hosts"
)

// Names in a process's directory.
const (
	keysFile    = "keys.json"
	AddressFile = "address"
	LogFile     = "log"
	StoreDir    = "data"
	SnapshotDir = "snapshot"
	outgoingDir = "outgoing"
	// FlashFile is all that a sensors process has in its StoreDir.
	FlashFile = "flash"
)

// ProcessDir returns a process's folder, relative to the cluster's directory.
func ProcessDir(who message.Addr) string {
	return filepath.Join(string(who.Role), strconv.Itoa(who.Index))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, os.ErrNotExist)
}

// heldLock is a file with a lock on it.
type heldLock struct{ file *os.File }

// Close unlocks first, since a child that is being started has a copy of the file until it runs its program.
func (l heldLock) Close() error {
	return errors.Join(syscall.Flock(int(l.file.Fd()), syscall.LOCK_UN), l.file.Close())
}

// Lock takes the directory for this process, until the result is closed or
// the process dies.
func Lock(dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := openLock(filepath.Join(dir, lockFile))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = fmt.Errorf("another levee is already running in %s: stop it, or use another --dir", dir)
		}
		return nil, errors.Join(err, file.Close())
	}
	return heldLock{file}, nil
}

// VerifyingKeyFile returns the best file in dir for checking a proof: the
// Authority's secret if this machine has it, or else the public keys.
func VerifyingKeyFile(dir string) string {
	if _, err := os.Stat(filepath.Join(dir, authorityFile)); err == nil {
		return filepath.Join(dir, authorityFile)
	}
	return filepath.Join(dir, publicFile)
}
