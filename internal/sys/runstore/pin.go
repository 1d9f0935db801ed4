package runstore

import "golang.org/x/sys/unix"

// pin brings the first bytes of bbolt's mapping into memory, and locks them there if the process's limit allows.
//
// Go's scheduler cannot see a page fault. One that waited for a hung disk would keep its processor, and stop the next collection, and so
// the whole relay. A system call holds up only its caller.
func (s *Store) pin(size int64) {
	start := s.db.Info().Data
	if _, _, errno := unix.Syscall(unix.SYS_MLOCK, start, uintptr(size), 0); errno != 0 {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, uintptr(size), unix.MADV_POPULATE_READ) // bbolt finds what cannot be read
	}
}
