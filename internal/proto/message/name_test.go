package message

import "testing"

func TestANameIsStoredAsTextAndSplitsAgain(t *testing.T) {
	for _, c := range []struct {
		name, text Name
		role       Role
		index      int
	}{
		{SensorName(8123), "sensor 8123", Sensor, 8123},
		{StorageName(0), "storage 0", Storage, 0},
		{Addr{Control, 1}.Name(), "control 1", Control, 1},
		{"cluster", "cluster", "cluster", -1},
		{"sensor x", "sensor x", "sensor x", -1},
	} {
		if role, index := c.name.Split(); c.name != c.text || role != c.role || index != c.index {
			t.Errorf("%q splits into %q and %d, want %+v", c.name, role, index, c)
		}
	}
}

func TestNamesArePublishedAsTheyAre(t *testing.T) {
	if texts := Texts([]Name{StorageName(3)}); len(texts) != 1 || texts[0] != "storage 3" || Texts(nil) == nil {
		t.Errorf("got %q", texts)
	}
}
