package client

import (
	"os"
	"strings"
)

// trying reports whether LEVEE_TRY names a design, for the comparison in journal/connection-storms.md.
func trying(design string) bool { return strings.Contains(os.Getenv("LEVEE_TRY"), design) }
