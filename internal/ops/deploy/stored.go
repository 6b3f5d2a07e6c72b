package deploy

import (
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/platform/logs"
	"example.com/levee/internal/proto/message"
)

// Kind says what a backup, an upgrade's copy, a restore and a move do with a file or folder of a network.
type Kind int

// The kinds.
const (
	// Stray is not the network's. Nothing copies it.
	Stray Kind = iota
	// Defining is the plan, the keys and the orders. Backups and an upgrade's copies have it, and a restore puts it back.
	// A process that moves is given its own anew. A backup seals all but the publicFiles.
	Defining
	// Data is a store or the sensors' flash. An upgrade's copy and a move take it. A backup and a restore take a
	// control store for each shard, which has all that storage has.
	Data
	// Passing belongs to one run, one command or one disk, or can be made again. Nothing copies it.
	Passing
)

// stored has all that a network keeps: at the top of its directory, and in each process's folder. The names are
// patterns. A checksum goes with its file. Whatever is written to a directory must be listed here, or no backup has it.
var stored = struct{ top, process map[string]Kind }{
	top: map[string]Kind{
		ManifestFile: Defining, ScenarioFile: Defining, revisionsFile: Defining, InfoFile: Defining,
		publicFile: Defining, authorityFile: Defining, operatorFile: Defining, machineFile: Defining,
		WebhookFile: Defining, "webhook-order.json": Defining, uncheckedFile: Defining, disturbedFile: Defining,
		RecoveryFile: Defining, owedMachinesFile: Defining,

		lockFile: Passing, rootLockFile: Passing, fillingFile: Passing, restoringDir: Passing, sharesDir: Passing,
		FallbackDir + "*": Passing, fallbackMarkFile: Passing, truthDir: Passing, "load": Passing,
		RecoveryKeyFile: Passing, "waking-*.lock": Passing, PinFile: Passing, newRootFile: Passing, newShareFile: Passing, takenFile: Passing,

		// What 0.4.0 had of a lost network, until it is imported.
		oldSalvageFiles: Defining, "lost-network": Passing,
	},
	process: map[string]Kind{
		keysFile: Defining, revisionsFile: Defining, "field-faults.json": Defining,

		StoreDir: Data,

		AddressFile: Passing, LogFile: Passing, LogFile + logs.OlderSuffix: Passing, "halted": Passing, "last-origin": Passing,
		StoreDir + ".*": Passing, SnapshotDir + "*": Passing, outgoingDir: Passing, "transit": Passing,

		// Marks of 0.4.0.
		"first-era": Passing, "unrevised": Passing, "before-era-*": Passing,
	},
}

// KindOf takes a path in a network's directory, down to the entries of a process's folder.
func KindOf(name string) Kind {
	if filepath.Ext(name) == ".new" { // it is being written
		return Passing
	}
	parts, names := strings.Split(strings.TrimSuffix(name, files.ChecksumSuffix), "/"), stored.top
	if slices.Contains(Roles, message.Role(parts[0])) {
		if len(parts) > 1 && !isIndex(parts[1]) {
			return Stray
		}
		if len(parts) <= 2 {
			return Defining
		}
		parts, names = parts[2:], stored.process
	}
	for pattern, kind := range names {
		if matches, _ := filepath.Match(pattern, filepath.Join(parts...)); matches { // the patterns are valid
			return kind
		}
	}
	return Stray
}

func isIndex(name string) bool {
	_, err := strconv.ParseUint(name, 10, 31)
	return err == nil
}

// defines reports whether a path is Defining here. On one machine, cluster.json belongs to one run.
func (d *Directory) defines(name string) bool {
	return KindOf(name) == Defining && (name != InfoFile || d.Spread())
}
