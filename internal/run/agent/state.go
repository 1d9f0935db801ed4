package agent

import (
	"fmt"
	"runtime/debug"
	"slices"

	"golang.org/x/sys/unix"
)

// A training state passes through a rank's shared memory a piece at a time, so that needs little whatever the state's size.

// largeState is worth a collection: an agent may make too little garbage to have one for minutes.
const largeState = 64 << 20

// takeState copies a piece of what catchUp has fetched. The state is dropped with its last byte.
func (r *rank) takeState(req request) error {
	dst, _, err := r.resolve(req.Dst)
	if err != nil {
		return err
	}
	if req.Offset < 0 || req.Rest < 0 || req.Offset > len(r.state) || len(r.state)-req.Offset != len(dst)+req.Rest {
		return fmt.Errorf("the state has %d bytes, and not %d before dst, its %d, and %d after", len(r.state), req.Offset, len(dst), req.Rest)
	}
	copy(dst, r.state[req.Offset:])
	if req.Rest == 0 {
		r.state = nil
		if req.Offset+len(dst) >= largeState {
			r.background.Go(debug.FreeOSMemory)
		}
	}
	return nil
}

// shareState takes a piece of the rank's state, and hands the whole to the job after the last. A piece that
// does not follow on, as when this agent has taken over half way, drops the state, which stays wanted.
func (r *rank) shareState(req request) error {
	state := r.sharing
	r.sharing = nil
	src, _, err := r.resolve(req.Src)
	if err != nil {
		return err
	}
	if req.Rest < 0 || uint64(req.Rest) > machineMemory() {
		return fmt.Errorf("this machine cannot hold %d more bytes of state", req.Rest)
	}
	if req.Offset == 0 {
		state = make([]byte, 0, len(src)+req.Rest)
	}
	if len(state) != req.Offset || cap(state)-len(state) != len(src)+req.Rest {
		return nil
	}
	state = append(state, src...)
	if req.Rest > 0 {
		r.sharing = state
		return nil
	}
	parts, err := cutParts(state, req.Lengths, len(r.carried))
	for i, part := range parts {
		r.carried[i].ShareStateAfter(r.job.lib.Commits(), part) // a rank makes one call at a time, and none in a step
	}
	return err
}

// cutParts returns the state of each of a rank's groups. With one, it need give no length.
func cutParts(state []byte, lengths []int, groups int) (parts [][]byte, err error) {
	if lengths == nil {
		lengths = []int{len(state)}
	}
	rest := state
	for _, length := range lengths {
		if length >= 0 && length <= len(rest) {
			parts, rest = append(parts, rest[:length:length]), rest[length:]
		}
	}
	if len(lengths) != groups || len(parts) != groups || len(rest) > 0 {
		return nil, fmt.Errorf("a state of %d bytes for %d groups cannot have the lengths %v", len(state), groups, lengths)
	}
	return parts, nil
}

// joinParts lays those groups' states end to end.
func joinParts(states map[int][]byte, groups []int) []byte {
	if len(groups) == 1 {
		return states[groups[0]]
	}
	var parts [][]byte
	for _, group := range groups {
		parts = append(parts, states[group])
	}
	return slices.Concat(parts...)
}

func machineMemory() uint64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // it fails only for a bad address
	return (uint64(info.Totalram) + uint64(info.Totalswap)) * uint64(info.Unit)
}
