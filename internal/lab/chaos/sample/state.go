package sample

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"io"
)

// stateSize makes a state a few chunks long.
const stateSize = 130 << 10

// After returns the hash of a history of commits, with one more added.
func After(history, step uint64, members []string) uint64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, history, step, members)
	return hash.Sum64()
}

// State returns a group's training state, which is a function of all the commits applied to it.
func State(history uint64, group int) []byte {
	state := make([]byte, stateSize)
	_, _ = io.ReadFull(Bytes(history+uint64(group)), state) // it has no end
	binary.BigEndian.PutUint64(state, history)
	return state
}

// HistoryOf returns the history that a state was made from, or 0 if it is not a state.
func HistoryOf(state []byte) uint64 {
	if len(state) != stateSize {
		return 0
	}
	return binary.BigEndian.Uint64(state)
}
