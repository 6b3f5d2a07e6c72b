package files

import "os"

// Cede gives a file that root has made to the owner of the first of some others that is not root's. So a
// command that is given with sudo leaves nothing that a service's own user cannot read.
func Cede(path string, like ...string) {
	if os.Geteuid() != 0 {
		return
	}
	for _, other := range like {
		if user, group := Owner(other); user != 0 {
			_ = os.Lchown(path, user, group) // some file systems have no owners
			return
		}
	}
}
