package braid

import (
	"testing"
	"time"
)

// What a goroutine defers often needs the lock. If a panic kept it, the process would hang in silence, and never end.
func TestAPanicLetsGoOfTheEndpoint(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*actor){
		"as a frame comes": func(a *actor) { a.receive(0, a.status.Frame()) }, // an actor has no workers
		"as a caller waits": func(a *actor) {
			_ = a.await(a.closed, new(broadcast), func(time.Time) bool { panic("a bug") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			perform(t, 1, 1, func(s *stage) {
				a := s.boot(0, 0)
				defer func() {
					if recover() == nil {
						t.Error("there was no panic")
					}
					a.driver.Do(func(time.Time) {})
				}()
				fail(a)
			})
		})
	}
}
