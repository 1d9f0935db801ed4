package wire

import (
	"fmt"
	"math"
	"reflect"
	"strconv"
	"sync"
	"time"
	"unsafe"
)

// A message's layout is its Go type, so nothing has to be written twice, once for each way.
// Only frames, packets and shards are laid out by hand: they go with every chunk, and must not allocate.
//
//	bool, uint8       a byte
//	other integers    a number: seven bits to a byte, lowest first
//	float64           an amount
//	time.Duration     a duration
//	string            a text
//	array             its items
//	slice             its length as a number, and then its items
//	struct            its fields, exported or not
//
// A field's tag may say otherwise:
//
//	wire:"-"          it does not travel
//	wire:"amount"     a uint64 is rounded to an amount
//	wire:"share"      a float64 is read as 1 at most
//	wire:"exact"      a duration keeps its nanoseconds, or a string its bytes
//	wire:"message"    it is a message of its own, so that both it and what holds it can grow
//	most:"32"         a slice has no more items; it is refused before any is read
//	format:"3"        earlier formats lack it: see Format

// Limited is a type of which only some values may be read. A message that holds another is malformed.
type Limited interface{ Valid() bool }

// Custom is a type that lays itself out.
type Custom interface {
	Append(b []byte) []byte
	Read(r *Reader)
}

// Append appends v as a message.
func Append[T any](b []byte, v T) []byte {
	return messageOf[T]().append(b, onWire, unsafe.Pointer(&v))
}

// Read reads a message. The result does not refer to the reader's bytes.
func Read[T any](r *Reader) (v T) {
	messageOf[T]().read(r, unsafe.Pointer(&v))
	return v
}

// Decode reads the message that b starts with.
func Decode[T any](b []byte) (T, error) {
	r := NewReader(b)
	v := Read[T](&r)
	return v, r.Err()
}

// layout writes and reads the values of one type, given their address. Reflection is used
// only to make one: on every field of every table it would cost several times as much.
type layout struct {
	append func(b []byte, f Format, at unsafe.Pointer) []byte
	read   func(r *Reader, at unsafe.Pointer)
}

var messages sync.Map // of layouts, by type

func messageOf[T any]() layout {
	t := reflect.TypeFor[T]()
	l, known := messages.Load(t)
	if !known {
		l, _ = messages.LoadOrStore(t, layoutOf(t, "message"))
	}
	return l.(layout)
}

func layoutOf(t reflect.Type, tag string) layout {
	if tag == "message" {
		return enclosed(layoutOf(t, ""))
	}
	l := unlimited(t, tag)
	if !reflect.PointerTo(t).Implements(reflect.TypeFor[Limited]()) {
		return l
	}
	return layout{l.append, func(r *Reader, at unsafe.Pointer) {
		l.read(r, at)
		r.Require(!r.bad && reflect.NewAt(t, at).Interface().(Limited).Valid())
	}}
}

func unlimited(t reflect.Type, tag string) layout {
	switch kind := t.Kind(); {
	case reflect.PointerTo(t).Implements(reflect.TypeFor[Custom]()):
		return custom(t)
	case kind == reflect.Struct:
		return fields(t)
	case kind == reflect.Array:
		return array(t, layoutOf(t.Elem(), tag))
	case kind == reflect.Slice:
		return slice(t, layoutOf(t.Elem(), tag))
	case t == reflect.TypeFor[time.Duration]() && tag != "exact":
		return scalar(AppendDuration, (*Reader).Duration)
	}
	l, ok := scalars[form{t.Kind(), tag}]
	if !ok {
		panic(fmt.Sprintf("wire: a %v with the tag %q has no layout", t, tag))
	}
	return l
}

type form struct {
	kind reflect.Kind
	tag  string
}

var scalars = map[form]layout{
	{reflect.Bool, ""}:         scalar(AppendBool, (*Reader).Bool),
	{reflect.Uint8, ""}:        scalar(func(b []byte, v uint8) []byte { return append(b, v) }, (*Reader).U8),
	{reflect.Uint16, ""}:       number[uint16](math.MaxUint16),
	{reflect.Uint32, ""}:       number[uint32](math.MaxUint32),
	{reflect.Uint64, ""}:       number[uint64](math.MaxUint64),
	{reflect.Int, ""}:          number[int](math.MaxInt), // never negative
	{reflect.Int64, ""}:        number[int64](math.MaxUint64),
	{reflect.Int64, "exact"}:   number[int64](math.MaxUint64),
	{reflect.Uint64, "amount"}: scalar(AppendAmount, func(r *Reader) uint64 { return uint64(r.Amount()) }),
	{reflect.Float64, ""}:      scalar(AppendAmount, (*Reader).Amount),
	{reflect.Float64, "share"}: scalar(AppendAmount, func(r *Reader) float64 { return min(r.Amount(), 1) }),
	{reflect.String, ""}:       scalar(AppendText, (*Reader).Text),
	{reflect.String, "exact"}:  scalar(AppendText, func(r *Reader) string { return string(r.Bytes(int(r.U8()))) }),
}

