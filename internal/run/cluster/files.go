package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"example.com/levee/internal/proto/message"
)

// Names in a cluster's directory.
const (
	infoFile      = "cluster.json"
	manifestFile  = "network.json"
	scenarioFile  = "scenario.yaml"
	publicFile    = "public.json"
	authorityFile = "authority.json"
	operatorFile  = "operator.json"
	machineFile   = "machine.json"
	lockFile      = "lock"
	truthDir      = "truth"
	sharesDir     = "hosts"
)

// Names in a process's directory.
const (
	keysFile    = "keys.json"
	addressFile = "address"
	logFile     = "log"
	dataDir     = "data"
	snapshotDir = "snapshot"
)

// processDir is relative to the cluster's directory.
func processDir(who message.Addr) string {
	return filepath.Join(string(who.Role), strconv.Itoa(who.Index))
}

func readJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return decodeJSON(path, data, v)
}

func decodeJSON(path string, data []byte, v any) error {
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}

func writeJSON(path string, v any) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return writeFile(path, append(data, '\n'))
}

// writeFile replaces a file in one step, readable by its owner only.
func writeFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// writeDurably is writeFile for a file that a power cut must leave whole or absent.
func writeDurably(path string, data []byte) error {
	if err := errors.Join(os.WriteFile(path+".new", data, 0o600), syncFile(path+".new")); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func syncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// lock takes the directory for this process, until the result is closed or
// the process dies.
func lock(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = fmt.Errorf("another levee is already running in %s: stop it, or use another --dir", dir)
		}
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// VerifyingKeyFile returns the best file in dir for checking a proof: the
// Authority's secret if this machine has it, or else the public keys.
func VerifyingKeyFile(dir string) string {
	if _, err := os.Stat(filepath.Join(dir, authorityFile)); err == nil {
		return filepath.Join(dir, authorityFile)
	}
	return filepath.Join(dir, publicFile)
}
