// Package release names the program's release.
package release

import (
	"runtime/debug"
	"strings"
)

// Name is that of the newest section of the changelog. Only processes with the same one are linked.
// Only tests change it, to be another release.
var Name = "0.7.0"

// Version is the release, followed by the commit if Go recorded one: "0.6.0+0123456789ab".
// A build from an archive, or with -buildvcs=false, has no commit.
func Version() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return Name
	}
	return versionOf(info.Main.Version)
}

// versionOf takes the commit from a module's pseudo-version, v0.0.0-TIME-COMMIT[+dirty].
func versionOf(module string) string {
	dash := strings.LastIndexByte(module, '-')
	if dash < 0 {
		return Name
	}
	return Name + "+" + strings.ReplaceAll(module[dash+1:], "+", ".")
}
