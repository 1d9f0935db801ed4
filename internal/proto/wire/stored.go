package wire

import "unsafe"

// Format is a version of the bytes that outlast a protocol: those on relays' disks, and those that a stored signature or id was made from.
// They are messages as any other, with the format in place of the protocol. A format has the number of the protocol that it came with.
//
// A type that is stored never loses or changes a field. To add one, put it last, with the tag format:"N", where N is the
// present protocol. It then travels, but no earlier format has it. To store it too, write in format N, and raise runstore.Format.
// What has been signed in one format must be checked in that one for ever.
type Format uint8

const (
	// Format2 has the hosts' state in a view, and all that they hash or sign with their run's secret.
	Format2 Format = 2
	// Format3 has all that relays write now, and the views that warrants are for.
	Format3 Format = 3

	// onWire has every field.
	onWire Format = Protocol
)

// AppendStored appends v as a message in a format.
func AppendStored[T any](b []byte, f Format, v T) []byte {
	return messageOf[T]().append(b, f, unsafe.Pointer(&v))
}

// DecodeStored reads the message that b starts with, in whichever format it is.
func DecodeStored[T any](b []byte) (T, error) {
	r := Reader{rest: b, stored: true}
	v := Read[T](&r)
	return v, r.Err()
}
