package scenario

import (
	"strings"
	"testing"
	"time"
)

func TestABadMixNamesItsCause(t *testing.T) {
	for cause, spoil := range map[string]func(*Mix){
		"rate":          func(m *Mix) { m.Rate = -1 },
		"hot_share":     func(m *Mix) { m.HotShare = 2 },
		"max_width":     func(m *Mix) { m.MaxWidth = 0 },
		"max_window":    func(m *Mix) { m.MaxWindow = time.Second },
		"subregion 200": func(m *Mix) { m.Hot = []int{200} },
		"burst":         func(m *Mix) { m.Bursts = []Burst{{}} },
	} {
		mix := DefaultMix()
		spoil(&mix)
		if err := mix.Validate(200); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("bad %s: %v", cause, err)
		}
	}
}
