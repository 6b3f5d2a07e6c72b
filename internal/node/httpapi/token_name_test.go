package httpapi

import (
	"strings"
	"testing"
)

func TestATokenNameHasUpTo64Characters(t *testing.T) {
	for name, valid := range map[string]bool{
		"d": true, "Dana K.@night-2": true, strings.Repeat("é", 64): true,
		"": false, " dana": false, "dana\n": false, "a/b": false, strings.Repeat("a", 65): false,
	} {
		if err := checkTokenName(name); (err == nil) != valid {
			t.Errorf("%q: %v", name, err)
		}
	}
}
