package commit

// Failure says why a member has stopped.
type Failure uint8

const (
	Healthy Failure = iota
	Lost
	miscoded
	misconfigured
	Mixed
	Replaced // unlike the others, it stops only the one member
	Second
)

// Valid implements wire.Limited.
func (f Failure) Valid() bool { return f <= Second }

// OfSettings reports whether it is that hosts were given different ones.
func (f Failure) OfSettings() bool { return f == miscoded || f == misconfigured || f == Mixed }

// Difference returns how two settings differ, which have the codec in their last byte.
func Difference(a, b uint64) Failure {
	if uint8(a) != uint8(b) {
		return miscoded
	}
	return misconfigured
}

func (f Failure) Err() error {
	return [...]error{Lost: ErrLost, miscoded: ErrCodec, misconfigured: ErrSettings, Mixed: ErrKind, Replaced: ErrReplaced, Second: ErrSecond}[f]
}