func scalar[T any](write func([]byte, T) []byte, read func(*Reader) T) layout {
	return layout{
		func(b []byte, _ Format, at unsafe.Pointer) []byte { return write(b, *(*T)(at)) },
		func(r *Reader, at unsafe.Pointer) { *(*T)(at) = read(r) },
	}
}

func number[T uint16 | uint32 | uint64 | int | int64](limit uint64) layout {
	return scalar(func(b []byte, v T) []byte { return AppendNumbers(b, uint64(v)) }, func(r *Reader) T { return T(r.Number(limit)) })
}

func custom(t reflect.Type) layout {
	value := func(at unsafe.Pointer) Custom { return reflect.NewAt(t, at).Interface().(Custom) }
	return layout{
		func(b []byte, _ Format, at unsafe.Pointer) []byte { return value(at).Append(b) },
		func(r *Reader, at unsafe.Pointer) { value(at).Read(r) },
	}
}

func enclosed(l layout) layout {
	return layout{func(b []byte, f Format, at unsafe.Pointer) []byte {
		b, draft := begin(b, f)
		return draft.End(l.append(b, f, at))
	}, func(r *Reader, at unsafe.Pointer) {
		outside := r.Enter()
		l.read(r, at)
		r.Leave(outside)
	}}
}

// part is a field of a struct, or an item of an array.
type part struct {
	layout
	offset uintptr
	since  Format
}

func fields(t reflect.Type) layout {
	var parts []part
	for f := range t.Fields() {
		since, _ := strconv.Atoi(f.Tag.Get("format"))
		if tag := f.Tag.Get("wire"); tag != "-" {
			parts = append(parts, part{bounded(layoutOf(f.Type, tag), f.Tag.Get("most")), f.Offset, Format(since)})
		}
	}
	return joined(parts)
}

func bounded(list layout, tag string) layout {
	most, err := strconv.ParseUint(tag, 10, 64)
	if err != nil {
		return list
	}
	return layout{list.append, func(r *Reader, at unsafe.Pointer) {
		ahead := *r
		r.Require(ahead.Number(math.MaxUint64) <= most)
		if !r.bad {
			list.read(r, at)
		}
	}}
}

func array(t reflect.Type, item layout) layout {
	if n := t.Len(); t.Elem() == reflect.TypeFor[byte]() { // a run's id is in every message of a step
		return layout{func(b []byte, _ Format, at unsafe.Pointer) []byte {
			return append(b, unsafe.Slice((*byte)(at), n)...)
		},
			func(r *Reader, at unsafe.Pointer) { copy(unsafe.Slice((*byte)(at), n), r.Bytes(n)) }}
	}
	var parts []part
	for i := range uintptr(t.Len()) {
		parts = append(parts, part{item, i * t.Elem().Size(), 0})
	}
	return joined(parts)
}

func joined(parts []part) layout {
	return layout{func(b []byte, f Format, at unsafe.Pointer) []byte {
		for _, part := range parts {
			if f >= part.since {
				b = part.append(b, f, unsafe.Add(at, part.offset))
			}
		}
		return b
	}, func(r *Reader, at unsafe.Pointer) {
		for _, part := range parts {
			if r.format >= part.since {
				part.read(r, unsafe.Add(at, part.offset))
			}
		}
	}}
}

// slice reads no length that the message is too short for, so a false one costs little memory.
// A slice of items that grow as they are read also needs the tag "most".
func slice(t reflect.Type, item layout) layout {
	size, shortest := int(t.Elem().Size()), len(item.append(nil, Format2, reflect.New(t.Elem()).UnsafePointer()))
	return layout{func(b []byte, f Format, at unsafe.Pointer) []byte {
		list := reflect.NewAt(t, at).Elem()
		b = AppendNumbers(b, uint64(list.Len()))
		for i := range list.Len() {
			b = item.append(b, f, unsafe.Add(list.UnsafePointer(), i*size))
		}
		return b
	}, func(r *Reader, at unsafe.Pointer) {
		list, length := reflect.NewAt(t, at).Elem(), int(r.Number(uint64(r.Len()/max(shortest, 1))))
		list.Grow(length)
		list.SetLen(length)
		for i := range length {
			item.read(r, unsafe.Add(list.UnsafePointer(), i*size))
		}
	}}
}
