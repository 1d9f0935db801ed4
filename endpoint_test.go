package braid_test

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/stage"
)

// What a goroutine defers often needs the lock. If a panic kept it, the process would hang in silence, and never end.
func TestAPanicLetsGoOfTheEndpoint(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*stage.Actor){
		"as a frame comes": func(a *stage.Actor) { a.Receive(0, a.Status.Frame()) }, // an actor has no workers
		"as a caller waits": func(a *stage.Actor) {
			_ = a.Await(func(time.Time) bool { panic("a bug") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			stage.Perform(t, 1, 1, func(s *stage.Stage) {
				a := s.Boot(0, 0)
				defer func() {
					if recover() == nil {
						t.Error("there was no panic")
					}
					a.Driver.Do(func(time.Time) {})
				}()
				fail(a)
			})
		})
	}
}
