package sim

import (
	"reflect"
	"strings"
)

// weigh returns the bytes that a node holds in memory. The heap cannot tell: all nodes share it with their disks, the
// checker and other runs. This follows the node's pointers instead, as far as the simulator. It cannot see into a closure.
func weigh(node any) int {
	w := scales{counted: map[uintptr]int{}, walked: map[walked]bool{}, follows: map[reflect.Type]bool{}}
	w.walk(reflect.ValueOf(&node).Elem())
	return w.bytes
}

type scales struct {
	bytes int
	// counted has the size of each block by its end, which slices of one array share.
	counted map[uintptr]int
	walked  map[walked]bool
	follows map[reflect.Type]bool
}

type walked struct {
	at     uintptr
	length int
	as     reflect.Type
}

// add counts the block that v refers to, and reports whether v is seen for the first time.
func (w *scales) add(v reflect.Value, length, size int) bool {
	end, key := v.Pointer()+uintptr(size), walked{v.Pointer(), length, v.Type()}
	if v.Kind() == reflect.Map {
		end = v.Pointer() + 1
	}
	if w.walked[key] {
		return false
	}
	w.bytes += max(0, size-w.counted[end])
	w.counted[end], w.walked[key] = max(size, w.counted[end]), true
	return true
}

// leadsOn reports whether a value of a type can refer to more of the node's memory.
func (w *scales) leadsOn(t reflect.Type) bool {
	leads, known := w.follows[t]
	if known {
		return leads
	}
	switch t.Kind() {
	case reflect.Pointer, reflect.Interface, reflect.Slice, reflect.Map, reflect.String:
		leads = true
	case reflect.Array:
		leads = w.leadsOn(t.Elem())
	case reflect.Struct:
		for i := range t.NumField() {
			leads = leads || w.leadsOn(t.Field(i).Type)
		}
		for _, outside := range []string{"/run/sim", "/world/radiosim", "/world/attack", "/world/field", "/platform/disk"} {
			leads = leads && !strings.HasSuffix(t.PkgPath(), outside)
		}
	default:
	}
	w.follows[t] = leads
	return leads
}

func (w *scales) walk(v reflect.Value) {
	if !v.IsValid() || !w.leadsOn(v.Type()) {
		return
	}
	switch t := v.Type(); t.Kind() {
	case reflect.Interface:
		w.walk(v.Elem())
	case reflect.String:
		w.add(v, v.Len(), v.Len())
	case reflect.Pointer:
		if !v.IsNil() && w.add(v, 1, int(t.Elem().Size())) {
			w.walk(v.Elem())
		}
	case reflect.Struct:
		for i := range v.NumField() {
			w.walk(v.Field(i))
		}
	case reflect.Map:
		if w.add(v, v.Len(), v.Len()*int(t.Key().Size()+t.Elem().Size())) {
			for key, value := range v.Seq2() {
				w.walk(key)
				w.walk(value)
			}
		}
	default:
		if (t.Kind() == reflect.Array || w.add(v, v.Len(), v.Cap()*int(t.Elem().Size()))) && w.leadsOn(t.Elem()) {
			for i := range v.Len() {
				w.walk(v.Index(i))
			}
		}
	}
}
