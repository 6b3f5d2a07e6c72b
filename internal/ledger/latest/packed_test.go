package latest

import (
	"reflect"
	"testing"

	"example.com/levee/api"
)

// number gives each exported field a value of its own, so one that is added and not packed shows.
func number(v reflect.Value, next *int64) {
	switch *next++; v.Kind() {
	case reflect.Struct:
		for _, field := range v.Fields() {
			if field.CanSet() {
				number(field, next)
			}
		}
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		number(v.Elem(), next)
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		number(v.Index(0), next)
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString(string(api.Falling))
	case reflect.Float64:
		v.SetFloat(-float64(*next) / 7)
	case reflect.Uint8:
		v.SetUint(uint64(*next))
	default:
		v.SetInt(-*next)
	}
}

func TestPlacesComeBackWholeOrNotAtAll(t *testing.T) {
	var all, got places
	number(reflect.ValueOf(&all).Elem(), new(int64))
	packed, _ := all.MarshalBinary()
	if err := got.UnmarshalBinary(packed); err != nil || !reflect.DeepEqual(got, all) {
		t.Errorf("got %+v (%v), not %+v", got, err, all)
	}
	for end := range packed {
		if err := new(places).UnmarshalBinary(packed[:end]); err == nil {
			t.Errorf("%d bytes of %d pass for whole", end, len(packed))
		}
	}
}
