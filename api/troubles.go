package api

import (
	"encoding/json"
	"slices"
)

// Troubles is a set of things outside a process that are failing it. It runs on regardless. In JSON it is a list of their names.
type Troubles uint32

// The troubles. Processes exchange their values, so a new one goes at the end.
const (
	TroubleLog Troubles = 1 << iota
	TroubleOutput
	TroubleNames
	TroubleBuffers
	TroubleCertificate
	TroubleWebhook
	TroubleKept
)

type troubleText struct{ name, advice string }

var troubleWords = []troubleText{
	{"log", "the log cannot be written: check its file and disk"},
	{"output", "nothing takes the output of 'levee up', so its notices are lost"},
	{"names", "a name lookup has failed or been slow in the last 10 minutes: check the name servers"},
	{"buffers", "the system caps UDP buffers, so bursts are lost and sent again: set net.core.rmem_max to 1048576 or more, and restart"},
	{"certificate", "a certificate needs renewing: see 'levee alarms'"},
	{"webhook", "the last attempt to reach the webhook failed"},
	{"kept", "kept answers are still being fetched: wipe no other control disk until that is over"},
}

// If returns t if it stands, and otherwise none.
func (t Troubles) If(stands bool) Troubles {
	if stands {
		return t
	}
	return 0
}

// Each yields the troubles one at a time.
func (t Troubles) Each(yield func(Troubles) bool) {
	for i := range troubleWords {
		if one := Troubles(1) << i; t&one != 0 && !yield(one) {
			return
		}
	}
}

// Name is that of the first of the troubles.
func (t Troubles) Name() string { return t.first().name }

// Advice says what is wrong, for the first of the troubles.
func (t Troubles) Advice() string { return t.first().advice }

func (t Troubles) first() troubleText {
	for i, words := range troubleWords {
		if t&(1<<i) != 0 {
			return words
		}
	}
	return troubleText{}
}

// MarshalJSON implements json.Marshaler.
func (t Troubles) MarshalJSON() ([]byte, error) {
	names := []string{}
	for one := range t.Each {
		names = append(names, one.Name())
	}
	return json.Marshal(names)
}

// UnmarshalJSON passes over names that it does not know.
func (t *Troubles) UnmarshalJSON(text []byte) error {
	var names []string
	err := json.Unmarshal(text, &names)
	*t = 0
	for i, words := range troubleWords {
		*t |= Troubles(1 << i).If(slices.Contains(names, words.name))
	}
	return err
}
